# Market data: measurements

The runs of the feeds alone and of a small cluster are single ones on a shared 32-core virtual machine with a load average above 20, so they show only that the design is
plausible. docs/performance.md has the table of 0.4.0, and the next section its breakdown.

## Where the time goes

A temporary patch of 24534866 wrote each entry's monotonic time at every stage to a mapped file. These are the three runs of docs/performance.md, in ms. An entry had about 215 requests.
The last columns are the mean of the slowest 1% of the entries, counted from the commit to the subscriber.

| stage | p50, run 2 | p99, run 2 | slowest 1%, run 2 | run 1 | run 3 |
| --- | --- | --- | --- | --- | --- |
| From the proposal to the commit, which is not counted | 3.15 | 10.5 | 4.7 | 1.8 | 3.7 |
| Until it is confirmable, which takes a fourth copy | 0.32 | 2.9 | 0.6 | 0.3 | 0.5 |
| Until a follower learns that from the next Append, and sends it | 0.76 | 2.1 | 0.9 | 0.8 | 1.0 |
| Until the learner reads it | 0.18 | 0.9 | 0.5 | 0.3 | 0.7 |
| Until its engine has applied it | 1.75 | 9.2 | 7.8 | 40.3 | 141.2 |
| Until the builder has encoded it | 0.43 | 2.4 | 1.2 | 0.2 | 0.3 |
| Until the subscriber, one of nine on a thread, has read it | 0.20 | 3.1 | 9.4 | 11.2 | 0.2 |
| From the commit to the subscriber | 4.20 | 14.3 | | | |
| For comparison: from the commit until the first replica has applied it | 1.04 | 5.4 | | | |

The slowest entries of runs 1 and 3 all fell into the learner's own snapshot. Without one, they queue at the engine, whose loop is over 80% busy.

**The limit.** With today's engine, no feed can precede the first replica's result, so the limit is that row plus the builder and the socket: about 1.7 ms at p50, and over 5.4 ms at p99.
The measured 4.2 and 14.3 ms are about 2.5 times that. A p99 of 2 ms needs an engine that absorbs the bursts of 570,000 requests/s without a queue.

An earlier run, with 2.7% of steal time, switched between these variants every second. The figures omit the learner's snapshots, and each has about 4 s of samples.

| variant | from the commit, p50 | p99 | outcome |
| --- | --- | --- | --- |
| As released | 5.0 | 14 | |
| The engine's and the builder's loops spin | 4.7 | 30 | No gain: they rarely block. |
| The source is the successor, whose consensus loop has its own thread | 5.5 | 68 | Its stage fell by 0.3 ms, which the noise hides. |
| Spinning, with the matchers' core sets | 3.4 | 11 | Not adopted. One phase had an orders' p99 of 383 ms, perhaps because the learner's workers crowd the background cores. |
| The last two together | 4.2 | 14 | Likewise, with 388 ms |

In a run of 70 s, the postponed snapshot filled the writer's backlog of 512 MiB, and the engine waited for 6.9 s. The report store never made it wait. By then the matchers' own snapshots took 18 to 20 s on the same disk.

## A subscriber's check

A script that shares no code with the product sent random orders with icebergs, market orders, auction-only orders, replaces and mass cancels to a running cluster. After each of 34 steps it compared the
live order-by-order feed, a snapshot of a second learner and the FIX feed with the brokers' reports. The steps included auctions, a halt, trade cancels, a tick table, a delisting, a close and three
restarts of the second learner on an empty disk. It ran once, with 343 trades, and found no difference. A book was crossed outside an auction only in the halt that suspended one.

## The feeds alone

A generator took the engine's part: 360,000 messages/s, of which 30,000 were trades, on 2 million resting orders and 1,000 skewed
symbols. There were 10 order-by-order subscribers, and 1,000 on FIX with 10 levels of 20 symbols, all in the same process.

| figure | value |
| --- | --- |
| From an entry's start to the subscriber, p50 | 1.0 ms |
| The same, p99 | 2.1 ms |
| Loop of the builder and the binary port | 72% of a core |
| Loop of the FIX port | 55% of a core |
| Allocation on the FIX loop | 0.24 bytes a message |
| Allocation on the builder's loop, while the replay buffer was still growing | 21 bytes a message |
| A snapshot under that load | 1.6 s |

## A small cluster

```sh
holdfast bench market-data --matchers 3 --gateways 2 --sessions 200 --firms 20 --symbols 100 --resting 100000 --rate 5000 --duration 8 --warm-up 5
```

With 200 sessions there are only 200 FIX subscribers. The checker found no violation.

| figure | value |
| --- | --- |
| From the entry's timestamp to the subscriber, p99 | 3.3 ms |
| The orders' p99 without learners | 2.7 ms |
| The orders' p99 with one | 2.1 ms |
| The orders' worst wait at a leader kill | 27 ms |
| The feed's silence at that kill | 30 ms |
| The feed's silence at a learner kill | 117 ms |

The entry's timestamp precedes its commit by a round trip and an fsync, so the first figure is an upper bound on the time from
the commit.

## At 300,000 requests/s

Each row is one run on a 32-core virtual machine that ran nothing else. None of the `market-data` runs is valid.

| command | steal time, % | result |
| --- | --- | --- |
| `market-data --rate 300000` | 3 | The cluster collapsed already without learners: 2.5 million rejects with 380=4, and 3 to 20% of the machine idle. It had no overload shedding yet. |
| The same with 3 matchers, 4 gateways and 1,000 sessions | 2 | Likewise, with 177,000 rejects. With a learner, all 1,010 subscribers stayed connected, and the time from an entry to a subscriber was 16 ms at p50 and 43 ms at p99. |
| `market-data --rate 150000` | 12 | Valid without learners, with a p99 of 28 ms. With a learner and its subscribers on the same machine, 109,000 rejects. |
| `feed-rate --gateways 4 --rate 300000` | 7 | A snapshot took 2.6 s, with a silence of 17 ms against 14 ms without. The orders' worst wait was 18 ms in both. At the leader kill it was 283 ms, and the silence 29 ms. The lines of the steady phase were not kept. At the learner kill the matchers were overloaded; the silence was 207 ms, and no subscriber needed a snapshot. |

The last section has three later runs of `feed-rate`, at cdfdd9c9. They are much worse: the orders' worst wait in 2 s without a fault was 30 to
459 ms instead of 18, and their p50 without learners 54 to 212 ms. The order history moved to the report store between the two builds, among other
changes. That is the first suspect, but nothing is bisected or profiled. In the earlier run a learner's engine took 70 to 80% of a core, so it had little to spare.

In the table's runs the bottleneck is the machine: a learner with these subscribers takes over two cores, and the subscribers need their own. The cost to the
orders therefore needs a separate host for both.

In the second run a restarted learner took 43 s to become current. Its engine has no helper thread, so it applied little more than the load.
It also wrote two snapshots of 5 to 7 s meanwhile, and ran its warm-up for 9 s. A lagging learner now postpones snapshots, as a recovering matcher
does. That gain is not measured.

With 2,000 requests/s and 100,000 resting orders, `market-data` passes its checker through a learner's restart in a cancel-on-disconnect, a mass
cancel and a close.

## Before the engine's repairs and the builder's prefetch

**The feeds do not keep up at 300,000 requests/s.** These are three runs of `feed-rate --gateways 4 --rate 300000 --duration 6 --warm-up 4`
at cdfdd9c9, with under 1% of steal time. A cell is empty where the matchers were overloaded. The feeds agreed in every run, and no
order-by-order subscriber needed a second snapshot during the faults.

| measure | target | run 1 | run 2 | run 3 | result |
| --- | --- | --- | --- | --- | --- |
| From an entry's timestamp, which precedes its commit, to the subscriber, p99 | 2 from the commit | 1,070 | | 566 | missed |
| Disconnects of the 1,010 subscribers without a fault | 0 | 1,254 | | 1,946 | missed |
| A snapshot of 2 million orders, s | 3 | 2.0 | 1.5 | 5.6 | missed |
| The live feed's longest silence meanwhile | No delay | | | 5,811 | missed |
| Its longest silence without a snapshot or a fault | | 9 | 15 | 1,230 | |
| The orders' worst wait at a leader kill | | 403 | | 503 | |
| The feed's longest silence at that kill | The orders' plus 5 | 17 | | 11 | met |
| The silence of a subscriber whose learner is killed | 200 | | 11 | 6 | unproven |
| The orders' p99 without learners | | | 514 | 180 | |
| The orders' p99 with one | 5% more | 374 | | 252 | missed |
| The cost to the highest rate, % | 5 | | | | not measured |

The matchers themselves are at their limit at this rate, even without learners. The likely bottleneck of the feeds is the learner's engine, which
lacks a matcher's helper thread: it falls behind, and its subscribers then leave a stale feed. The silence at a learner's kill was 243 in the overloaded run,
and the scenario does not check that the killed learner still had subscribers.
