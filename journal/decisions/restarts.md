# Cheaper snapshots, and where a restart spends its time

## Problem

Snapshots were the largest cause of the steady tail on one machine, and every restart target was missed. Nobody had profiled
a restart. All figures are of five matchers and 12 gateways on one 32-vCPU virtual machine with one disk, at 150,000 requests/s.
Each is from **one run**, so a difference of a fifth means nothing.

## What a snapshot costs the log

The disk's counters beside the brokers' latency separate a snapshot's phases. Cells are the median of the p99s of each 10 ms.

| phase | disk traffic, MB/s | ms | change |
| --- | --- | --- | --- |
| None | | 1.8 | |
| Writing | 180 | 2.0 to 2.3 | None |
| Freeing the previous image | 210 of discards, and 100 journal commits a second | 2.6 to 2.8 | The next image overwrites that file (`SpareImage`). The discards are gone. |
| The read-back | Over 1,000 | 3.5 to 5 | It is paced at 360 MiB/s. A snapshot takes a quarter to a half longer. |

So the bytes written were the smallest part. The read-back stays, because old data may go only once its replacement is verified.
The copy-on-write pool is now trimmed two minutes after a snapshot, so the next one takes no page faults for it.

## Fewer bytes

### Reusing unchanged pages

[`experiments/snapshot-layers.patch`](../experiments/snapshot-layers.patch) applies to f5bbc9c6. It writes the ClOrdID texts, the report
index, the sequence runs and the OrderID index as *layers*: files of the pages that changed since the previous snapshot. SHA-256
digests find those pages, since a write barrier would slow the match thread. Its `SnapshotBenchmark 4 3200000` takes a snapshot
after each 21 s of peak flow:

| million requests | whole image, MB written | layers, MB written | whole image, CPU s | layers, CPU s |
| --- | --- | --- | --- | --- |
| 5.2 | 272 | 272 | 2.7 | 3.0 |
| 8.4 | 417 | 331 | 3.7 | 3.4 |
| 11.6 | 564 | 425 | 4.3 | 4.0 |
| 14.8 | 709 | 517 | 5.4 | 4.4 |
| The load | | | 2.2 | 2.2 |

The orders and the ClOrdID buckets change all over, and the state grows by a third between two snapshots. So layers save a quarter
of the bytes, in the phases that are paced, and nothing of a load or a download. They add 250 lines, a digest of each page on the
event loop, and files that are damaged independently. **The whole image stays.** Layers should pay better with six retained days of report
index, which was not measured. The patch passes the snapshot tests' seeds; four tests that assume one image file fail, and it has not
been through the cluster simulation.

### Transposing records

Compressed size at Zstandard level -1, before and after the bytes of each 120 KiB are grouped by their offset in the record:

| region | record, bytes | plain | transposed | with differences between records |
| --- | --- | --- | --- | --- |
| Orders | 64 | 0.39 | 0.32 | 0.38 |
| ClOrdID buckets | 64 | 0.61 | 0.52 | 0.58 |
| Report index | 8 | 0.37 | 0.29 | 0.26 |
| ClOrdID texts, if all have one length | 24 | 0.31 | 0.22 | |

A fifth was not worth a format that knows the records. Rebuilding the buckets at a load would save a third, and was not built: only the
buckets tell whether a text is hidden or reusable.

## One matcher's restart

| finding | change | before | after |
| --- | --- | --- | --- |
| The host faults fresh memory in at 250 to 600 MB/s per thread. The image's first groups hold scattered copy-on-write pages, so one thread took all faults: 1.7 s of a load of 2.7. | Six threads load every group. They then waited for the same pages. | 1.7 s | 2.1 s |
| | They load from the end, and the empty state during a load takes no huge pages. | 2.1 s | 1.1 s |
| A cold follower's round trips held the catch-up window at 8 KiB. | It shrinks only if commits are late too. | 100 MB in 2.3 s | 0.7 s |
| `EngineWarmUp` preceded the log's scan. | They overlap. | 0.3 s | 0 |
| Polling the shared loops took 19% of the replay's thread. | A replay's step is 1 ms instead of 0.2. | | Not timed alone |
| The thread that touches pages was 90% busy in a replay, two thirds of it for the reports in memory. | Under a backlog they take 128 MiB. | | Not timed alone |
| Another member's snapshot held a download at 430 MB/s. | It is due only at twice the threshold meanwhile. | | Not timed alone |

What remains, for a snapshot that was 19 s old:

| stage | s | bound |
| --- | --- | --- |
| The JVM, the configuration and the classes | 1.0 | One thread |
| Scanning 480 MB of log | 0.7 | One read at a time |
| The log's catch-up, beside the load | 0.6 | |
| The load | 1.1 | Page faults and decompression |
| Replaying 4.9 million requests | 7.3 | The match thread |

**The replay is bound by the engine, not by the disk or the rings.** In a wall-clock profile the thread never waited for entries, and 77%
of it was in the engine. With compiled code, as after a download, it replays 1.0 million requests/s. After a kill it averages 0.67: the first seconds
run in the interpreter and the first tier, while the compiler also serves the warm-up and shares the background cores. The earlier 0.43 did not recur.

Deferring that matcher's warm-up should gain up to 2 s. It was not tried, because the matcher could then be elected with cold failover code.

The p99 during a catch-up is the disk's: a download reads and writes 500 MB/s each on a device that the logs already keep 85% busy.
Meeting 1.5 times the steady p99 would take about a quarter of that rate, and 30 s.

## The whole cluster

| build | until every session is synchronized, s | profile |
| --- | --- | --- |
| With every node's warm-up | 19.2 | The gateways' warm-ups and compilers took 17 cores for 9 s, while brokers were sending Logons. A load took 3 to 5 s. |
| A Logon cancels a gateway's warm-up, and matchers defer theirs | 12.4 | A leader served after 5.8 s, and all Logons were committed within the next second. Then the compilers of 17 nodes shared the background cores, with 40 threads waiting. 1,536 brokers gave up on their Logon reply after 3 s and logged on again. |
| No core sets meanwhile (`ClusterRestart`) | 14.0 | No gain for the brokers: a leader served after 6.3 s, and 2,410 logged on again. But all matchers had recovered after 12 s instead of 21, with no leader change before that instead of ten, so it stays. |

The Logon replies wait, probably for 2 million open orders to reach cold gateways. That was not profiled.

## The disk budget

The first `long-day` refused 159 orders on disks of 16.9 GB. Its files peaked at 10.5 GB, but the estimate reached 15.0: it assumed that
the state's growth since the last image does not compress, and counts an image 3.25 times. It now uses the last image's ratio, and at least 0.4.
Between two snapshots the state grows by about the log's length, which is at most a quarter of the budget. So random ClOrdIDs, at a ratio
of about 0.65, make the next image larger than its estimate by at most 6% of the budget. The restrictions leave 10%.

That should put the long day at about 85% of 16 GB, below the first refusal at about 88%. **It is not verified:** the second run shared its disk with the
files of an aborted one and ran out of space, on a machine with 19 to 36% of steal time. `restarts` timed out there, so it too has no run after
the changes to the window and the load's order.

## Whole runs of `restarts --faults 1`

| build | majority, s | can lead, s | empty, s | worst p99 in ms: killed, empty, snapshots |
| --- | --- | --- | --- | --- |
| Before all of this, with a fixed catch-up window | 2.8 | 8.4 | 14.8 | 24, 32, 9 |
| The paced read-back, the spare file, the first parallel load and the closed window, on another machine with 1.6% of steal time | 6.0 | 9.1 | 18.1 | 35, 43, 46 |
| The restart of the stages above, from its I/O counters and log | About 2.3 | 10.1 | | |

The time to lead follows the snapshot's age, which was about 11 s in the first row and 19 s in the last. So these runs do not show a gain end to end.
The second had 59 elections, which may account for its worst seconds.

On separate machines, a matcher that was killed every 19 s took no snapshot, because it was always recovering. From its third restart on it did not recover before the next kill.

## A restart with the order history

Three alternating runs each at 150,000 requests/s, with under 0.6% of steal time. The lag is in thousands of entries, in the run with the median time.

| seconds after the start | 3 | 6 | 9 | 12 | 15 | 18 | can lead after, s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.3.0 | 38 | 26 | 0.4 | | | | 8.3, 9.3, 12 |
| 753ebce5 | 48 | 44 | 30 | 17 | 19 | 15 | 19, 20, 25 |

The load takes under 1 s in both. The replay is slower, and its first 6 s gain almost nothing, while the warm-up runs. It therefore passes the 8 s after which
a recovering matcher takes a snapshot, and the lag stands still for the 6 s of that. Skipping that snapshot while the lag falls should gain those 6 s, and was not tried.

### No snapshot in a replay that is half done

The snapshot now comes after 9 s, and only if more of the log remains than has been replayed. A replay that has no snapshot therefore ends within 18 s if the log does not grow.
With released core sets, the return took 23 s with the snapshot, at 3% of steal time, and 10, 11 and 21 s without. Those kills came 7 s into the timed load.

A kill at 23 s, with the [final core sets](thread-placement.md#three-background-cores-are-too-few), took 23 and 32 s against 0.3.0's 15. Whether those replays took a snapshot was not recorded.
