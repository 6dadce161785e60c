# Twice the headroom for the engine: missed

## Problem

The engine alone applied about 0.7 million requests/s with evictions, as exchange-core does without ClOrdIDs or reports. The target was
1.5 million. The guess was that eviction is the gap, and that evicting an order while its lines are cached would close it. The guess was wrong:
without any eviction, the match thread still takes 72% of its time. That bounds every redesign of eviction at about 1.0 million.

## Method

The flow is that of `bin/bench-engine`. There were two 32-vCPU AMD EPYC virtual machines, without hardware counters:

- *Idle* is a Zen 3 with under 0.1% of steal time, and alternating runs.
- *Busy* is a Zen 4 with a load average of 50 to 170 and about 2% of steal time. One JVM per variant ran the flow, and all took turns of 8 MiB on
  the same cores. A figure is the median ratio of the match thread's CPU time per turn. Two JVMs of one build differed by up to 13%.

## Where the time goes

Shares of the match thread's samples in async-profiler, on the busy machine, with the helper thread. One thread applies all requests, and it is
never idle in this benchmark, so there are no phases and no tail.

| part | before, % | after, % |
| --- | --- | --- |
| Prefetching a group; about two thirds are waits for memory | 31.9 | 28.8 |
| Rules, books and fills | 18.8 | 20.4 |
| Eviction: prefetching | 6.2 | 6.6 |
| Eviction: counting, encoding, indexing and freeing | 11.9 | 9.7 |
| Looking for evicted orders that a request names | 2.2 | 2.6 |
| Encoding, storing and indexing reports | 9.1 | 9.6 |
| Storing and finding ClOrdIDs | 4.8 | 6.2 |
| Loading and admitting the request | 4.4 | 5.0 |
| Running or waiting for the helper's stages | 1.7 | 1.2 |
| The entry's copy, the event loop and the rest | 8.9 | 9.8 |

The helper worked for 50% of its time before and 40% after. Without it, its stages are a third of the one thread, and inserting evicted keys is 10%.

## Roofline

Counted from the code, a request touches about 24 lines that are not in the L2 cache: 3.5 of its session's nine tables, 8 of orders and books,
3 for a new order and text, 3.4 at the eviction, and 6 sequential ones. A small C program measured the busy machine:

| access, in the guest's huge pages | ns |
| --- | --- |
| A dependent read within 512 KiB | 8 |
| The same within 2 MiB, and within 128 MiB | 174, 222 |
| The same within 512 KiB of lines, each in its own 4 KiB page | 45 |
| One of 32 overlapping random reads, between computations | 36 |
| The same with `prefetcht1`, well before the use | 17 |

So that machine's L3 cache holds nothing for us, and its TLB appears to have 4 KiB entries whatever the guest maps. There, 18 random lines cost
0.65 µs, which is the target's whole budget. An idle host overlaps a line in [12 ns](engine-pipeline.md), which allows 4 million requests/s. The
other two thirds of the thread are instructions: no compiled method has over 7% of the samples, and the hot accessors are inlined.

## What was tried

Ratios are to the build before, so lower is faster. Several numbers are several JVMs.

| change | its own effect | kept |
| --- | --- | --- |
| Eviction in one pass through one reused record, instead of two passes through 128; varints without branches | That part fell from 11.9% to 9.7% of the samples. | yes |
| Prefetch of a UUID's second line, of new accounts, of a fill's firms, and of as much of the store as the last group wrote; one loop for a table's rows; bulk copies when the evicted keys grow | Not timed apart. Those misses were 1 to 2.5% of the samples each. | yes |
| All of the above | Idle: 0.55 to 0.72 became 0.66 to 0.75 million/s, and on one thread 0.47 to 0.50 became 0.50 to 0.54. | |
| A real prefetch instruction: 16 bytes of x86 code in an executable page, called as a critical function | Busy: 0.88, 0.98, 0.87, 0.95, 0.95. Idle: 0.72 to 0.79 million/s with the helper, but 0.44 to 0.51 on one thread. | no: a leader's helper mostly sleeps |
| That, with the next group's prefetch rounds spread between this group's requests | 0.99, 1.05, 1.00, and about 1.2 in one disturbed run. The guess is that page walks, which a prefetch does not hide, are the cost. | no |
| That, with groups of 32 | 0.98 | no |
| Groups of 128, with the instruction | 0.96, 0.91 in one run, and 1.12, 1.02 in another | no |
| State reads without their sign check, or without any check | Within the noise. | no |
| A cached cluster version for the rules | Within the noise. | no |
| No loop unrolling, peeling or vectorization | 0.99 | no |
| The JIT's default trap limits; Serial GC | 0.87; 0.90 | no: [failover](failover.md) needs both options |
| No eviction at all, as a bound | 0.72 | |
| Evicting while the order is cached | Not built. It saves at most the eviction's prefetch and the ring of recent orders, 9% of the samples, and adds a line for a session's open block. It needs a new format, and each cancel that crosses a fill late would restore an order and invalidate the pipeline's lookups. | no |

So the eviction levels stay: deferring still saves the match thread a quarter, and a thread without its helper more.

## The result

Million requests/s with the helper thread, as medians and ranges, on three Zen 3 machines without other load. Their hosts' noise exceeds the gain of about 5%.

| runs | steal time, % | before | after | exchange-core |
| --- | --- | --- | --- | --- |
| Three alternating, with the kept changes | 0.03 | 0.68 (0.55–0.72) | 0.71 (0.66–0.75) | |
| Three alternating, on a disturbed host | up to 0.2 | 0.55 (0.41–0.73) | 0.46 (0.45–0.60) | 0.61 (0.59–0.70) |
| The same with `CONTROLS=true` | up to 0.2 | 0.49 (0.45–0.57) | 0.45 (0.36–0.47) | |
| Twelve with `CONTROLS=true`, two of each build at once | 0.03 | 0.44 (0.40–0.49) | 0.46 (0.40–0.53) | |

The last row was run because the two before it suggested a regression. It shows none.

## What the kept changes cost

Nothing was added to the state or the history, and orders leave at the same requests. So cancels that cross a fill and status requests restore the same
orders as before. After 3 million requests with controls, ISINs and UUIDs, all 16 report segments equal those of the build before, byte for byte.

## The index's rebuild at a restart

A new JVM loaded 19.4 million evicted orders, of 40 million requests, in 2.0 to 3.1 s with 5.7 to 8.9 s of CPU time, on the busy machine. It is unchanged.

| part | share, % |
| --- | --- |
| Decoding entries and writing OrderIDs | 26 |
| Appending keys | 18 |
| The compiler | 18 |
| Sorting, mostly in code that is not yet optimized | 16 |
| Reading and decompressing | 12 |

No part is worth a change by itself. Only an index that is stored sorted would remove the decoding, the appending and the sort.

## What stands in the way

One thread must wait for about 24 lines and run a flat profile of instructions for each request. Twice the rate needs a second match thread, or
fewer lines and pages: one row for all of a session's hot fields, and orders that hold their ClOrdID and need no list of their session. Both change the state's format.
