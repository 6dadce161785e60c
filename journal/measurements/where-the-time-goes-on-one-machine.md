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
