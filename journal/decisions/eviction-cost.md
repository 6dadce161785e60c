# What eviction costs, and when it runs

## Problem

With the [order history](order-history.md), `bin/bench-engine` fell from 1.04 to 0.45 million requests/s, and the steady p99 at the venue's size rose from 6 to 32 ms.
Figures are from a 32-vCPU AMD EPYC (Zen 3) virtual machine, and single runs unless stated. Profiles are from async-profiler; the machine has no hardware counters.

`bench steady --duration 12 --warm-up 6` showed that eviction is the cause:

| build | p50, ms | p99, ms | from commit to applied, ms |
| --- | --- | --- | --- |
| 0.3.0 | 1.8 | 8.6 | 0.30 |
| With the first two steps below | 3.8 | 31 | 1.25 |
| The same without compression | Invalid run | | |
| The same without compression and eviction | 1.6 | 4.5 | 0.24 |

## Roofline

Counted from the code, for the load generator's mix, in which every second request finishes an order:

| random cache lines per request | lines | thread |
| --- | --- | --- |
| Matching, as in 0.3.0 | 12 | Match, except about 2 |
| The order, its texts, their links and its OrderID, at the eviction | 3.4 | Match |
| Their reuse from the free lists | 2.9 | Match |
| The removal from the ClOrdID index | 1.1 | Index stage |
| The lookup among the evicted keys | 1.6 | Index stage |
| The insertion there | 3 | Index stage |

So eviction doubles the misses. At 12 ns for an overlapped miss, memory allows the match thread 5 million requests/s. It is far from that bound: the
prefetch loops are a tenth of its samples, and the rest is spread over about 7,600 instructions.

## Steps

| step | its own effect | kept |
| --- | --- | --- |
| The index stage owns the evicted keys, and takes removals from a queue. A bit in the text says that a ClOrdID has no reusable twin, so its eviction needs no lookup. A ring of each session's last finished orders prefetches the walk of the list. | Eviction and lookups fell from 38% of the match thread's samples to 22%. | yes |
| A candidate with the same 31 bits of hash is checked against the queued keys, instead of taking the stage's lock | Lock waits were 4.6% of the samples, and made the match thread run the stage itself for 12% more. Afterwards it took the lock under 1,000 times in 10 million requests. | yes |
| A request takes its instrument from the decode stage, unless a definition has followed | That lookup was 6% of the samples. | yes |
| A copy of the top of each free list, for prefetching | Those misses were 4.7% of the samples. | yes |
| All four, with the helper thread | 0.45 became 0.70 million requests/s, against 1.05 for 0.3.0. One thread stayed at 0.46, against 0.84. | |
| Groups of 64 again; a revert had brought back 128 | Not measured again; [earlier](engine-pipeline.md) 2 to 4%. | yes |
| Prefetch of an order's further attribute records; no merge of equal attributes | Not timed apart. The merge was 8% of the leader's samples for new orders with regulatory fields. | yes |
| Prefetch of the second line of a session's row, whose one flag every request reads | 1.5, 5 and 6% in three simultaneous pairs on a busy Zen 5 machine. Its miss was 6% of the samples. | yes |
| A third thread | 0.54 against 0.55 to 0.60 million requests/s. | no |
| Compression paced by its backlog, so that the matchers do not all compress in one burst | The runs that should have compared it were overloaded with either pace. Its backlog moved the disk budget's restrictions, which two scenario tests found. | no |

`PipelineTest` fails in 11 of 14 cases without the check against the queued keys.

## When it runs

Moving work does not help a leader at the venue's peak, whose backlog is mostly too short to wake the helper, on a machine that has no idle core.

| option | outcome |
| --- | --- |
| Evict an order at once, while its lines are cached, into a buffer of its session | Not built. It would save about 7 of the 12 added lines, but each cancel that crosses a fill would restore an order. [A later profile](match-thread-headroom.md) bounds the gain at 9%. |
| Start evicting after 10 million requests instead of 500,000 | Not built. A larger day would pay at its peaks and still keep that memory. |
| A request rate in the rules, above which nothing is evicted | Not built. It suits one machine. |
| The leader logs a pause | Not built. At the limit of memory it would alternate between no eviction and four times the usual amount. |
| The leader logs a level, from its engine's load, the finished orders in memory and the budgets | Chosen. At the limit it settles at the level that keeps pace. |

The cost is 0.3.0's for as long as the orders wait. In a saturated day of 100 million requests, a snapshot took 6.4 to 6.8 s. Without deferral, on another machine, it took 2.1 to 2.5 s.

With all steps but the session row's, two runs of `steady` on one cluster had a p50 of 3.6 and 3.0 ms and a p99 of 43 and 11 ms, with 2% of steal time and
4 and 1 false elections. That is not yet 0.3.0's. That commit did 0.55 million requests/s with the helper thread, and 0.78 without evictions, against 0.95 for 0.3.0. The first
is lower than the 0.70 above. Trade cancels, auctions and order terms were added in between, but the runs were on different hosts, and those features' cost was not isolated.
On one thread and without evictions, everything since 0.3.0 costs 8%.

## Inside a cluster

`bench matcher-rate --matchers 3`, with the profiler:

| build | most answers per second |
| --- | --- |
| Controls and regulatory fields, evicting | 241,000 |
| The same, deferring | 374,000 |
| No controls, deferring | 345,000 |

Trials of 2 s differ by more than the controls do, as the last two rows show. So the leader takes about 2.8 µs for a request that takes 1.0 alone.
No single part explains that. Its engine loop at 300,000 requests/s, without controls:

| part | share, % |
| --- | --- |
| Matching, with the encoding and storing of reports | 37 |
| Prefetching | 17 |
| The decode and index stages, while the helper sleeps | 12 |
| Delivery, with its flushes | 9 |
| Loading and admitting the request | 7 |
| The loop's timers and polls | 18 |

Delivery on another thread would gain under a tenth. Guesses for the rest, which were [tested later](../measurements/engine-in-a-cluster.md): the links and the log evict the shared L3 cache,
a spinning thread shares the physical core, and the node's warm-up fixes the compiler's profile.

The compressor takes 1.2 to 1.7 µs of another core for each request, on every matcher.

## Not done

- The snapshot threshold follows the image, so deferred orders also lengthen a restart's replay.

## The two timeouts of `matcher-day`

They were no hang. The run of 24 million requests with UUIDs finished when it was repeated, after 353 s on a busy machine, of which the archive took 156.
