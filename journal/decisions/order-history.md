# Finished orders and their ClOrdIDs leave the state

## The problem

The state kept about 100 bytes for each request until the close: a text, a hash entry and a link for each ClOrdID, 64 bytes and an OrderID slot for each
order, and the report index. A snapshot took 9 s after 18 million requests against 2 s early in the day, and a billion requests would need 100 GB.
The duplicate check must stay exact, and status requests, cancels by OrderID, held requests and the Logon's listing can name any order of the day.

## How a rule sees an evicted order

| option | outcome |
| --- | --- |
| Teach the resolver a second kind of handle | Not built. Its rules for held, resent and overtaken requests read positions, reusable twins and order fields in about 20 places, and they write too: a refused cancel joins a finished order's chain. |
| Restore what a request names before it is handled, like a page fault | Chosen. No rule changed. `OrderHistoryTest` compares every report and listing with those of an engine that never evicts. A later trade cancel can restore its order by OrderID and change it. |

The unit of a restore is one record: an order with up to 15 aliases. A whole block would be simpler, but each status request would then rewrite about 30
orders and add their index entries again. A whole chain would let a status request for an order with 100,000 replaces cost 2,000 reads.

## When orders leave

| option | outcome |
| --- | --- |
| Sorted generations at a global boundary | Not built. Sorting makes the index smaller, but a Logon's listing then takes one read for each order, and the boundary needs a background pass with Ticks. |
| Each session's finished list, every 128 of its requests | Chosen. It needs no queue and no Tick, it keeps pace with any rate, and a block holds one session. An order that has just left is still in the store's memory tail. |

The first 500,000 requests of a day evict nothing, so a small venue never reads its disk for a request.

## Where they go

They are ordinary records of the report store, so scrub, repair, download, backup, learners and compression needed no code. Pointing into the
reports instead of repeating the text would save disk, but a purge removes reports, and a refused replace has none.

## The index

| option | bytes for a ClOrdID (computed) | outcome |
| --- | --- | --- |
| The state's `HashIndex` | 18 | Too large. |
| A Bloom filter for each generation | 3 | A lookup probes every generation, and a hit still needs an index on disk. |
| One table that doubles | 13 on average, 18 after doubling | A doubling stalls for seconds. |
| 16,384 sorted linear-probing tables that grow by an eighth, with interleaved pages | 9.5 to 10.8 | Chosen. A lookup is one prefetched cache miss, and a growth rewrites 0.5 MB at a billion keys. |

An entry has 32 bits of fingerprint and the record's number. With the block's number instead, it would save five bits, but a lookup could not skip
a restored record without reading it: an order that is polled each minute would cost 500 reads by the evening.

OrderIDs are dense, so an array of 4 bytes each finds their records. It replaces `matching.ordersById`, which grew in the image all day. That is the
migration: version 5 removes the region, and the array is rebuilt from the orders at each load.

## What else held a finished order's handle

Handles were reused only after a close. These relied on that:

| holder | change |
| --- | --- |
| The cursors of cancel sweeps and mass status answers | The session's eviction waits while one points at a closed order. |
| The lists of `DepthIndex` | They are doubly linked, and an eviction unlinks. Dropping the depth instead would rebuild a deep book at each eviction. |
| A gateway's cursor in a listing | It has the OrderID's low bits, and a stale one restarts the list. |
| The index stage's candidates | A freed text matches no key, so an eviction leaves them valid. A restore invalidates them. |
| The ring of displaced ClOrdIDs | It is unused from version 5. |
| The close, which hides a reusable ClOrdID when it frees the same text's use | `ShadowedClOrdIds` remembers those whose use was evicted. |

The comparison also found that a listing gave an order without an instrument the symbol of the previous report.

## What it costs

It misses the aim that plain orders lose no rate. `bin/bench-engine`, on 2 million resting orders and an otherwise idle 32-vCPU AMD EPYC, with
under 0.1 s of steal time in a run:

| commit | million requests/s on one thread | with the helper thread |
| --- | --- | --- |
| c4c668bc, without eviction | 0.89 (0.77–0.90) | 1.04 (0.99–1.13) |
| With eviction, alternating with that, three runs of 7 million | 0.47 (0.41–0.49) | 0.45 (0.40–0.48) |
| 2d76ecce, which also compresses segments and evicts the report index, two runs of 5 million | 0.44 and 0.48 | Not measured |

The guess was 150 to 200 ns a request, partly regained from a smaller state. It is about 1 µs. The share of the match thread's samples, on a busy machine:

| step | eviction | lookups | what changed |
| --- | --- | --- | --- |
| First version | 36% | 8% | |
| The second row above | 30% | 9% | No read of the empty table of positions, and none of a shard's last slot at each insertion |
| 2d76ecce | 28% | 6%, without their prefetch | A growth prefetches its pages, and an amendment of an open order skips the lookup of its OrigClOrdID |

No single part was left to remove: the walk of the finished list took 7%, the index's insertions and growth 9%, and freeing 5%.
[What eviction costs](eviction-cost.md) has the later steps.

Memory is 12 to 14 bytes a request by calculation, against a target of 10: about 10 for a ClOrdID, 4 for an OrderID and 16 for a block.

A day of 300 million requests measured 13.6. No way to 10 was built; these are calculated:

| option | bytes a request | why not |
| --- | --- | --- |
| Entries of 7 bytes with a shorter fingerprint | 11.5 | One false hit in 550 requests after a billion, each of which stops matching for a read. |
| Entries of 7 bytes whose slot implies the fingerprint's high bits | 11.5 | It rewrites the structure that keeps the duplicate check exact, and still misses. |
| Entries of 6 bytes like that, with the block's number | 10 | It also needs removals at each restore, and blocks of few orders would shorten the fingerprint. |
| No array of OrderIDs | 11 | A cancel of a finished order by its OrderID would scan the day's index pages. |

The floor for this design is 7.5: 20 bits against false hits, 26 for the record and 1.4 of overhead for each ClOrdID, and 26 bits for every second request's OrderID.

## Loading the index

| option | outcome |
| --- | --- |
| On the event loop | The first version. A restart after 50 million requests took 15.5 s with its replay; the load was not timed apart. |
| Workers append to one table with atomic counters | Not built. Each key would move a counter's cache line, and the table's region cannot grow under several writers. |
| Each worker decodes all pages, and keeps its shards' keys | Not built. It multiplies the decoding. |
| Eight partitions with a region each; the worker that has read 128 pages decodes them, and appends 1,024 keys at a time under a partition's monitor | Chosen. The sort then runs on the same workers. Matching on one thread was unchanged: 2.25 and 2.07 µs against 2.36 and 1.93, in simultaneous pairs on a busy machine. |

After 52 million requests with UUIDs, on an idle Zen 3 machine, the load took 2.0 s and 7.1 s of the workers' CPU time for 17 million orders. That is about 200 ns a key, in code that is not yet compiled,
and far above the 30 ns that its cache misses need. After 152 million on an overloaded machine it took 19 s of CPU time for 66 million orders. The load was not profiled.

## Charging the reads

| option | outcome |
| --- | --- |
| A token bucket in the state, which refuses beyond it | Not built. The refusal of a duplicate would hide its first order's status, and a false hit could refuse a cancel. |
| The leader tells the gateway of each read, and that slows the firm | Chosen. The gateway charges every message of such a firm, because it learns of a read only after it has passed on a window of requests. |

The first run of `old-clordid-flood` at the venue's size, at 4bd6b9ac, shows that this is not enough. The firm sent 1.6 million duplicates in 16 s. The gateway refused 1.55 million, the matchers
answered 22,389, and the leader counted 16,833 reads. The others' p99 rose from 9 to 1,267 ms, with nine leader changes. The cause is not traced. So the firm was not held to 500 messages a second;
the guesses are that messages which are shed escape the charge, that a new leader starts without it, and that the restore's code is not compiled by the warm-up.
