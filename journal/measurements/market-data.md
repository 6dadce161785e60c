# Market data: first measurements

Both are single runs on a shared 32-core virtual machine with a load average above 20, so they show only that the design is
plausible. The targets, at 300,000 requests/s on a cluster, are not measured yet.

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
