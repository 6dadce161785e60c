# Load shedding

## Problem

At 600,000 requests/s, a cluster that held 300,000 gave 105,000 definitive answers a second. A request that had waited 1.1 s got a
reject or a pending notice, whose records went ahead of all orders and cost about as much. So a backlog made more of itself, for every firm alike.

## Design

| part | class | does |
| --- | --- | --- |
| Admission window | `AdmissionWindow` | Keeps the leader's apply backlog at 25 to 50 ms, so that the queue forms in the gateways. |
| Fair queue | `TransmitScheduler` | Weighted fair queueing by firm, ranked by finish time. Urgent requests go oldest first, in up to seven of eight slots. |
| Heavy firms | `OverloadMonitor` | Names the firms above an equal share, and weights each by its requests at all gateways. |
| Trigger | `OverloadDetector`, `InputBacklog` | A growing queue that has brought a second's work, or a wait of 1 s (1.35 s in the socket). |
| Rejects | `SheddingPolicy` | Rejects the orders of the firms that are shed, in [runs](response-runs.md), and makes the rest of their queues urgent. |

No part estimates the capacity to set a rate. Each round trip, a gateway multiplies its window by `1 + (g − e)/2`. `e` is the backlog beyond 25 ms over the round's
length, and the same at every gateway. `g` is `0.6/√v`, where `v` is what one waiting firm got in that round, plus up to 0.45 for the wait of the urgent requests.
At the equilibrium `g` is the same everywhere too, so the rate is fair across gateways without a message about demand.

## Options that were not built

| option | why not |
| --- | --- |
| The leader computes a rate for each firm from reported demand and measured capacity | A snapshot halves the capacity within milliseconds. A queue with a timeout needs no estimate, and also covers slow disks and links. |
| A window from the round trip alone | A disk that turns slow looks like a queue, and the window would collapse. The apply backlog has no base delay. |
| Shedding any queue that stands for a second | It rejects a broker who keeps 8,000 requests outstanding and waits for the answers. Growth tells the two apart. |
| 380=4 for a cancel whose order was rejected | The gateway would have to prove that no earlier request had that ClOrdID, and brokers are told that a cancel is never given up on. |

## The first version

These are single runs of `OverloadScenarioTest` as it was being written: 60 sessions, and simulated engines that apply 10,000 requests/s.
Its workload changed between rows, so only the two figures of one row compare.

| change | figure | before | after |
| --- | --- | --- | --- |
| The window stops growing as soon as the backlog passes 50 ms, not at the round's end | Highest backlog before shedding, at 3 times the capacity | 483 ms | About 180 ms |
| The trigger on a growing queue | Last gateway's first reject, at 1.5 times | 2.5 s | 1.9 s |
| A later deadline for a shed firm's notices | Notices at the onset, at 3 times | 612 | 144 with 1.5 s, which broke the 2 s behind a resend; 1.35 s remains |
| Spreads over 500 ms | Answers of a shed firm at three gateways, over those of one at a single gateway | About 1.9 | About 1.3 |
| The leader tells all gateways of an overload | Cancel p99 at 1.5 times | 393 ms | 132 ms |

With all of them, 92% of the capacity is accepted at 1.5 times, with a cancel p99 of 122 ms, and 77% at 3 times, with 183 ms. Both exclude
the first 3 s. The fair queue, the window and the handover margin were never run alone.

## The first version on real processes

One run on a 32-core AMD EPYC machine with under 0.1% of steal time: 5 matchers on 2 cores, 12 gateways, 4,000 sessions and 300,000 resting orders.
`holdfast bench overload --resting 300000 --rate 50000 --duration 20 --warm-up 8` found a capacity of 62,273/s. The deadline for notices was 1.6 s.

| figure | 1.5 times | 3 times | target |
| --- | --- | --- | --- |
| Accepted, of the capacity | 72% | 87% | 85%; 70% |
| Cancel p99 | 3.0 s | 1.8 s | 250 ms |
| Longest cancel | 3.6 s | 2.8 s | 2 s |
| Rejects of the five lightest firms | 2,887 | 6,240 | 0 |
| Their p99 | 2.9 s | 1.1 s | 250 ms |
| Last reject after the overload | 0.2 s | 0.4 s | 1 s |
| First responses after more than 2 s | 0 | 1,570 | 0 |
| Leader changes | 1 | 0 | |

The late responses make the second column invalid as a figure. At 1.5 times, a matcher that was over a second behind with applying became
the leader, and the throughput stayed below 20,000/s for about 4 s. At 3 times, it fell to 30,000/s while snapshots shared the two cores, and
a quarter of that load is 47,000 cancels a second.

`holdfast bench collapse --fault-time 12 --warm-up 5` at the venue's size, once, with 1.3% of steal time: no violation and no logout. Eight of nine pauses
were followed by a normal 2 s, and the worst p99 in those periods was 260 ms. The worst waits were 183 to 395 ms, and 1.8 s once. The run had 494,957 rejects.

## Many slow sessions

The scenario test had 60 sessions, so its runs were long, and it hid what the real run showed. A simulation with the real run's proportions reproduced it:
600 sessions of 60 firms at 4 gateways, a capacity of 10,000 requests/s, two seconds' worth of resting orders, and 6 s at 1.5 times the capacity.
A count of the leader's work gave the cause. Most sessions send under three orders between two cancels, so a run cost what it saved. A refused replace costs a whole
request. With a quarter cancels and an eighth replaces, the rejects then took more than the accepted requests.

Each row adds to those above it, and is one seed. The figures are of the last 3 s. The first three rows have 12% less capacity, because it included the watermarks.

| change | accepted, % | cancel p99, ms | rejects of the three lightest firms | notices in 6 s |
| --- | --- | --- | --- | --- |
| None | 48 | 1,429 | 332 | 2,135 |
| Replaces, and runs of under three, are transmitted; no notices | 66 | 2,746 | 257 | 0 |
| A trigger after 0.64 s | 71 | 2,957 | 146 | 0 |
| Urgent requests go oldest first; the leader names the heavy firms, and triggers | 86 | 736 | 0 | 0 |
| The window grows with the urgent requests' wait | 89 | 183 | 0 | 0 |

Round-robin among the urgent sessions had given the busiest one less than its cancels. And with thousands of sessions `v` is below 1 at every gateway, so the window had no signal.

| option | result | kept |
| --- | --- | --- |
| A shortest run of 2, 3 or 4 | A cancel p99 of 174, 183 and 234 ms; 2 rejected a light firm | 3 |
| 3, 7 or 15 urgent slots for each other one, with a light firm's weight of 4, 16 or 64 | At twice the capacity with one hot session: a cancel p99 of 877, 663 and 445 ms, and over the whole run a light firm's p99 of 199, 253 and 611 ms | 7 and 16 |
| No notice at all while a leader commits | Cancels beyond the capacity had no response for up to 5 s, and 3 of 48 overload seeds failed. | No. The deadline is 1.4 s; 1.5 s broke the 2 s behind slow copies in seed 9100000094. |
| Runs of at least 32 behind waiting urgent requests | At 3 times the longest wait fell from 2.6 to 2.3 s, but the hot session's p99 rose from 0.7 to 1.2 s. | No |
| Records count against the admission window | It prevents the leadership transfers of a hopeless overload and of a recovery. Light firms got 26 rejects, and the recovery was slower. | No |

The trigger moved to the leader, because only the sum of all gateways' queues tells a second's work from a burst at one busy gateway. It divides by the highest rate of the
last second, so that a slow leader at ordinary load still gets a whole second.

At 3 times the capacity with that mix, cancels and replaces alone are 112% of the capacity for as long as resting orders last. No policy can keep their waits short then.
The lightest firms of that distribution send 1.15 equal shares at that load, so they are not light, and are shed.

## The second version on real processes

At 1.5 and 3 times the capacity, a cancel's p99 was 1.1 to 1.7 s, and the five lightest firms had 14 to 458 rejects and a p99 over 1 s. The runs did not alternate with the first version, whose capacity search gave 62,273/s where
the second's gave 27,006/s, so the two do not compare, and no change's own gain was measured there. No first response took over 2 s any more. The collapse had 411 rejects
instead of 494,957, but its competing load had moved to a process of its own in between.

The waits are still missed, for a cause that the simulation lacks. The answers per half second show the two shared cores' rate falling to a quarter every few seconds.
Each fall is an onset, and the trigger then waits for a second's work at the previous, higher rate. A trigger that stays armed for some seconds after an overload would shorten
those waits. It was not built, because it would reject part of a burst that takes under a second.

## The third version

### Where the time went

The nodes' metrics, read once a second, gave these causes. "Separate machines" are 29 virtual machines of 8 vCPUs with a median steal time of 7%:
5 matchers, 24 gateways and 10,000 sessions, at up to 400,000 requests/s.

| observation | cause | change |
| --- | --- | --- |
| On separate machines, every healthy gateway had about 410 requests in flight, whatever its demand. | That is its 24th of the 2 MiB byte window, so the admission window divided nothing. | In an overload a gateway adds three times its grant, up to 192 KiB. |
| Six gateways with the same load had 170 in flight, 2,400 notices a second and a mean response of 780 ms, against 135 ms. | Their late responses took the rest of the byte window, which kept their cancels late. The backlog fed itself at each gateway. | The same |
| With the larger windows, a round trip took 155 ms at an apply backlog of 50. | The log holds at most eight unapplied entries, and the queue had moved before it. | The backlog includes the unproposed commands. |
| Simulated light firms had rejects. | One interval of 500 ms holds about 80 of their requests, so a burst named them heavy. The runs' records also lowered the equal share. | Each interval keeps half of the earlier counts, and a run counts as a request. |
| Their p99 was 400 to 500 ms in the first seconds. | They counted as light only once the overload was certain, and then queued behind every heavy firm with the same start time. | The heavy firms are named after 150 ms, and the queue ranks by finish time. |
| At 3 times, the busiest session had first responses after 2 to 3 s. | Its input was suspended at 1,024 waiting cancels. | 8,192 |
| On two shared cores, the leader applied between 17,000 and 130,000 requests/s. | The five matchers' background threads shared those cores, probably with the first evictions and snapshots. Three matchers without those threads kept 50,000 to 70,000 on one core. | The benchmark confines only the event loops and log writers. |

On separate machines the larger windows alone left one gateway with over 200 notices a second, whose machine was short of CPU, instead of eight.
With the unproposed commands counted too, 7% of 300,000 requests/s were refused, against 56% at first. That run had other commits and less load before that step, so the gain is not this work's alone.

### Each change

Each row is one seed of the simulation: 400 sessions of 40 firms at 3 gateways, a capacity of 10,000 requests/s, a byte window of 80 KiB, and the
first 5 s at 1.5 times the capacity. Each row after the second leaves one change out of it.

| build | accepted | cancel p99, ms | light firms' rejects | their p99, ms |
| --- | --- | --- | --- | --- |
| The second version | 41,037 | 629 | 223 | 459 |
| All changes | 41,560 | 799 | 0 | 212 |
| Without the ranking by finish time | 41,850 | 744 | 0 | 216 |
| Without the early names | 41,588 | 681 | 0 | 239 |
| Without the smoothed counts | 41,161 | 788 | 0 | 192 |
| Without the larger byte window | 41,453 | 850 | 0 | 214 |
| Without the longer runs behind waiting urgent requests | 41,410 | 927 | 0 | 257 |
| With the window's growth capped at a wait of 300 ms, as before | 41,578 | 841 | 0 | 217 |
| Without letting light firms fill the admission window twice, which was therefore removed | 41,767 | 751 | 0 | 227 |

The changes for light firms overlap, so none shows much alone, and the heavy firms' cancels pay for them. Other loads separate these:

| change | load | without | with |
| --- | --- | --- | --- |
| The smoothed counts | 1.7 times, a tenth from one session | 261 rejects of light firms in 6 s | 0 in 5 s |
| The larger byte window | 1.7 times, two fifths from one session | Cancel p99 497 ms | 227 ms |
| The larger byte window, the ranking, the early names and the light firms' double window | 1.7 times, a tenth from one session | 5,470 notices | 100 |
| The same, and a trigger that uses the last 200 ms of the rate within 10 s of an overload | 1.5 times, and the rate alternates between 1 and 2.5 times every 2 s | 90 notices, cancel maximum 1,488 ms | 0 notices, 1,089 ms |
| 8,192 waiting cancels instead of 1,024, with all the others | 3 times, a tenth from one session | First responses after over 2 s | None |

Late responses now join runs also under a committing leader. That was not measured alone.

### What stands in the way

- **The onset.** A burst of under a second must not be refused, and a session's cancel must not overtake its orders. So the heavy firms' cancels of the first
  second wait up to about 1 s. The queue then drains with what the cancels, replaces and runs leave of the capacity, which took 2 to 3 s in the simulation. From then on the cancel p99 was 160 ms.
- **Work that cannot be shed.** A cancel and a refused replace each cost a request. With a quarter cancels and an eighth replaces they are 112% of the capacity at 3 times,
  for as long as resting orders last. The cancels then get notices after 1.4 s, and their holds go ahead of the light firms.
- **Slow sessions.** A run costs about a request, and most of 4,000 sessions send under three orders in the 80 ms that a cancel waits for one.

### On real processes

[The performance page](../../docs/performance.md#overload) has the figures, of e0ff7c71. They do not compare with the second version's, whose capacity was 27,006/s with the
background threads on the same two cores. Without those threads the accepted rate still fell to 50,000/s for seconds; why was not traced. The run at 3 times reached its time limit
after the check and before its figures, and the minute's outage and the refusal's cost were not measured again. The collapse had nine normal periods of nine, against seven.

With three matchers on one core of a busy machine, the leader was killed in the middle of 10 s at about 1.5 times the capacity. There was no violation, no notice and no reject of a light
firm, and the longest wait was 1,195 ms.

### A backlog of holds still feeds itself

On separate machines, ddabc5f6 had 300,000 requests/s for 300 s, and then twice that. Its leader was killed at 100 s. The run has no verdict of the checker.

| time, s | the leader applies, per second | notices a second | uncommitted records at the gateways, MB |
| --- | --- | --- | --- |
| 40 to 60 | 207,000 | 0 | 0 |
| 80 to 100, with evictions | 101,000 | 7,000 | 24 |
| 100 to 120 | 74,000 | 51,000 | 403 |
| 160 to 180 | 54,000 | 46,000 | 1,522 |
| 280 to 300 | 109,000 | 39,000 | 227 |
| 340 to 360, at 600,000/s | 62,000 | 99,000 | 2,763 |

About 50,000 cancels and 36,000 replaces a second cannot be shed, and evictions and the kill took the leader below their sum. The cancels were then held. Holds and refused
replaces are records, which no window limits and which precede all requests of their gateway. So every later cancel was held too, and the outcomes came up to 48 s late.
The backlog shrank by 11 MB/s once the leader applied 100,000 a second again. At its slowest the leader had no headroom while two followers had half; that difference was not traced.

No order of service helps, because the work is there. It would take a gateway that answers the cancel of an order that it has refused, a refused replace that the engine need not
apply, or no evictions while the leader is overloaded. None was built.

### The audit was shed

Runs at half of the capacity had up to 50,000 rejects, all for the audit's status requests after the load. One matcher with 400 sessions and 55 s at 100,000 requests/s repeated it.
Each row adds to those above it, and is one run on a busy machine.

| cause | change | rejects |
| --- | --- | --- |
| | None | 49,540 |
| The busiest firm's [history reads](order-history.md) slowed it to 1,000 reports/s, with 2,048 outstanding. | A read is charged only while orders arrive. | 10,089 |
| A shrinking admission window moves requests into the gateways' queues, which the trigger counted as growth. | It counts all uncommitted requests. | 50,382, and 599 notices |
| One session took its thread's whole window. | The audit has 64 outstanding for each session. | 47,475 |
| The engine answers only 13,000 to 40,000 such requests a second, so some firms waited over 1 s behind 8,192. | The audit has 2,048 outstanding. | 0 |

A sender that waits for its answers replaces each reject at once, so one shed firm makes the leader overloaded, and the count says little about the cause. Only the last
row is certain to have been necessary. The first run also had first responses after 2.1 s.

## After an outage

A request now waits 1.4 s while a leader commits, also if it only commits records, and those from the outage go oldest first. These are single seeds with 120 sessions, after a pause of 4 s.
Each cell is how long after the outage a request could be sent that was refused.

| load, of the capacity | before, s | with both changes, s | and the admission window on records, from 256, s |
| --- | --- | --- | --- |
| 0.3 | 0 | 0 | 0 |
| 0.45 | 0.5 | 0 | 3.5 |
| 0.8 | Over 7.5 | 4 | 6 |

The last column prevents the leadership transfers of a recovery. Those help in the simulation, whose followers apply faster than a leader, so it may do better on real processes.

## What failed

| attempt | evidence | change |
| --- | --- | --- |
| Rejecting each shed session's queue every 40 ms | Most of 4,000 sessions are slow, so a run had a few rejects, and a record costs about an order. Orders fell to 0 to 4,000/s. | A run needs a waiting cancel or 600 ms, and three requests. |
| Ending load shedding after 0.5 s of wall time | After a stall it needed another second to start, while the late responses took over. Found by reading, after a run that collapsed. | Its clock stops while no leader commits. |
| Shedding any firm that is overdue for 400 ms | Light firms are overdue too while the first second's cancels drain. | Their arrival rate was compared with the fair rate, which the urgent requests depress. The leader now compares it with an equal share. |
| Not reading a session whose cancels have waited 250 ms | Its next requests got their notices after over 2 s. | That takes 1,024 cancels and 500 ms. |
| Confining the JIT's threads with the matchers | The leader applied almost nothing for several seconds of its first overload. | The benchmark gives them other cores. A cold venue on few cores still behaves like that. |

## Open

- The window ignores the followers' apply backlog, so all of them can fall behind a saturated leader.
- It also ignores a queue in the network. With every matcher's egress at 30 Mbit/s, a simulated overload had 10 leader changes in 5 s.
- With 60 ms fsyncs at 7,000 requests/s, the late responses after an outage ended in two simulated runs, and lasted until the load's end in a third.
- Overload seeds beyond those of the tests can fail. All of 35000000300 to 35000000499 pass on 2461edb4, and 3 of the next 120 fail on 33076ca3. The table has the failures that were traced.
- Seed 9000001236 once had a response after over 2 s, on an unrecorded commit. It passes on six commits from that period.

## Failed seeds

| seed | finding | result |
| --- | --- | --- |
| 35000000063, on a state that was not kept | A held cancel was lost with its gateway's disk, 3.7 s after a leader had returned. That was no gap of the checker: a gateway copied the requests that no node had confirmed only while it had no leader. | `HeldCopyScenarioTest` repeats that loss. Fixed. A simulated recovery took 2.2 s with copies to every matcher, and 1.1 s with copies to one node, which was chosen. |
| 35077000034 | Input was suspended while the oldest request waited for an election, and a suspension restarts the deadline. | Fixed |
| 35000000058 | The reject reached the socket after 375 ms, above a gap. The checker took that time only if the gap was filled later. | Checker corrected |
| 35077000022 | Requests waited behind a gap whose ResendRequest the broker had discarded. The checker allowed that only for those sent after it. | Checker corrected |
| 35000000087 on 8f345843, and 35077000007 | A cancel that named a pending or refused request had no notice, soon after a Logon. That matches the known issue of finished orders that are still loading, which an overload prolongs. | Open |
| 35000000536 | A slow reader's notice had no order, although the last report showed the order open. The close at 2.2 s had expired it, and that report was undelivered. The cancel named a replace from 2.5 s, which so never led to an order. The outcome was "Unknown order" too. | The notice is true. The checker is unchanged. |
| 35000000582 | The archive of 35.8 MB was complete 3 s after the harness's timeout of 20 s. The seed passes with a longer timeout. | No fault of the product |
| 35000000607 | Three cancels had no notice, and later their outcomes. Each led to a ClOrdID that the broker had used twice, and a print showed that the gateway withheld the notice for an ambiguous ClOrdID. | Known issue of a close that the gateway may have missed |
| 35077000544 | The session's own ResendRequests kept it busy for 14 s. It then resent over 5,000 requests, which cannot be shed, and two leadership transfers followed. The last notices came after 2,861 ms, and the outcomes 0.2 s later. Which step delayed the notices was not traced. | Known issue: late |
| 35000000201 and 35000000231, on a development state | The learners were still catching up after 20 s of load. A cancel had no notice; that was not traced. | Open |

A real run showed a wrong link. A replace that named a refused order had used up its ClOrdID without an order. The broker then sent that order again, and a restarted gateway
replayed the replace's record, which linked its ClOrdID to the new order. Now only the broker's own resend yields to the record.

A close between the record and its repeat frees the ClOrdID, so the wrong link remained possible until [bug 134](../bugs/bug-134-repeated-shed-replace.md) built the last of these fixes:

| option | why it was not built |
| --- | --- |
| Drop each such record that its gateway received before the close | A first arrival would lose its link to a good-till-cancel order, and a cancel through it would leave that order open. |
| Link it only to an order from before the close | The later order can be from before the close too, as in the test. |
| Remember the MsgSeqNums of the applied records across closes | It is exact, but needs new replicated state. |
