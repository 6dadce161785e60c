# The matching engine's data structures

## Problem

Hold 2 million resting orders and 10 million ClOrdIDs (and ten times that) in paged state memory, with no allocation, no
step much above 1 ms, and bulk cancels that take effect at once. The goal was 300 ns per request. It is missed: see below.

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

How an incoming order passes the cancelled ones is in cancelled-makers.md.

A barrier overwrites the previous one of its scope. The model test found the consequence: an order under three unswept
bulk cancels can be reported with the second one's reason. It is cancelled either way, so the constant-time test stays.

## Measurements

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

## What limits it

A request reads about 12 cold cache lines: one or two buckets, the ClOrdID, the order, up to four list neighbours, the
book, three trie nodes, the level and the instrument. At 27 ns each when overlapped, memory alone costs over 300 ns here.

| change | gain |
| --- | --- |
| Prefetch in rounds, with every table at offset 0 of a huge page | None. |
| Offsetting each table by a hash of its name, so that first records use different cache sets | With prefetch, about 2,400 to 1,800 ns (one run each). No visible gain without prefetch. |
| Prefetch, after that | About 20%. It adds 270 ns when all state is in cache, so it is for large batches only. |
| `-XX:-ClipInlining`, no Agrona bounds checks, ZGC | None above the noise. |

Not tried, in order of expected gain:

1. One contiguous reservation per region. Each field access now goes through a chunk table, which is the likely bulk of the in-cache time.
2. Reusing the prefetcher's decoded request, hashes and instrument, which are computed twice.
3. A flat symbol table. The `HashMap` lookup is about 8% of the profile.
4. A quantity per level, so that a FOK order is killed without visiting each resting order.
