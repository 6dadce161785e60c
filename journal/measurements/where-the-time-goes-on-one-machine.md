# Where the time goes on one machine

The venue's size at 150,000 requests/s, with 17 nodes and the generator on one 32-vCPU AMD EPYC virtual machine and its one disk. The figures are from two runs at 2461edb4 with at most
0.2% of steal time: the nodes' histograms, their flight records, and each thread's `schedstat`. Times are in ms. [Separate machines](where-the-time-goes.md) have their own table.

| what | measured | limit, and how it is counted | why |
| --- | --- | --- | --- |
| **A request** | p50 3.0, p99 8.5 | 0.55: one and a half fsyncs and six loopback hops | |
| Waiting in the gateway | 0.5, 18% of a mean of 2.8 | 0 | Twelve gateways share ten cores, and the next batch waits for the last. |
| Sending: gateway to leader and back | 0.56, 20% | 0.05 | It includes the gateway's wake-up. With spinning gateways, 0.3.0 takes 0.24. |
| On disk: the log write | 0.78, 28% | 0.3 | The disk is 96% busy, with 420 MB/s of writes and 270 of reads. |
| Waiting: the majority's writers and messages | 0.58, 21% | 0.05 | Five log writers share two cores, one of which takes all of the disk's interrupts. They wait 1.5 times as long as they run. |
| Computing, and waiting for the match thread | 0.35, 13% | 0.003 | A request waits for its whole entry. |
| The slowest 1% | 8 to 27 | | In a burst a gateway waits 5 to 12 for a core, or all log writes take 8 to 14. |
| **Cores,** running and waiting to run | | | |
| Gateways' loops | 7.0 and 1.1, on 10 | 4: 27 µs a request | |
| Matchers' loops | 8.0 and 0.03, on 15 with the generator's 5 | | They spin. |
| Log writers | 0.5 and 0.8, on 2 | | |
| Compression of reports | 0.9 and 0.6 | | On 5 cores with all other threads |
| Snapshots | 0.9 and 0.8 | | One matcher is writing one for most of the time. |
| Compilers | 0.4 and 0.4 | | |
| **A leader's pause** | | | |
| Detection, agreement, vote, first commit | 5.0, 0.2, 1.3, 2.3 | 5, 0, 0.35, 0.35 | |
| The last gateway sends to the new leader | 6.9 | 5.4 | |
| Its requests in doubt are settled | 18 | 7 | The new leader works off the backlog with what the live load leaves. |
| Worst wait | 15; 11 in windows without a fault | 7 | |
| **A leader's kill** | 34 and 38 | 7 | Its election is that of a pause. A gateway's iteration then took 12 to 15, 8 of them in a run queue, beside log writes or an apply lag of 15. |
| Its return, s | 23 and 32 | 7: a start, a load, and 20 s of log at 1 million requests/s | The replay runs at about twice the live rate, with a cold compiler on the shared background cores. |

So the machines mostly wait, for the one disk and for cores. Neither is a limit of a deployment in which each node has its own.

## Longer runs

The first two rows are the runs above. The others are at ddabc5f6, with at most 0.3% of steal time.

| run | faults | first 150 ms of a pause or partition | whole fault, median | maximum | whole kills | returns, s |
| --- | --- | --- | --- | --- | --- | --- |
| 42 s | 9 | 19 | 23 | 38 | 38 | 23 |
| 51 s | 9 | 14 | 17 | 34 | 34 | 32 |
| 87 s | 29 | 16 | 17 | 66 | 31 | 22 |
| 111 s | 29 | 22 | 32 | 312 | 32, 110 | 19, 25 |
| 31 s, after 150 s without a fault; invalid | 10 | 26 | 28 | 2,019 | | |

The tail grows with the day. A snapshot takes 2 s at first and 10 s after 20 million requests, and from about 10 million on one matcher is always writing one.

## What stands in the way

| target | limit | measurement |
| --- | --- | --- |
| A maximum of 50, and 20 without a fault | The one disk | In the 150 s without a fault, every matcher's log writes took 20 to 84 ms at 76 to 79, 108 to 115 and 141 to 149 s, and every wait over 50 fell into those periods. They are 33 s apart while the snapshots' cycle lengthens, so the host's write-back is a guess. No block trace was taken. |
| 8 ms for a kill, 15 for a pause, 10 for a transfer | The worst wait of 0.5 s without a fault, 10 to 17 | The election itself ends after about 8 ms. Spinning gateways would lower that floor, and need [four more cores](../decisions/thread-placement.md#three-background-cores-are-too-few). |
| One election in ten minutes | A snapshot every 20 to 50 s on each matcher, the leader included | Six transfers in 150 s. A leader that keeps leading must copy each page at its first change, which once delayed orders by 567 ms. Taking a follower's image instead was not built. |
| No worse after 80 million requests | Unknown | After 25 million, one pause had no serving leader for 1.2 s, and the next fault fell into its backlog. The followers' lag was not recorded. It came 4 s after 4,000 sessions had logged on again. |
| A busy host | The match thread | With a fifth of its core taken, the leader's apply lag reached 146 ms. |

## Two comparisons with 0.3.0

[The last section](#the-second-series-against-030) has the second, at c33f8d20, with six valid runs. The first, at 2461edb4, had one valid run of 0.3.0 and two of 0.4.0:

| measure | 0.3.0, 9 faults | 0.4.0, 18 faults |
| --- | --- | --- |
| The first 150 ms of a kill, median | 82 | 36 |
| The first 150 ms of a pause or partition, median | 11 | 15 |
| The whole fault, median | 13 | 22 |
| The whole fault, maximum | 105 | 38 |
| 0.5 s without a fault, median | 5.2 | 11 |
| Further elections a minute | 21 | 6 |

The second is worse for 0.4.0: medians of 22, 32 and 39. The series ran on different hosts, and nothing separates the host from the commits between them.

## The second series against 0.3.0

Each release ran three times, alternately, without a violation or a refusal. **0.4.0 has the lower maximum, but the typical fault takes twice as long.**

```sh
holdfast bench steady failover --share-cluster --duration 12 --warm-up 6 --fault-time 15 --faults 9 \
  --fault-kinds kill,pause,partition,pause,partition,pause,partition,pause,partition
```

The figures of both come from the timelines that `--output` saves, because 0.3.0 does not count the return. It was changed to inject the faults in that order.

| measure | 0.3.0, run 1 | run 2 | run 3 | 0.4.0, run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| The first 150 ms of the kill | 26 | 15 | 34 | 21 | 17 | 26 |
| The first 150 ms of a pause or partition, median | 18 | 11 | 11 | 19 | 25 | 32 |
| The whole fault, median | 18 | 16 | 14 | 22 | 32 | 39 |
| The whole fault, maximum | 63 | 136 | 91 | 43 | 60 | 84 |
| 0.5 s without a fault, median | 13 | 6.0 | 4.9 | 14 | 18 | 19 |
| The killed matcher's return, s | 13 | 16 | 15 | 25 | 26 | 19 |
| Steady p50 | 5.4 | 1.9 | 1.9 | 3.3 | 2.9 | 3.2 |
| Steady p99 | 35 | 4.0 | 17 | 15 | 7.3 | 9.1 |
| Steal time, % | 5.7 | 0.3 | 0.1 | 0.6 | 0.1 | 0.1 |

Run 2 of 0.3.0 had a second kill. Four of these 27 faults of 0.4.0 took over 50. So did four of 76 in four other runs, with a median of 22 and a maximum of 312. Its disk was 93 to 97% busy, and most of
its long waits came with log writes of 10 to 40.
