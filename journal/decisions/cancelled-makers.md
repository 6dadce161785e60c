# Cancelled makers

## Problem

A bulk cancel takes effect at once, but its orders stay in the books until the sweep reaches them. An incoming order
closed and reported each one that it met, and every other request waited.

## Options

One session with 1 million buy orders, a mass cancel, then one sell per book that crosses all of them. The matching engine
alone, on heap memory and a busy 32-vCPU machine; two runs each, in ms for the longest sell.

| option | 1 level | 200 levels | 1,000 books of 200 levels (sum over the books) | 1 million levels |
| --- | --- | --- | --- | --- |
| Close and report each | 602 to 708 | 982 to 1,144 | 1.7 to 2.1 (1,330) | 1,444 to 1,619 |
| Unlink each, and let the sweep report it | 193 to 199 | 513 to 617 | 0.8 to 2.2 (650) | 1,153 to 1,531 |
| Also detach whole runs (built) | 4 to 9 | 6 to 16 | 0.5 to 0.9 (310) | 972 to 1,128 |

Unlinking alone gained little, because walking the list costs a cache miss per order. One summary per level would be
spoilt by a single foreign or later order. So a level is a chain of runs of about 256 orders, each with a summary: its
only session, whether it has a GTC order, and its highest OrderID. A level record grew from 16 to 32 bytes.

The sweep itself is 3,906 steps of 0.15 to 0.4 ms. At one Tick per 0.5 ms that is 2 s or more.

## Many cancelled levels

Each level cost a read of its order, a barrier lookup and several walks from the trie's root. The second also exceeded the
200 ms after which a leader hands over to a follower that is ahead. One sell across a million cancelled levels, in ms: the
engine alone, native memory, a busy machine, two runs each. The reports' checksum is the same in every row.

| option | levels created in price order | in random order |
| --- | --- | --- |
| One level at a time | 181, 248 | 1,102, 1,192 |
| One traversal per 256 levels, which reads only their summaries and prefetches each node's children | 43, 107 | 91, 121 |
| Also reuse the barrier while the session stays the same (built) | 25, 32 | 75, 81 |

The cost is still linear. Skipping whole subtrees needs a summary in each trie node, and was rejected for two reasons. A
new tick size is refused while a book holds any level, cancelled or not, so leaving skipped levels in the book changes
the result of replaying a log. And release 0.1.0 would not update such summaries in a snapshot that it receives during a
rolling upgrade, which would later hide live orders. Both need a new format version.

## What remains

- The cost is per level. A level with several runs or sessions is still removed by itself, at about 1 µs.
- A run that mixes sessions (or, at the end of the day, holds a GTC order) is unlinked order by order, at about 160 ns.

## Bursts of bulk requests, and self-trade prevention

Each mass cancel or mass status ran 256 steps of its sweep at once, so 2,000 of them ran a sweep of 500,000 orders in the
foreground. An order with `cancel_resting` reported every own order that it crossed. And 1,024 mass status requests over
200,000 orders asked for 200 million reports, whether or not the session was still there.

Since cluster version 2, each session has two token buckets on log time: one for foreground steps and one for status
reports. Self-trade cancels beyond the first leave the book as whole runs or levels, into a queue of their session.

The matching engine alone, 500,000 orders, thread CPU time in ms on a busy 32-vCPU machine, two runs each:

| book | self-trade, before | after | 2,000 mass cancels, before | after | the order that then crosses them |
| --- | --- | --- | --- | --- | --- |
| 1 level | 108, 71 | 30, 28 | 117, 110 | 10, 8 | 4, 4 |
| 200 levels | 139, 87 | 31, 35 | 70, 96 | 5, 4 | 3, 3 |
| 200 levels, three sessions in turn | 150, 57 | 100, 80 | 79, 107 | 4, 5 | 70, 82 |
| 500,000 levels | 93, 121 | 71, 83 | 109, 135 | 3, 4 | 14, 18 |

The sink discards the reports, which favours "before": a running venue waited 298 and 248 ms. Without the quantity index
of fill-or-kill.md, the self-trade rows of one session took 5 to 37 ms.

| rejected | why |
| --- | --- |
| A barrier for self-trade cancels | A replaced order keeps its OrderID, so one that later moves into the price range would count as cancelled. |
| Cancelling the incoming order after a fixed number of own orders | It changes a policy that brokers chose. |
| Pacing status answers instead of refusing them | The queued requests would still write everything, only later. |
| Refusing a mass status on a drop copy | Listing the firm's sessions in turn needs one more field in the job. |

A session could also keep a sweep pending for ever, and reclaiming waited for an empty queue. It now waits only until the
close's own sweeps are done and no cursor rests on a closed order.
