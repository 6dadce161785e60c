# The steady order path

## Problem

The first cluster at the venue's size did not hold 150,000 requests/s: waits grew to seconds. The profile showed one
saturated thread, the leader's, with 5 to 6 µs per order in the engine and 30 to 45% of its time in the kernel.

## The machine

A 32-vCPU virtual machine on a shared host, with nested paging and one disk queue.

| operation | cost |
| --- | --- |
| Dependent load from 2 MB / 32 MB / 512 MB | 20–200 / 170–240 / 220–390 ns |
| Independent load | about 25 ns |
| A system call on a link / a write to one of 4,000 broker sockets | about 6 / 10 µs |
| Waking a blocked thread | 35–70 µs |
| 8 KiB write and fdatasync, alone / five writers | 145 / 296 µs |

Latency follows the time that the host steals: the same build gave a p50 of 2.5 ms at 0.2% and 4.2 ms at 5.7%. Single
runs below therefore name their steal time where it was recorded.

## What each change gained

All at 150,000 requests/s with 5 matchers, 12 gateways and 4,000 sessions on the one machine; p50 / p99 in ms.

| change | before | after |
| --- | --- | --- |
| Prefetch across an entry's batches (matching-engine.md), with apply steps of 1 ms under a backlog | not held: 146 / 5,386 | 6.9 / 41 |
| Gateways send at most one batch per 300 µs while one is unanswered | 5.3 / 42 (3.3% steal), 4.0 / 14 (3.9%) | 3.6 / 14 (3.3%), 4.2 / 14 (5.7%), 2.5 / 9.8 (0.2%) |
| Spin for 1 ms instead of blocking | 2.5 / 9.8 (0.2%), 3.6 / 14 (3.3%) | 2.4 / 8.3 (1.5%), 8.9 / 38 (5.0%) |

**Batches.** At 12,500 orders/s a gateway sent each order as its own TCP segment, and the leader paid for every segment
when it read and freed it.

**Spinning** is a real trade-off. With 17 nodes and the generator it keeps 28 vCPUs busy, which helps a little on a quiet
host and starves the hypervisor's disk thread on a busy one (a flush took 170 µs instead of 95). So it is on only with
four cores per node, and only under load; `spin_time_us` overrides that. The price showed in the final comparison on a
quiet machine: the baseline, which spins, had a p50 of 2.0 ms against 2.5 and failovers of 29 ms against 40, for 30% more
CPU. That run changed batch pacing and slices too, and we did not separate the three.

**Overload fed itself.** Once commits took 200 ms, every gateway journaled without pause, 3,800 fsyncs/s each, on the
matchers' disk. The journal now syncs at most every 10 ms.

## What failed

- **A sender thread** that made the leader's twelve writes per iteration from per-link rings: p50 1.8–2.7 with it and
  1.9–2.8 without, second by second. The leader's kernel time is mostly reads and replication. Removed.
- **Serial GC**, for a heap on huge pages and no barriers, and **no bounds checks**: within the noise.
- **Data on tmpfs**, to find the disk's share: 2.1 / 15 against 7.9 / 35 in a noisy minute. So the disk matters, but
  removing it altogether does not reach the target.

## What holds it

The log alone, with an echo service, gives 0.9 / 1.5 ms (replicated-log.md). FIX adds two socket hops and the engine. In
the cluster the engine and report delivery take about 3.5 µs per order on the leader, against 1 to 1.5 µs in the engine's
own benchmark, whose caches no system call disturbs. With the kernel's 40%, the leader is busy for about 90% of the time
at 150,000/s, so each burst at twice the rate queues, and that is the p99.

Not tried, in order of expected gain: applying on a thread that makes no system calls; delivering reports from the
followers; prefetching an entry while it waits for its fsync; and letting two of the five replicas sync lazily when they
share a disk.
