# Report store

## Problem

Every replica must serve any report of the day by session and index: 9 million of them, or 90 million at ten times the
size. It shares one disk queue with the log, whose fsync is on the order path.

## Layout

| option | verdict |
| --- | --- |
| One file per session | 4,000 to 20,000 open files and random small writes. Not built. |
| One stream, each record pointing to the session's previous one | No index memory, but finding a report is one dependent disk read per later report. Not built. |
| One stream, and 8 bytes per report in state memory | Built. Writes are sequential, a drop copy is one more index entry, and the snapshot carries the index. |

The index is a radix tree of 1 KiB nodes per session, 8.06 bytes per report. A doubling array would copy up to hundreds
of megabytes in one step for a very busy session, and could not free its front.

Positions are part of the replicated state, and the log can regenerate all that follows a snapshot. So the store needs
no fsync on the order path and no recovery scan: a replay overwrites it.

Writes bypass the page cache in pieces of 128 KiB, because buffered writes would reach the disk in bursts ahead of the
log's fsync. Reads use the page cache, and records less than 4 KiB apart share one call.

## Reading missed reports

A session's reports lie far apart, so each one that is not in memory costs a disk access. In a storm of 4,000 Logons with
122,000 missed reports, the leader made 33,000 reads, and most brokers gave up on their first Logon after 3 s. One run each,
with three matchers and four gateways on eight cores of a busy machine:

| version | reads a second | all logged on after |
| --- | --- | --- |
| One reading thread, 64 MiB in memory | 7,500 | 4.5 s |
| Four threads | 11,000 | 4 s |
| Four threads, 512 MiB in memory | none needed | under 2 s |

That virtual disk gains little from parallel reads. The larger tail covers 20 s at peak flow, or 40% of a day's reports, and
is allocated only as it fills. A cache of only the disconnected sessions' reports would need less memory, but a second
index and a check per report. It was not built.

## Reclaiming a day

Copying the undelivered reports forward would free every old segment. But it needs disk reads inside a deterministic
step, which would make the order path wait for the disk. Instead a pass, driven by `Tick` commands, trims each stream
and marks the segments that still hold an undelivered report. That alone let one such report keep 64 MiB.

So the snapshot after a pass also compacts the marked segments. Positions stay as they are, and each replica chooses its
own files, so no deterministic step reads the disk. The snapshot's list of files is the commit point.

| option | verdict |
| --- | --- |
| Punching holes | Keeps 4 KiB per report, and a snapshot transfer fills the holes again. Not built. |
| A replicated bitmap of retained records | 128 KiB of state memory per segment, for as long as a dead session lasts. Not built. |
| Scan the streams in steps, rewrite on a worker, index on disk | Built. It needs 8 bytes of heap per retained report while it runs. |

A drop copy could have received copies only from its first Logon on. But a firm that connects its drop copy a minute
after its first order expects that order. It keeps the usual retained days instead.

## Retention by time

Keeping "the day that just closed" let two closes in a row, or a weekend's scheduled closes, remove fills that a broker had
not reconciled. Counting more closes fails the same way, so each close now records its log time and store position, and
reclaims the days that ended at least the retention time ago. Reclaiming only at a close keeps it out of trading hours,
at the price of up to one more day.

The index stays in memory: at 8.06 bytes and 9 million reports a day, six days are 435 MB where two were 145 MB (computed).
Moving closed days' index to disk would save that, but puts a second kind of file under repair and a disk read before each
old resend. It was not built.

[report-repair.md](report-repair.md) covers damaged records.

## Measurements

Same setup as in snapshots.md.

| | result |
| --- | --- |
| Disk per report, 16-character ClOrdIDs | 136 bytes |
| Unpaced, 530,000 orders/s and 100 MB/s | Applying never waited for the disk |
| Heap allocation per order | 0.13 bytes, which is the buffer views of the writes |
| Closing a day with 4.1 million resting orders | 30,950 ticks of 0.2 to 0.26 ms; the longest step 3.0 to 3.6 ms |

In a profile of those runs, cache misses on the per-session rows (numbering, stream header, firm) were about a sixth of
the samples, and the matching tables over half. 90 million reports were not run.

Calling the matching engine's prefetch for groups of 32 requests gave no gain on this workload, which has one symbol
and no cancels. Alternating runs, in ns per order: 1,688, 2,002 and 1,528 without it; 1,971, 1,978 and 1,649 with it.
The machine was busy, and the spread is larger than the difference. It stays because it saves about a quarter in the
matching engine's own benchmark; [matching-engine.md](matching-engine.md) has its later timing with cancels and many symbols.
