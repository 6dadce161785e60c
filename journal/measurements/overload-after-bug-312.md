# The overload and the power loss after the fix of bug 312

## Questions

1. The load is three times the capacity for a minute, with a leader kill. How many first responses come after 2 s? Do gateways still starve? What do light firms get, including those within an equal share?
   What is the longest wait for an outcome, and when do the refusals end? And at 1.5 times the capacity?
2. All matchers lose power after 20 million requests at 150,000/s. What are the same figures, and when do the refusals end?

## Setup

The runs use the release archive of 4b097db2, whose last change is "Tighten the total credit once many firms' cancels and replaces have exhausted it". The [last section](#after-the-changes-to-the-window) measures the later changes to the gateway's window.
The size, settings and method are those of [the runs before the fix](limits-of-0.5.0-on-separate-machines.md): 5 matchers, 12 gateways and 4,000 sessions on 17 virtual machines of 8 vCPUs, with the checker on. These things differ:

- The processors are AMD EPYC Zen 4, not Zen 5. The capacity was not measured again, so the rates are multiples of the earlier 220,000/s. The build before the fix did not run on these machines.
- Ten of the 400 firms are *light*: a second generator on each gateway's machine sends their requests at a constant rate. Each has 150 to 240/s, or 0.3 to 0.4 equal shares of the capacity.
- The matchers got five of the machines with at most 0.3% of steal time in a probe of 8 s, and kept them for all runs.

There were six runs, each with a new cluster, and all are below. **None lost an order or executed one twice,** and the digests of all buy and sell fills agreed. One run had 11 fills with a wrong OrdStatus.

## The overload

Each run has 15 s at 132,000/s, a minute of overload with a leader kill in its middle, and 25 s at 132,000/s. It starts from 1 million resting orders. The mix is a quarter cancels and an eighth replaces, of acknowledged orders.

| measure | target | 660,000/s, before the fix | 660,000/s, run 1 | run 2 | 330,000/s |
| --- | --- | --- | --- | --- | --- |
| Definitive answers in that minute, % of the capacity | 70 | 144, 129 | 147 | 146 | 133 |
| First responses after more than 2 s | 0 | 4.8 and 6.1 million | 1,653,401, at two gateways | 364,718, at three | 0 |
| The longest wait for an outcome, s | | 76, 104 | 36 | 8.3 | 1.8 |
| The slowest gateway's reads over 5 s, a second | Its load | 300 to 5,000 | 23,000 | 50,000 | 26,000 |
| The light firms' refused requests, of 120,000 | 0 | | 1,337, all of one firm | 0 | 0 |
| Their first responses after more than 2 s | 0 | | 2,385 | 103 | 0 |
| Their worst wait, s | 2 | | 9.6 | 2.4 | 0.8 |
| The five lightest other firms' equal shares | | 1.1 to 1.2 | 1.1 to 1.2 | 1.1 to 1.2 | 0.6 |
| Their refused requests, % | | 5.7, 6.1 | 11 | 7.2 | 0 |
| Their worst wait, s | | 23, 30 | 12 | 6.8 | 0.6 |
| From the end of the overload to the last refusal, s | 2 | Over 25 | 5.4, and 0.1 at eleven gateways | 0.8 | 0.4 |
| The killed matcher's return, s | | 109, 151 | 123 | 122 | 43 |
| Steal time of the worst matcher and gateway in that minute, % | | | 4, 12 | 2, 14 | 7, 11 |

The book stays small, so the venue applies about 300,000/s, and the last run had only 11% of refusals. Each generator's lag had a p99 under 6 ms, except for 56 ms at the worst gateway of run 1.

### A gateway still starves, of commits

No gateway stops reading any more. But one that falls behind keeps a standing backlog of records, and refuses nearly everything, since each request waits behind its session's earlier rejects. This is the worst gateway of run 1, with 6% of steal time:

| 5 s until | 20 | 25 | 30 | 35 | 40 | 45 | 50 | 55 | 60 | 65 | 70 | 75 | 80 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Reads, thousands/s | 46 | 43 | 33 | 27 | 44 | 63 | 54 | 59 | 69 | 72 | 66 | 59 | 33 |
| Definitive answers, thousands/s | 5.9 | 1.2 | 4.0 | 12 | 20 | 4.3 | 2.3 | 4.3 | 1.0 | 0.6 | 0.7 | 0.6 | 24 |
| Uncommitted records, MB | 6 | 19 | 13 | 2 | 0.3 | 8 | 10 | 11 | 8 | 4 | 6 | 8 | 0 |
| Buffers, MB of 262 | 94 | 186 | 245 | 233 | 220 | 257 | 248 | 242 | 235 | 207 | 192 | 185 | 127 |

A gateway that kept up had 24,000 to 40,000 definitive answers a second, and 0.1 MB of records. In run 2 the same gateway had no steal time and a generator on schedule. It still fell behind twice, for 14 s each, down to 2,300 answers a second with 8 MB.

**The likely cause is the records' window in bytes,** which the fix does not widen. It is inferred from the metrics and the code, and no experiment has confirmed it.
`ClusterClient.offerRecord` allows a 32nd of the backlog in flight, at least 64 KiB, plus up to half of the requests' window. A reject takes about 55 bytes, and the commits of those gateways took 80 to 170 ms instead of 50 to 80.
Refusing the whole load then needs about 400 KB in flight, which only a backlog of about 8 MB allows. That is 2 to 3 s, longer than a request may wait. The backlog vanished when commits took under 70 ms again.

### Fills without their pending status

In run 1, that gateway sent 11 fills with 39=1 while a cancel or replace of the order had a pending notice and no outcome (`PENDING_STATUS_MISSING`). The quantities were right.
The examined ones came when its buffers had reached their budget. `PendingAmendments.addAmendment` then keeps no entry, although the notice is sent. No other run reached that budget, so it was seen once.

## The power loss

The load is 150,000/s for 240 s on 600,000 resting orders, with 38% cancels and 12% replaces. After 21 million requests all matchers stop at one instant, and start again 4 s later.
Runs 1 and 2 drop the unsynced writes, on a volume of 8 GiB. The last run uses a disk with 24 GiB free, which cannot drop them. So it kills the processes, and the page cache survives.

| measure | target | before the fix | run 1 | run 2 | killed, larger disk |
| --- | --- | --- | --- | --- | --- |
| The outage, s | | 26, 23 | 34 | 22 | 17 |
| From its end to the last refusal, s | Half of the outage | Over 44, over 56 | Over 66, when the load ended | Over 78, likewise | 34 |
| First responses after more than 2 s | 0 | 643,209 and 744,976 | 128,876, 95% at two gateways | 2,106, at one | 0 |
| Of those, the light firms' | 0 | | 1,223 | 22 | 0 |
| The longest wait for an outcome, s | | 56, 39 | 60 | 37 | 18 |
| The light firms' longest, s | | | 54 | 23 | 17 |
| Their refused requests from 10 s after the outage on, at least | 0 | | 28,000 | 10,000 | 587 |
| The leader's match thread afterwards, µs for a request | | 6.2 to 11.1 | 5.8 to 10.2 | 4.9 to 9.5 | 4.0 to 6.4 |
| The highest eviction level | | 8 | 8 | 8 | 2 |
| Steal time of the worst matcher and gateway, % | | | 11, 13 | 9, 26 | 9, 11 |

- **The small disk still keeps the refusals going.** In run 2 they stopped within 38 s of the outage's end, for 12 s or more. Then they returned, while the used disk budget rose from 70 to 86%.
- On the larger disk the continuous refusals ended after 10 s. Three short periods followed, each while the leader or its only current follower wrote a snapshot.
- **Two gateways starved in run 1,** for 15 s from when the others admitted orders again. They gave 400 to 1,900 definitive answers a second instead of 8,000 to 13,000, and their records grew from 60 to 80 MB.
  Then they read too little, and were late. One had under 6% of steal time. In run 2 one gateway, with 27%, starved for 10 s. The cause is not traced.
- Every other gateway of run 1 had about 580 late responses. The examined ones are cancels that name a refused replace. They got no notice, and their outcome waited for 2 to 7 s behind the records.
  The gateway's documented limits on ClOrdIDs may explain that, which was not checked.

## After the changes to the window

### Question

dfcf6a25 widens the records' window in bytes in an overload, grows the admission window additively, corrects its clamp, caps one firm's credit, and gives pending amendments their own budget.
On 17 machines of 8 vCPUs again, do gateways still starve, and how many first responses are late? Only separate machines answer that, since this load saturates one machine of 32 cores.

### Setup

The method is the same, on 17 new machines, which are Zen 5. So the processor differs from that of the runs above, as well as the build. The matchers got five machines without steal time in the probe, and kept them.
There were four runs, in this order: overload 3 and power loss 3 on dfcf6a25, then overloads 4 and 5 on 418a72f0. Overload 5 was added to see whether the result of overload 4 repeats.
dfcf6a25 was later rebased as cf0172f7. 418a72f0 also counts refused replaces in the capacity that the firms share, and keeps the deferred records' window small in an overload.

**No run lost an order, executed one twice or had a wrong OrdStatus,** and the digests of the fills agreed. Late first responses were the only violation. Each generator's lag had a p99 of at most 11 ms.

### The overload at 660,000/s

**No gateway starves for the rest of the overload any more, but some fall behind for 5 to 15 s, and their responses are late.**

| measure | target | run 3, dfcf6a25 | run 4, 418a72f0 | run 5, 418a72f0 |
| --- | --- | --- | --- | --- |
| Definitive answers in that minute, % of the capacity | 70 | 166 | 154 | 159 |
| First responses after more than 2 s | 0 | 1,025, at one gateway | 476,480, at five | 226,741, at five |
| The longest wait for an outcome, s | | 2.3 | 9.2 | 7.2 |
| The slowest gateway's definitive answers over 5 s, a second; runs 1 and 2 had 515 and 1,289 | | 17,600 | 7,800 | 4,600 |
| The slowest gateway's reads over 5 s, a second | Its load | 51,000 | 37,000 | 51,000 |
| A gateway's most uncommitted records, MB | | 1 | 4 | 16 |
| A gateway's most buffers, MB of 262 | | 59 | 146 | 152 |
| The light firms' refused requests, of 120,000 | 0 | 0 | 3 | 586 |
| Their first responses after more than 2 s | 0 | 0 | 297 | 296 |
| Their worst wait, s | 2 | 0.6 | 3.8 | 6.7 |
| The five lightest other firms' refused requests, % | | 0.5 | 12 | 14 |
| From the end of the overload to the last refusal, s | 2 | 0.1 | 0.2 | 0.2 |
| The leader's match thread in that minute, % busy | | 100 | 92 | 79 |
| The killed matcher's return, s | | 92 | 77 | 48 |
| Steal time of the worst matcher in that minute, % | | 1 | 6 | 2 |
| The same of each gateway with over 5% | | 20, 10 | 28, 21, 21 | 15, 7 |

- Gateways with 15% of steal time or more had all late responses of run 3, 89% of run 4's and 83% of run 5's. The others were at gateways with at most 2%.
- In runs 3 and 4, no outcome took over 2 s after the first 15 s of the overload. For the first 4 s of run 4 the shares were unequal: one gateway had 45,000 to 55,000 definitive answers a second and refused nothing,
  while two others, with little steal time, had about 12,500 in their worst seconds. Their commits took 60 ms instead of 13 to 26. The shares were equal after 6 s. That suggests that the windows converge too slowly, which no experiment has confirmed.
- Run 5 had such a period from 5 to 15 s into the overload, and a second one from 5 s before the kill to 5 s after it. In the second, the leader's match thread was only 49 to 64% busy,
  while at least two followers had no headroom and lagged. So the leader may have slowed down for its followers, which is not traced.
- Both runs of 418a72f0 are worse than the one of dfcf6a25. These runs cannot tell whether the build is the cause: steal time and the leader's machine differed too, and runs 1 and 2 of one build differed by a factor of 4.5.

### The power loss

This is one run of dfcf6a25, on the volume of 8 GiB. **418a72f0 was not measured.** The matchers started again after 4.7 s.

| measure | target | run 3 |
| --- | --- | --- |
| The outage, s | | 15 |
| From its end to the last refusal, s | Half of the outage | 83, which was 2 s before the load ended |
| First responses after more than 2 s | 0 | 3,395, at eleven gateways |
| Of those, the light firms' | 0 | 424 |
| The longest wait for an outcome, s | | 16 |
| The light firms' refused requests from 10 s after the outage on | 0 | 5,652 |
| The leader's match thread afterwards, µs for a request | | 3.6 to 10.3 |
| The highest eviction level | | 8 |
| Steal time of the worst matcher and gateway, % | | 2, 21 |

- **No gateway starved.** Each gave 8,900 to 11,900 definitive answers a second while it drained at most 35 MB of records. But the outage was shorter than in runs 1 and 2, so the backlog was smaller.
- The refusals stopped 11 s after the outage. They returned 3 s later for 25 s, mostly at eviction level 8, and again while the used disk budget rose from 70 to 84%.
- The checker keeps three examples from each generator, which had waited for 2.0 to 3.0 s. None is from the outage or the 30 s after it.
  At three gateways, with about 640 late responses, they are cancels from a period of 4 s in which the leader committed few entries although it had headroom. The examined ones name a refused replace, as in run 1.
  At the others, with about 2,750, they are status requests of the final audit, right after the load. The earlier runs had no such example. Neither cause is traced.
