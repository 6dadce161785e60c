# The matching engine's data structures

## Problem

Hold 2 million resting orders and 10 million ClOrdIDs (and ten times that) in paged state memory, with no allocation, no
step much above 1 ms, and bulk cancels that take effect at once. The goal was 300 ns per request for matching alone, and later 500 ns
for all of `Engine.applyEntry`. Both are missed: see below.

## Choices

The alternatives were compared on paper only.

| need | choice | rejected |
| --- | --- | --- |
| Order | One 64-byte record for its whole day. The session comes from its ClOrdID's header, the level from the negated end links, and a closed order reuses its level links. | A separate resting node: one more miss per cancel, and no stable cursors. |
| AvgPx | Quotient and remainder, 12 bytes, exact. | A notional sum needs 94 bits. |
| ClOrdID index | Linear hashing, 7 entries per cache line, 3.5 on average. An insertion splits at most one bucket. The hash is keyed by the session rows' fingerprints and the first request's time. | Extendible hashing copies its directory; two-table migration doubles the misses while it runs. |
| Price levels | A path-compressed trie of radix 8: 3 nodes for 200 adjacent ticks, at most 9 for 10^8, no rebalancing. | A red-black tree: about 8 misses for 200 levels. An array: unbounded for adversarial prices. |
| Bulk cancel | A barrier (an OrderID) per scope, tested in constant time, and one coalesced sweep per session. | A list of jobs: the test and the sweep grow with a burst of mass cancels. |
| Cursors | A removed order keeps its forward link, so sweeps and scans need no repair. | Restarting when the cursor's order closes can livelock on a busy session. |
| End of day | A day counter releases ClOrdIDs at once; a background pass refills the free lists. | Copying GTC orders to a new arena changes their handles. |

How an incoming order passes the cancelled ones is in cancelled-makers.md, and how a FOK order is decided in fill-or-kill.md.

A barrier overwrites the previous one of its scope. The model test found the consequence: an order under three unswept
bulk cancels can be reported with the second one's reason. It is cancelled either way, so the constant-time test stays.

## First measurements

A single-threaded throwaway driver: 4,000 sessions and 1,000 symbols with cubic skew, 200 ticks per side, 16-byte
ClOrdIDs, 44% passive orders, 8% IOC, 33% cancels and 15% replaces of uniformly random resting orders, 1.3 reports per
request, copied by the sink. A 32-vCPU AMD EPYC VM with a load average of 7 to 27 from other work, so timings are noisy.

| measure | result |
| --- | --- |
| Dependent load over 1 / 4 / 512 MB | 52 / 212 / 325 ns |
| Independent loads over 512 MB | 27 ns each |
| Request, all state in cache | 540 to 730 ns |
| Request, 2 to 2.5 million resting orders, three paired runs | 2,820, 3,070 and 2,530 ns |
| The same with prefetch in groups of 32 | 2,150, 2,500 and 2,030 ns |
| With prefetch, 20 to 23 million resting orders, up to 80 million ClOrdIDs (one run) | 2,330 to 2,370 ns |
| Memory, 10 million ClOrdIDs and 2.5 million resting orders | 816 MiB |
| Memory, 80 million and 23 million | 6,454 MiB |
| Heap allocation | Below 0.1 byte per request; none is per order |
| `closeDay` with 4,000 sessions, first call in the JVM | 2 ms in four runs, 4 and 9 ms in two |
| End of day, 2.5 million orders and 10 million ClOrdIDs | 25,478 steps: p50 0.2 to 0.3 ms, p99 0.7 to 0.9 ms (4.8 ms in one run) |

## The first prefetcher

A request reads about 12 cold cache lines: one or two buckets, the ClOrdID, the order, up to four list neighbours, the
book, three trie nodes, the level and the instrument. At 27 ns each when overlapped, memory alone costs over 300 ns here.

| change | gain |
| --- | --- |
| Prefetch in rounds, with every table at offset 0 of a huge page | None. |
| Offsetting each table by a hash of its name, so that first records use different cache sets | With prefetch, about 2,400 to 1,800 ns (one run each). No visible gain without prefetch. |
| Prefetch, after that | About 20%. It adds 270 ns when all state is in cache, so it is for large batches only. |
| `-XX:-ClipInlining`, no Agrona bounds checks, ZGC | None above the noise. |

## The whole of `applyEntry`

`EngineBenchmark` applies the load generator's mix to 2 million resting orders, with 20-byte ClOrdIDs and 1.13 reports per
request. Other work held the load average at 30 to 57, and separate runs of one build differed by up to 2x. So all builds
were loaded into one JVM and took turns of 8,192 requests on one thread. Each cell is the 10th percentile and the median of
200 turns, in ns per request. Every build ended with the same report checksum.

| change, each on top of the previous | entries of 32 | entries of 512 |
| --- | --- | --- |
| Start: chunk tables, prefetch within a batch of 8 or more | 2,322 / 2,849 | 2,151 / 2,878 |
| One 64 GiB reservation per region | 2,034 / 2,524 | 1,476 / 1,992 |
| Groups of 64 across batches, decoded and hashed once; prefetch of session rows, stream leaves and makers; one cache line for policy, order list and barrier | 1,115 / 1,523 | 1,123 / 1,589 |
| Fewer instructions (below); prefetch of bucket splits, new orders and new texts; a flat symbol table; a bit set of firms with drop copies | 911 / 1,279 | 927 / 1,314 |
| A branch-free pass over the group's instruments; no book prefetch for cancels | 893 / 1,268 | 866 / 1,262 |
| Prefetch of the store's tail (within the noise; kept because the real event loop runs with colder caches) | 883 / 1,217 | 895 / 1,286 |

The parts of one row were not timed apart. A later pairing of the first and the last build:

| entry size, resting orders | before | after |
| --- | --- | --- |
| 4, 2 million | 2,573 / 3,181 | 1,358 / 1,600 |
| 32, 2 million | 2,577 / 3,535 | 956 / 1,461 |
| 512, 2 million | 2,150 / 2,439 | 883 / 988 |
| 512, 20,000 (most requests create or remove a level) | 2,548 / 3,073 | 1,171 / 1,421 |
| 32, 0.5 million, while a snapshot runs (unpaired CPU time) | 2,900 to 8,100 | 1,500 to 3,700 |

The disassembly showed why a field cost about 14 instructions even without the chunk table. It went through two
references, each with a GC barrier, and every access to an Agrona buffer or write to a region made the compiler load them
again. Now the hottest tables extend `RegionView`, a `Text` is five fields with no loop, and a report is stored through
byte array views.

| tried without gain | result |
| --- | --- |
| Serial or G1 instead of ZGC | 10th percentiles of 790 and 1,051 (Serial), 791 and 1,132 (G1), 813 and 1,142 (ZGC), in two simultaneous runs. |
| No Agrona bounds checks | 797 and 868 in the same runs. |
| Groups of 32 or 128 | Within 3% of 64. |
| 2.3 entries per bucket instead of 3.5 | Within 2%, for half as much index memory again. |
| A branch-free scan of a bucket | 0 to 5%. |
| No record checksum at all, as a bound on a checksum per batch | 0 to 4%, so each record keeps its own. |

## The production JVM options

A running leader takes about twice the benchmark's time per order. Its state is on huge pages (`AnonHugePages` in
`smaps_rollup`), though its heap is not, because ZGC maps shared memory. Report delivery, which the benchmark lacks, was
10 to 12% of `applyEntry`. The benchmark also lacked the options that compile every branch.

For this table, one JVM per variant ran `EngineBenchmark` with those options and entries of 128. All took turns on one core, and
counted thread CPU time. Equal variants differed by up to 5%, once by 10%.

| variant | change of the median |
| --- | --- |
| Reads without a fallback call: every region has a native address, so the compiler can keep a view's fields in registers. Kept. | −5, −6 and −10% in three comparisons |
| Prefetch of a level's last run. Kept. | `addOrder` from 6% to 3.6%, most of which moved into the prefetch; 10th percentile −2 to −3% in three pairs |
| No range check on any read or write, as a bound | No better than the first row |
| Default trap limits | −14% before the first row, −4% after it. Failover needs the options (failover.md). |
| Serial GC, whose heap has huge pages | −9% and +2% |
| Shenandoah | +21% |
| No Agrona bounds checks | −6%, one comparison; they stay as a guard |
| More inlining; `PagedRegion` never inlined; AVX2 only | +8%; 0%; 0% |

The rest of the factor is not explained by any one method: the leader's profile is as flat as the benchmark's.

## What limits it

In the last profile, the prefetch reads were 23% of `applyEntry`, stalls at other loads about 16%, and the rest was spread
over the code with no hot instruction. Memory alone would allow about 300 ns. Not tried:

1. A hash index from book and price to level, which would replace three trie nodes and their branches. (Tried later, without gain: engine-pipeline.md.)
2. Validating and decoding a request in one pass, and encoding a report in the store's tail: about 5% each in the profile.
3. Prefetching an entry while it waits for its fsync. It could hide about 10 µs of a 700 µs round trip, but decodes each
   request twice on the thread that limits the rate.

## First use

`EngineWarmUp` closes 288 days and takes a snapshot on throwaway state. It added 0.4 to 0.7 s to the start on the loaded
machine. Afterwards neither loads a class on the event loop. CPU time with 4,000 sessions:

| step | without | with |
| --- | --- | --- |
| First `closeDay` | 2.5 ms | 1.3 to 1.6 ms; later ones take 0.2 to 0.7 ms |
| First Tick after it | 1.6 to 1.8 ms | 0.4 to 0.5 ms |
| First `startSnapshot` | 0.9 ms | 0.8 to 1.0 ms |
| First scan step | 1.4 to 1.6 ms | 0.6 ms |

The first `closeDay` stays above 1 ms. The likely cause, not confirmed, is deoptimization of the compiled order path.
