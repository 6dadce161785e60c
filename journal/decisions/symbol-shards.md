# Symbol shards in the match stage

## Problem

The [pipeline](engine-pipeline.md) leaves 0.8 µs a request on the match thread, and the target needs 0.5. About 40% of that
thread's profile is books, fills and report encoding, which concern one symbol each.

## Design

```
match thread: admit, store ClOrdIDs, accept ─▶ shards: books, fills, reports ─▶ match thread: IDs, session lists, store
```

The match thread first accepts all requests of a step, while the shards match batches of 64 behind it. It then merges their
output in the log's order. No result changes, so shards need no cluster version.

| question | choice | rejected |
| --- | --- | --- |
| What does a shard run? | The ordinary `RequestHandler` and `OrderMatcher` on the shared memory. `ShardRecorder` replaces the tables that span symbols with ones that record each change. | A second matcher for common requests: every rule would exist twice. |
| IDs | OrderIDs at acceptance. ExecIDs and trade IDs are written into the reports at the merge. | ID ranges per shard, which change stored results. |
| The open-order limit | A request is a barrier if the session's count plus all pending requests reaches it. | |
| Price levels and trie nodes | The shared pools, under a lock. Their handles then depend on timing, but no report depends on a handle. | Pools per shard, which tie the snapshot format to the shard count. |
| Who runs a shard? | Whoever holds its lock, like any stage. | |

A *barrier* waits for the merge and runs on the match thread:

| barrier | why |
| --- | --- |
| Anything but a new order, cancel or replace; a duplicate, resend or invalid new order | Rare, or it reads the report streams, as a sequence record does. |
| A symbol with a price band | Whether the order gets an OrderID depends on the last trade. |
| A firm with a notional limit; self-trade prevention that cancels resting orders | The limit and the work credit span symbols. |
| A replace that changes the account or has attributes | Their pools are shared. |
| 1,024 lots or more; a book with a depth index | A shard cannot yield inside a request, and the index is shared. |

Shards are also unused for entries under 16 KiB, and during a snapshot, a sweep or a storage restriction.

`PipelineTest` compares the reports with the unsharded engine's for 1 to 4 shards, on the simulator and on real threads, across a
snapshot. Three of its simulated cases failed for six of seven planted bugs, but not for a missing barrier at a firm's limit.
The cluster simulation does not run shards.

## Results

`bin/bench-engine` with 3 million requests in entries of 512, on an otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual machine.
The mix has no bands, limits or sequence records, so it is the best case for shards.

| engine | threads | million requests/s | CPU per request, µs |
| --- | --- | --- | --- |
| Match thread and helper (the default) | 2 | 1.06, 1.24, 1.28 | 1.7 |
| With two shards | 4 | 1.38, 1.12, 1.12 | 3.7 |
| With four shards | 6 | 1.23, 1.42, 1.14 | 5.0 |

The ranges overlap, at two to three times the CPU. So shards are off, and `PipelineConfig.withShardCount` turns them on.

## Why they gain nothing

The match thread's profile with two shards, on a loaded machine, before the three changes below:

| part | share, % |
| --- | --- |
| Admitting and accepting, with its prefetch | 31 |
| Waiting for the decode stage, or running it | 7 |
| Waiting for a shard, or running it | 23 |
| Loading the output and the records that it changes | 12 |
| Session lists and report store | 20 |

An order's cache line now moves from the match thread to a shard and back, because it holds both the level's and the session's
links. Each report moves once more. The match thread so keeps about as many cache misses as it had.

Three changes followed, which were not timed apart: the store's tail is prefetched at the merge, the ring of decoded groups is
doubled, and the shards read a copy of the session policies. Before them, two and three shards were 10 and 6% slower than none.

Not tried: session lists outside the order's record, and a merge on a thread of its own. The first changes the stored format, and
the second takes delivery off the engine's loop.
