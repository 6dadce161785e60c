# The limits of 0.5.0 on separate machines

## Questions

At the venue's size, 17 nodes and their generators saturate one 32-core machine and its one disk, and that machine cannot drop unsynced writes. So these need separate machines.
The size is 5 matchers at three sites, 12 gateways and 4,000 sessions, with the checker on.

1. Does the venue hold 150,000 requests/s for ten minutes with a leader fault every 30 s? Are there refusals, and are the last faults worse than the first? How long does a killed
   matcher need to return, and how many leader changes have no fault? Where does the leader's time go?
2. All matchers lose power after 20 million requests at 150,000/s. Do the refusals end within half of the outage's length?
3. A site is lost at 150,000/s. Is any response later than 2 s, and is any request of the other sites refused?
4. The load is three times the capacity for a minute, with a leader kill. Is 70% of the capacity accepted? Does a light firm get no refusal, and each outcome within 2 s? Do the refusals end within 2 s?

## Setup

The runs use the release archive of 43aa9ad8 on 17 virtual machines, each with 8 vCPUs (AMD EPYC, Zen 5), 32 GiB and its own disk. Each node has one machine. The round trip between any two is about 2 ms,
through a user-space tunnel, also between sites. The matchers are at sites a, a, b, b and c, and the gateways alternate between a and b. Settings are the defaults, with controls on, 400 firms and 1,000 instruments.
Each run has a new cluster. Times are in ms unless stated.

- The matchers got the five machines with the least steal time in a probe of 8 s, at the start and again before the capacity's run. Steal time moves between machines within minutes. The runs of 0.4.0 had Zen 3 machines, so no gain can be attributed to the release.
- Each gateway's generator runs on its machine, with a twelfth of the rate and a Zipf distribution over its own sessions. So the busiest session has a smaller share than on one machine.
  A small driver around the release's `LoadRun` changes the rate on a schedule.
- Each generator checks its own sessions. The checks that need all sessions in one record, such as the price bands and the uniqueness of ExecIDs across gateways, did not run. Instead the driver compared the count and
  a digest of the trade ID, symbol, price and quantity of all buy fills with those of all sell fills. They agreed in every run.
- The preload and the final audit saturate the venue, and their refusals are not counted below.

**No run lost an order, executed one twice or gave a wrong answer.** The power loss and the overload broke the 2 s limit of a first response (P3).

## Ten minutes with 20 leader faults

The load is 150,000/s for 610 s on 2 million resting orders, 91.5 million requests with 38% cancels and 12% replaces. Every fourth fault is a kill with a restart after 1 s, and the others are pauses of 1 s.
Steal time was 2 to 4% at the matchers, 14% at two gateways, and under 5% at the others. There was no violation or logout, and each generator's lag had a p99 under 5.

| measure | target | measured | result |
| --- | --- | --- | --- |
| Refused requests | 0 | 224,988, or 0.25%, in two periods of 3 s | missed |
| Worst wait in the 2 s after a fault, first ten: median, maximum | | 84, 246 | |
| The same, last ten | No worse | 78, 2,153 | median met, maximum missed |
| A killed matcher is a current follower again, s from the kill | 8 | 38, 29, 89, 54, 65 | missed |
| Leader changes without a fault | 1 in ten minutes | 26: 17 after a timeout, 8 before a snapshot, 1 for a long round trip | missed |

The worst waits in order, with kills in bold: 107, **48**, 52, 87, 84, **150**, 246, 73, 83, **68**, 72, 57, 77, **58**, 78, 59, 574, **105**, 2,153, 160.

| period of refusals | count | what the metrics show |
| --- | --- | --- |
| 34 to 37 s, without a fault or evictions | 91,072 | The leader's match thread had no headroom, with 3% of steal time, while three followers applied the same entries with about 60%. It did not hand over. Why it was slower is unknown. |
| 556 to 559 s, after the 19th fault | 133,916, and 7,176 pending notices | The new leader had 50% of headroom. One matcher was still recovering from the kill at 525 s, and one with 20% of steal time lagged in a snapshot. The third current engine was therefore the paused one, which resumed 1 s behind and in a snapshot. Admission by the quorum's applied index presumably waited for it. |

In the audit, with up to 24,576 status requests outstanding and 64 for one session, 268,845 got 380=4, beside about 3 million answers.

### Where the time goes

| what | first 120 s, with few evictions | the other 490 s | limit, and how it is counted |
| --- | --- | --- | --- |
| The leader's match thread: utilization | 63% | 69%, and 55 to 83% over 30 s | |
| Its time for a request, µs | 4.2 | 4.6, and 3.7 to 5.5 over 30 s | The target is 2.5. |
| A request's wait: p50, p99, mean | 9.2, 101, 14.5 | 8.7, 79, 14.7 | 4.5: two round trips and one log write |
| Mean in the gateway, from reading to writing | 13.2 | 13.0 | |
| Mean of a batch, from its transmission until it is applied | 7.9 | 7.9 | |
| Mean of an entry, from its proposal until a majority has stored it | 2.6 | 2.5 | 2.5 |
| Of that, the log write | 0.5 | 0.5 | |
| Mean of an entry, from its commit until it is applied | 0.9 | 1.0 | |

The utilization is 100% less `holdfast_headroom_percent`, sampled twice a second. The means of batches and entries are not weighted by requests, so they understate a backlog.
The leader's machine used 4.7 of 8 cores, including spinning and the tunnel. It sent 280 Mbit/s, and wrote 102 MB/s to a disk that was 32% busy.
Half of the gateways had a worst wait of at most 1,444, and the last 2,153, all in the two periods above.

## A power loss of all matchers

The load is 150,000/s, with 38% cancels and 12% replaces. The volume that can drop unsynced writes has 8 GiB, so the book has only 600,000 resting orders. After 21 million requests all five matchers stop at one instant,
lose their unsynced writes, and start again 5.5 s later. Most of the rest of the outage is the replay.

| measure | target | run 1 | run 2 | result |
| --- | --- | --- | --- | --- |
| The outage, s | | 26 | 23 | |
| From its end to the last refusal, s | Half of the outage | Over 44, when the load ended | Over 56, likewise | missed |
| First responses after more than 2 s | 0 | 643,209, at seven gateways | 744,976, at six | missed |
| The longest wait for an outcome, s | | 56 | 39 | |
| The leader's match thread afterwards, µs for a request | | 7.4 to 9.5 | 6.2 to 11.1 | |
| Steal time of the worst matcher, % | | 17 | 13 | |

- Each gateway had gathered about 50 MB of uncommitted records. Most had committed them 20 s after the outage.
- **The small disk adds to the miss.** Above 50% of the disk budget the leader cannot defer evictions, and their level rose to 8. The match thread then held less than 150,000/s, so the refusals could not end.
  Both runs also had over 100,000 refusals before the outage. A run with a larger disk is still needed.
- **Some gateways starve.** In run 1, two answered 400 to 850 requests/s for 20 s and kept their 50 MB, while the others answered 8,000 to 11,000. In run 2, two gateways without steal time had committed their backlog,
  and later fell to 1,500 a second for 10 s. The late responses include those to new orders and cancels. The cause is not traced, and may be that of the overload's, below.

## The loss of a site

The load is 150,000/s, a quarter cancels and an eighth replaces. After 30 s, site a is cut off silently with the leader, another matcher and six gateways. Its brokers run on their backups' machines, with HeartBtInt=2.
The moved sessions' times count from the first connection to a backup, 4.5 s after the loss.

| measure | target | run 1 | run 2 | result |
| --- | --- | --- | --- | --- |
| The other sessions' worst wait at the loss | 100 | 80 | 99 | met |
| Their worst wait in 2 s before it | | 70 | 37 | |
| Their worst wait while the sessions move | | 779 | 903 | |
| Their refused requests, all while the sessions move | 0 | 0 | 23,112 | missed |
| Every moved session has its Logon reply, s | | 2.6 | 2.4 | |
| Nine in ten have the answer to a new request, s | | 2.5 | 2.5 | |
| All have, s | 2 | 3.8 | 3.2 | missed |
| Their requests with a first response after more than 2 s | 0 | 0 | 0 | met |
| Steal time of the worst survivor, % | | 6 | 12 | |

Neither run had a violation. In run 2, the matcher with the 12% led, and 24,484 requests of the moved sessions were refused too. Three runs of 0.4.0 had 0, 0 and 88,672 refusals, and 0, 3,952 and 2,157 late responses.

## Three times the capacity

The mix is a quarter cancels and an eighth replaces, of acknowledged orders. One run of rising rates, from 2 million resting orders and with at most 1% of steal time at the matchers, found a capacity of about 220,000/s:

| rate | duration, s | refused | p50 | p99 | match thread |
| --- | --- | --- | --- | --- | --- |
| 180,000 | 60 | 0 | 6.8 | 48 | 66%, 3.6 µs |
| 220,000 | 60 | 293, all answered after the next step had begun | 7.9 | 137 | 80%, 3.6 µs |
| 260,000, with evictions | 30 | 24% | 79 | 501 | 100%, 5.0 µs |

The test script stopped that run's matchers during its audit, by mistake. So the checker reported the audit's 24,603 outstanding requests as lost, and every session as timed out. Every order, cancel and replace had its outcome.

Each overload has 15 s at 132,000/s, a minute at 660,000/s with a leader kill in its middle, and 25 s at 132,000/s. Its book stays small, so it applies more than the capacity above.

| measure | target | run 1 | run 2 | result |
| --- | --- | --- | --- | --- |
| Definitive answers in that minute, % of the capacity | 70 | 144 | 129 | met |
| First responses after more than 2 s | 0 | 4.8 million, at three gateways | 6.1 million, at two | missed |
| The five lightest firms' worst wait, s | 2 | 23 | 30 | missed |
| Their refused requests, %; each sent 1.1 to 1.2 equal shares of the capacity | 0 within an equal share | 5.7 | 6.1 | not tested |
| From the end of the overload to the last refusal, s | 2 | Over 25, when the load ended | Over 25, likewise | missed |
| The same at the other gateways, s | 2 | Under 1, but again from 14 to 21 | 0.1 | |
| The killed matcher's return, s, which was after the load | | 109 | 151 | |
| Steal time of the worst matcher and gateway, % | | 17, 19 | 8, 39 | |

**A gateway that falls behind almost stops reading.** Each gateway gets 55,000 requests/s, and one that keeps up reads them all. One that fell behind read 300 to 5,000 a second for 10 to 30 s, while its thread used
40 to 80% of a core, and its buffers stayed at 130 to 140 MB, half of their budget. Its requests waited for up to 76 and 104 s, mostly in the sockets. It happened to two gateways without steal time too, and began before the kill in four of the five cases.
The generators kept their schedule, with a p99 lag under 10. The cause is not traced.
