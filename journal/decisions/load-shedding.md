# Load shedding

## Problem

At 600,000 requests/s, a cluster that held 300,000 gave 105,000 definitive answers a second. A request that had waited 1.1 s got a
reject or a pending notice, whose records went ahead of all orders and cost about as much. So a backlog made more of itself, for every firm alike.

## Design

| part | class | does |
| --- | --- | --- |
| Admission window | `AdmissionWindow` | Keeps the leader's apply backlog at 25 to 50 ms, so that the queue forms in the gateways. |
| Fair queue | `TransmitScheduler` | Start-time fair queueing by firm. Urgent requests go oldest first, in up to seven of eight slots. |
| Heavy firms | `OverloadMonitor` | Names the firms above an equal share, and weights each by its requests at all gateways. |
| Trigger | `OverloadDetector`, `InputBacklog` | A growing queue that has brought a second's work, or a wait of 1 s (1.35 s in the socket). |
| Rejects | `SheddingPolicy` | Rejects the orders of the firms that are shed, in [runs](response-runs.md), and makes the rest of their queues urgent. |

No part estimates the capacity to set a rate. Each round trip, a gateway multiplies its window by `1 + (g − e)/2`. `e` is the backlog beyond 25 ms over the round's
length, and the same at every gateway. `g` is `0.6/√v`, where `v` is what one waiting firm got in that round, plus up to 0.3 for the wait of the urgent requests.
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

[The performance page](../../docs/performance.md#overload) has the figures. They did not alternate with the first version, whose capacity search gave 62,273/s where
the second's gave 27,006/s, so the two do not compare, and no change's own gain was measured there. No first response took over 2 s any more. The collapse had 411 rejects
instead of 494,957, but its competing load had moved to a process of its own in between.

The waits are still missed, for a cause that the simulation lacks. The answers per half second show the two shared cores' rate falling to a quarter every few seconds.
Each fall is an onset, and the trigger then waits for a second's work at the previous, higher rate. A trigger that stays armed for some seconds after an overload would shorten
those waits. It was not built, because it would reject part of a burst that takes under a second.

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
- Overload seeds beyond those of the tests can fail. Of 35000000048 to 35000000127, the first version failed 4. Of 35000000036 to 35000000127, 8f345843 fails 2, both with a response after over 2 s.
  In 35000000058 the reject left in time, but behind a gap whose resend got 80 messages/s from the overloaded matchers. In 35000000087 a cancel got no notice at a
  gateway that was cut off a second after the Logon, probably because its order was not loaded yet.
- Two seeds failed on a development state, and pass now only because the timing has shifted. In 35000000063 a journal with the only copy of a held cancel was not committed within the 3.7 s
  that its gateway had a leader, and its disk was then wiped. That is a stated limit, which the checker did not excuse. In 35000000058 a reject that two resets had repeated reached the broker
  after a later request's outcome. That outcome had passed an unfinished resend, so the numbers were probably in order.
- Seed 9000001236 once had a response after over 2 s, on an unrecorded commit. It passes on six commits from that period.
