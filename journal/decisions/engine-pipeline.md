# The engine as a pipeline

## Problem

One thread applied 0.9 million requests/s, about exchange-core's rate with one matching engine. The target was 2.5 times
that rate, or about 0.5 µs a request. It is missed: see the last section.

Unless stated, figures are `bin/bench-engine` on an otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual machine, with entries
of 512 requests and three runs each. Profiles are from a similar machine under heavy other load, so only their shares count.

| part of `applyEntry` before the change | share, % |
| --- | --- |
| Validating, decoding, hashing and finding the symbol | 17 |
| Prefetching, of which the ClOrdID index is about a third | 30 |
| Lookups and insertions in the ClOrdID index | 10 |
| Checksum, copy and stream index of the reports | 9 |
| Waking the report writer | 2 |
| Session rules, books and report encoding | 32 |

So moving only decoding and storage could gain a third. The index had to move too.

## Design

| question | choice | rejected |
| --- | --- | --- |
| How can the index run ahead without a new cluster version? | It returns *candidates*: up to two handles with the hash, and the count of insertions that they reflect. Matching compares the texts, and checks the later insertions in a small table of its own. After a removal, or for any other hash, it takes the index's lock. Insertions keep their order, so the index's bytes do not change. | Deciding duplicates in that stage: a ClOrdID's release depends on its order. |
| Who runs a stage? | Whoever holds its lock. The match thread runs a step that it needs and nobody has started, so one code path serves 1 to 4 threads, and a sleeping helper costs no latency. | A thread per stage: waking one takes 50 µs, and spinning ones do not fit beside 17 nodes. |
| What are the helpers? | Tasks of ordinary workers, woken by a backlog. The simulator already schedules those from the seed. | New loops in `Environment`. |
| What follows matching? | Only the records' checksums. The running checksum and its history lag, and a query or a snapshot completes them. | Encoding the reports there: a leader delivers them on the match thread, and would need the bytes back. |
| Snapshots | The match thread keeps the index until the scan has passed it, because only it may copy pages. | A thread-safe copy-on-write. |
| Where do the stages read entries? | From a copy, at about 2% of the time. | The log's buffers, which may be evicted or reused. |

`PipelineTest` compares the reports with those of an engine without lookahead, on the simulator and on real threads, across
a snapshot. It failed for each of three planted bugs: no lock, candidates that survive a removal, and a helper in the index
during a capture.

## What each change gained

| engine, in one run | million requests/s |
| --- | --- |
| Commit fbf729a, under cluster version 2 | 0.96, 0.91, 0.87 |
| The stages on one thread, under version 3, which also links each order's ClOrdIDs | 0.95, 0.88, 0.85 |
| Two threads (built) | 1.13, 1.28, 1.28 |
| Three threads | 1.12, 1.24, 1.08 |
| Four threads | 1.11, 1.24, 1.10 |
| Entries of 16: fbf729a | 0.84, 0.81, 0.76 |
| Entries of 16: one thread | 0.86, 0.88, 0.82 |
| Entries of 16: three threads | 1.06, 1.14, 0.91 |
| exchange-core, one matching engine | 0.74, 0.85, 0.80 |
| exchange-core, four matching and two risk engines | 1.19, 1.07, 1.35 |

The single thread did not become cheaper. The stages were not timed apart.

| one change | without, ns on the match thread | with | kept |
| --- | --- | --- | --- |
| Groups of 128 instead of 64 | 847, 892, 1,292 | 728, 851, 1,003 | at first |
| Prefetch of the store's tail | 847, 892, 1,292 | 814, 864, 1,681 | yes, as before |
| A direct-mapped cache from book and price to level | 877, 887, 912 | 890, 806, 928 | no |
| Copying the instruments to adjacent heap addresses | 886, 854, 905 | 890, 806, 928 | no |
| Padding between the objects of different stages | 814, 836, 833 | 890, 806, 928 | no |
| Serial GC and the default trap limits, as a bound | 847, 892, 1,292 | 629, 629, 756 | no: failover needs both options |

The host was disturbed in the third run of the first two rows and the last. The next figures are from simultaneous runs on
the loaded machine, where equal builds differ by 10%:

| change | result |
| --- | --- |
| Groups that span entries, with entries of 8 and three threads | 2,307 and 2,184 ns became 1,820 and 1,877. Before, helpers gained nothing on such a log. |
| Decoding texts without branches; one word for a symbol or an account | Decoding on the match thread fell from 6% of its profile to 4%. |
| A symbol lookup in one cache line | From 8% of a single thread's profile to 5%, with entries of 8. |
| Larger tasks for the report writer under a backlog | From 2.5% of the profile to under 1%. |
| Less inlining (`InlineSmallCode`, `FreqInlineSize`) | 9 to 31% slower. |
| Prefetch and warm-up of held requests and sequence records | Not measured by itself. |

A flaw of the benchmark was found last. It filled the books with passive orders first, and with the trap limits at 0 the JIT
never revises its inlining, so cancels and fills stayed cold paths. A matcher's warm-up runs the mix first. The benchmark now
does too, which gave 0.56 instead of 0.48 million requests/s on the loaded machine (means of four runs). The tables above
precede that, for both commits.

## Fewer instructions

The profile was flat, so the guess was that instructions held the match thread back: each field cost a range check, and each
reference a GC barrier and a null test. The guess was mostly wrong. Single-stepping counted about 10,000 instructions a request on one
thread (over 140 requests, so roughly) and 7,600 after the first change below (over 527), but the time fell by about a tenth.

For this table, one JVM per build ran the flow with a helper. All took turns of 4 MiB on the same cores of a busy Zen 5 host,
and a cell compares the medians of the match thread's CPU time per turn.

| change | by itself | kept |
| --- | --- | --- |
| State reads clamp their address instead of branching; one copy-on-write test for several fields; one bounds check per message or text; prefetch chains without branches | −9% | yes |
| Admission reads the decoded request instead of SBE flyweights; shorter reference chains; one bounds check in `MessageLayout` | −4% | yes |
| Groups of 64 instead of 128, now that a group's fixed cost is lower | −4%, −2% | yes |
| Groups of 32 | +4% | no |
| Prefetching by direct reads, without the queue | Its share rose from 23 to 34%, which cancelled the first row. | no |
| `-XX:-ClipInlining` | +11% | no |
| Serial GC; the default trap limits; both, on a quieter host | +3%; −5%; −14% | no |
| An answer takes its request's symbol; a symbol's slot of 32 bytes; a replace keeps an equal account | Not timed apart. The first two removed misses that were 2 and 5% of the profile. | yes |

On an idle Zen 3 machine, with 3 million requests, in three alternating runs:

| engine | million requests/s before (74f54172) | after |
| --- | --- | --- |
| One thread | 0.89, 0.94, 0.90 | 0.91, 1.02, 0.97 |
| Two threads | 1.11, 1.18, 1.13 | 1.06, 1.24, 1.28 |
| exchange-core, one matching engine | 0.69, 0.97, 0.75 | |

## What limits it

The match thread's profile with a helper, on the Zen 5 host:

| part | share, % |
| --- | --- |
| The prefetch reads | 21 |
| The rest of prefetching: chains, instruments and the store's tail | 16 |
| Encoding, storing and indexing reports | 16 |
| Books and fills | 15 |
| ClOrdIDs and validation | 11 |
| Loading the request, and admission | 10 |

Counted from the code, a request needs about 12 random cache lines and 9 sequential ones. `MemoryBenchmark` reads a random line
in 12 ns when the reads overlap, which allows 0.15 µs. On the shared Zen 5 host it took 17 to 31 ns, and a dependent read of only 16 MB took
170 ns, so its L3 cache holds nothing for us. About a tenth of the samples are the first use of a line that was prefetched. The
hot code is 150 KB against an instruction cache of 32 KB; without hardware counters, its cost is not known.

[Symbol shards](symbol-shards.md) gained nothing. Not tried, with their estimated shares:

| idea | % |
| --- | --- |
| Encoding and storing reports in a later stage on followers | 12 |
| Comparing an OrigClOrdID's text in the index stage | 5 |
| ClOrdID chains that link only backwards, so that a cancel does not write its predecessor's link | 2 |
