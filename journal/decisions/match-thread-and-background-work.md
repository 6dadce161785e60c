# The match thread outside the engine, and the background work

## Problem

At the venue's size on one machine, the steady p50 was 2.6 to 3.1 ms against a target of 1.8, and a killed matcher returned after 19 to 26 s against 8. The guesses were
that compression takes the gateways' cores, and that the reports' delivery and the event loop take a third of the match thread.

Figures are from a 32-vCPU AMD EPYC virtual machine with one disk, at 150,000 requests/s, and are single runs unless stated. Hosts differ by more than most changes gain,
so small effects were measured by switching within one run. Times are in ms.

## What the p50 consists of

`holdfast bench steady --duration 12 --warm-up 6` at 99ec74d8. The hops are means.

| build | p50 | p99 | gateway's queue | links | replication | of which the log write | apply | disk reads, MB/s | steal, % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| As it was, under a profiler | 3.3 | 10.5 | 0.57 | 0.62 | 1.48 | 0.84 | 0.40 | 246 | 1.0 |
| No eviction | 2.9 | 6.7 | 0.38 | 0.54 | 1.36 | 0.77 | 0.29 | 319 | 0.0 |
| No compression | 2.0 | 4.3 | 0.22 | 0.47 | 0.93 | 0.53 | 0.15 | 97 | 0.0 |
| No compression, and gateways spin | 1.8 | 8.5 | 0.37 | 0.31 | 1.08 | 0.61 | 0.22 | 113 | 0.0 |
| Also no eviction, snapshot or scrub | 1.6 | 3.9 | 0.22 | 0.29 | 0.98 | 0.56 | 0.14 | 1 | 0.1 |

So 1.6 is the floor of five logs on this disk, and eviction plays no part in a run this short: its level was 0 to 2.5 of 8.

**Compression caused 220 MB/s of reads, where its files have 41.** A compressed file's verification walked its blocks once for each copy of the index, and the scrub
opened new windows for each slice, which is half as long as a window. The scrub thus made about 900 small reads a second on each matcher (counted from the code), on a device that serves one request at a time.

After that fix, a script switched three factors at random every 0.4 s for 48 s. A cell is the mean, without the highest fifth, of the periods' median p50. The bins round up by up to an eighth.

| factor | on | off |
| --- | --- | --- |
| Compression, which catches up in its periods | 2.73 | 2.41 |
| The scrubs | 2.56 | 2.54 |
| A snapshot on any matcher; observed, not switched | 2.62 | 2.42 |
| The leader's helper thread from a backlog of 8 KiB, instead of 128 | 2.56 | 2.54 |
| Compression, scrubs and a snapshot together | 2.78 | 2.27 |

Core sets were switched likewise, every 1.2 s for 42 s:

| cores for background, gateways, loops and log writers | p50 | median of the worst wait in 10 ms |
| --- | --- | --- |
| **5, 10, 15, 2** | 2.8 | 5.9 |
| 4, 10, 15, 3 | 2.8 | 6.2 |
| 4, 10, 14, 4 | 2.8 | 6.1 |
| 4, 10, 15, 3, and gateways poll every 80 µs instead of 200 | 3.3 | 7.1 |
| 3, 12, 14, 3, and gateways block without that pause | 2.8 | 5.4 |
| 3, 12, 14, 3, and gateways spin | 2.6 | 4.3 |
| 5, 10, and 17 for loops and log writers together | 3.6 | 7.5 |

## The disk's slow periods are the host's

Without Holdfast, five processes wrote and synced 16 KiB every 0.8 ms, and after 10 s five others wrote 300 MB/s directly.

| seconds | the worst sync in each 2 s |
| --- | --- |
| 0 to 10, alone; the mean was 0.17 | 1 |
| 10 to 38 | 1 to 5 |
| 38 to 70 | 8 to 182 |

They begin 28 s after the bulk writes, which fits the host's write-back expiry.

## The leader's match thread

By async-profiler, in µs a request. The last row includes the idle loop.

| part | 150,000/s, at 99ec74d8 | the same without background work | 230,000/s with controls and three matchers, 79% busy |
| --- | --- | --- | --- |
| Matching, admission and sequence records | 1.24 | 1.01 | 1.35 |
| Prefetching | 0.64 | 0.45 | 0.61 |
| The helper's stages, while it sleeps | 0.79 | 0.50 | 0.48 |
| Encoding reports | 0.12 | 0.12 | 0.22 |
| Storing them | 0.23 | 0.15 | 0.22 |
| Delivering them to the links' buffers | 0.30 | 0.25 | 0.25 |
| Passing those to the I/O thread, and polling the links | 0.34 | 0.60 | 0.18 |
| A snapshot's page copies and scan | 0.31 | 0 | 0 |
| Eviction | 0.05 | 0 | 0 |
| Copies for the compressor | 0.04 | 0 | 0.03 |
| The queue of entries, and waking workers | 0.15 | 0.04 | 0.07 |
| The rest of the loop | 2.40 | 3.48 | 0.89 |

In the last column the thread was idle for 0.9 µs a request, so the event loop itself costs almost nothing under load. Storing and delivering take 0.65 of 3.4 µs. Another thread would still
need the bytes passed to it, which is the 0.18 and a copy. So the roofline of that redesign is a gain of 0.3 µs, or 9%. It would put the order of reports, statuses and commit positions on two threads, and was not built.

`matcher-rate` now reports all drivers: with four, each trial up to 366,000/s answered what was offered. Three matchers with controls, saturated, answered 377,000/s. The earlier 152,000 was wrong.

## A killed matcher's return

It takes `start + lag / (C − R)`. The start is 3.5 s, the lag about 3 million requests, R is 150,000/s, and the engine's C beside the cluster is about 480,000/s. That gives 12.6 s.
A return in 8 s needs a C of 820,000/s, or snapshots twice as often, each of which moves the leadership once.

| what slowed the replay | evidence |
| --- | --- |
| The node's warm-up | It took 12 s of a background core beside the replay, and shared the compiler with it. |
| The wait for the compressor, from [bug 146](../bugs/bug-146-replay-outruns-compression.md) | 1% of a budget of 14 GB is two segments. With only the warm-up moved, a replay reached 490,000/s and then fell to 300,000. In a run with over 25% of steal time, the five engines waited 31 s in all. |
| The final audit of `steady`, with `--share-cluster` | Its status requests for evicted orders caused 6,600 reads, during which the lag did not fall for 3 to 5 s. The other replicas had those records in memory. |

## Changes

| change | its own gain | cost |
| --- | --- | --- |
| A verification reads each byte of a compressed file once (`FileWindowPair`) | Reads fell from 246 to 319 MB/s to 163 to 178, and the snapshot workers, which scrub, from 0.82 cores to 0.43. The scrubs no longer show in the p50. | 430 KiB for each scanner |
| A restarted matcher's warm-up follows its replay | The return fell from 31 s to 21 and 20. | It can be elected with cold failover code. Its warm-up ends at about the time at which it used to return. |
| While under half of the disk budget is needed, the compressor's backlog may take a quarter of the difference, up to 16 segments. So may the segments that have both files, so a snapshot amid a backlog requests no second one. | No engine waited, and the replay kept its rate to the end. The return took 18 s against 20 to 22, on different hosts; the pair of runs that should have timed it alone had over 25% of steal time. | Up to 1 GiB of disk for a while. If that space vanishes at once, the engine waits until the backlog is compressed. |
| A snapshot captures the ClOrdID index before the other large regions | Not timed. The helper is kept from the index for that region's share of the scan, instead of nearly all of it. | None |

## Before and after

`holdfast bench steady failover --share-cluster --duration 12 --warm-up 6 --fault-time 15 --faults 9`, with one kill. Runs 2 and 3 shared a host. None had a violation or a refusal.
They are too few, and too unlike in steal time, to show a gain in the p50 or the faults; the return and the reads are beyond their spread. The engine's own speed work is in none.

| measure | limit | run 1: all but the backlog's change | run 2: 99ec74d8 | run 3: all changes |
| --- | --- | --- | --- | --- |
| Steal time while steady, and in the faults, % | | 0.0 and 0.0 | 0.6 and 0.1 | 6.5 and 0.2 |
| Steady p50 | 1.6, the floor above | 2.5 | 3.5 | 6.1 |
| Steady p99 | 3.9 | 6.7 | 10.5 | 19 |
| The whole fault, median | 7 | 16 | 24 | 27 |
| The whole fault, maximum | | 20 | 80 | 178 |
| An equally long window without a fault, median | | 9.0 | 15 | 21 |
| The killed matcher's return, s | 12.6 | 20 | 43 | 18 |
| Disk reads, MB/s | 120 without compression | 163 | 308 | 156 |
| Cores of the gateways' loops, running and waiting | 4 | 7.2 and 1.0 | 7.1 and 1.4 | 6.9 and 1.3 |
| Of the log writers | | 0.65 and 0.8 | 0.5 and 0.8 | 0.4 and 0.7 |
| Of the compression | | 0.8 and 0.5 | 0.8 and 0.6 | 0.9 and 0.9 |
| Of snapshots and scrubs | | 0.9 and 0.5 | 1.5 and 1.1 | 1.3 and 1.1 |

A restart of the whole cluster was not measured. One matcher alone, on five cores of a busy machine, loaded 600 MB and replayed 4.6 million requests in 11 s.

## Not kept

| option | outcome |
| --- | --- |
| Gateways spin, with three background cores | The only run with compression collapsed, without steal time: 1.7 million refusals, while about 50 threads queued on those cores, the gateways' journals among them. |
| The same with four, and without compression | A p50 of 2.1, and then a fault median of 200 and 400,000 refusals, at 2% of steal time. |
| Pausing compression while the engine is busy | Not built. It would gain about 0.2, and would not make spinning safe, as the last row shows. A longer peak would then compress from disk. |
| Waking the helper earlier | No gain in latency, for 0.3 cores. At saturation it is awake anyway. |
| A recovering matcher's consensus on a thread of its own | 25 s against 22, at 4% of steal time. |
| Six compiler threads | No faster replay on five cores. |
| A snapshot's page copies that outrun its writer | Not reproduced, and unchanged. |

## What stands in the way

The p50 of 1.8 needs spinning gateways and no background work. Twelve gateways, eight matcher loops, the generator's five threads and the log writers leave five cores, and the background work needs
all five in a fault. A host with 36 cores has them.
