# The matchers' rate without gateways

## Problem

Over FIX, the gateways and the generator use up one machine long before the matchers do. Nothing measured what five real
matchers can answer, or what bounds them.

## The benchmark

`holdfast bench matcher-rate` runs a thread with the production `ClusterClient` in place of each gateway.

| choice | reason |
| --- | --- |
| The engine benchmark's generator, moved to `loadgen` | The FIX generator stores every event, and the warm-up's has even sessions and allocates. |
| One cluster for all trials | A start and 2 million resting orders take as long as five trials. |
| Rising steps instead of doubling | One stall at a low rate would end a bisection far below the limit. |
| The venue's bursts: twice the rate for 5 ms in 100 | The FIX figures have them. The echo benchmark's load has none. |

It leaves out the gateways' sequence records and status requests, and keeps no book to check price-time priority. Most
trials of 2 s contain no snapshot.

The generator sent every replace with the time in force DAY, so the engine rejected those of GTC orders, about a fifth.
Earlier figures of `bin/bench-engine` include those rejects.

## What a write costs

A C program with direct I/O, on an idle 32-vCPU virtual machine (AMD EPYC) with one disk queue. Means of 1.5 s, in µs.

| each log writes 12 KiB in a loop | one log | five logs |
| --- | --- | --- |
| No sync | 69 | 126 |
| fdatasync | 136 | 292, 305 |
| O_DSYNC instead | 114 | 311, 367 |
| fdatasync, beside 275 MB/s in writes of 32 KiB | | 364, 680 |
| The same in writes of 128 KiB, as at 150,000/s | | 332, 429 |
| The same with idle I/O priority | | 368, 444 |
| In writes of 512 KiB | | 338, 417 |
| In writes of 2 MiB | | 357, 379 |

| one file grows in writes of | GB/s |
| --- | --- |
| 128 KiB | 0.94 |
| 128 KiB, from huge pages | 0.91 |
| The same after fallocate | 0.95 |
| 512 KiB | 2.5 |
| 2 MiB | 3.9 |

So a log write costs two requests, and waits for those of the other four logs. Without any background write it would
gain about 0.08 ms, and O_DSYNC and I/O priorities gain nothing. The rest of the p50 at 150,000/s needs separate disks.

For the rate, the size of a write matters. Five matchers write 2 KB per request: the log, its blank space and the reports.
In writes of 128 KiB that fills the disk at about half a million requests per second.

## Options

One run each, with a matcher on one event loop. Times are in ms.

| blank space | reports | p99 at 366,000/s | p99 at 458,000/s | most answers per second |
| --- | --- | --- | --- | --- |
| 512 KiB, at the pace of the log | 128 KiB | 8.3 | 104 | 477,000 |
| 1 MiB, likewise | 1 MiB | 7.2 | 12.4 | 567,000 |
| The same on tmpfs | | 11.1 | 72 | 503,000 |

The leader's one thread was the bound, since tmpfs gained nothing.

Filling blank space at the pace of the log was dropped. It leaves `spare.tmp` incomplete nearly always, and the fault
tests found two consequences: its loss stopped the node, and a node that must change no file at its start went on filling.

Chosen: blank space in writes of 512 KiB at the earlier byte rate, and all pending reports in one write. That is 128 KiB
until the engine or the disk has a backlog, so a slow disk's log waits no longer for reports than before.

## Three threads and a pipelined engine

One run on a 32-vCPU Zen 5 machine, with each thread's CPU time and the disk's counters sampled every second:

| requests/s | p50 | p99 | log write | replication | wait for the engine | MB/s written |
| --- | --- | --- | --- | --- | --- | --- |
| 500,000 | 4.1 | 14.6 | 1.1 | 2.0 | 1.4 | 1,100 |
| 625,000 | 4.8 | 10.4 | 1.3 | 2.4 | 1.5 | 1,300 |
| 781,000 | 6.0 | 11.9 | 1.6 | 2.9 | 2.2 | 1,500 |
| 977,000, under a profiler | overloaded at 735,000 | | 1.2 | 2.0 | 22 | 850 |

- Replication was half of the wait, and a log write took 1.1 to 1.6 ms against 0.3 for small writes.
- From 500,000/s on, one follower was always writing a snapshot. Its helper may not touch the index then.
- Twelve cores were idle.
- The matchers' warm-up lasted into the first trial. The benchmark now waits for it.

Two options followed, with one run each on an idle Zen 3 machine:

| at 500,000/s | log write | replication | p50 | p99 | p99 at 625,000/s | most answers per second |
| --- | --- | --- | --- | --- | --- | --- |
| Compressed entries (built) | 0.61 | 1.05 | 2.4 | 6.2 | 39 | 709,000 |
| The same, and no follower shares a thread with consensus | 0.59 | 1.00 | 2.5 | 13.2 | 11.5 | 780,000 |
| Only the latter | 0.99 | 1.56 | 7.1 | 13.6 | 68 | 627,000 |
| Neither, with 11% of steal time, so not comparable | 3.1 | 6.0 | 20 | 49 | overloaded | 512,000 |

A leader now compresses its entries while the last 100 ms held more than 16 full ones, about 400,000 requests/s. That also saves their
blank space. The snapshot threshold counts stored bytes, so at such a rate snapshots are rarer and a restart replays more requests.
The benchmark's ClOrdIDs have leading zeros, and may compress better than a broker's.

The leader's engine loop is now the bound: it matches and delivers 0.65 to 0.78 million requests/s, and the bursts are twice the mean.
500,000/s is not sustained either. Repeated for 4 s, after the overloaded trials, it had two leader changes and was overloaded.
