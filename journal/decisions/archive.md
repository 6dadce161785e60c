# The archive

## Problem

A day's reports were deleted four days after its close, so last week's trades could not be had. An archive must survive
the loss of a minority of the disks, must not slow the log's fsync, and must exist before anything is reclaimed.

## Where it lives

| option | verdict |
| --- | --- |
| An operator's job copies the day out | Nothing would be reclaimed, or something lost, whenever the job fails. Not built. |
| The files are part of the snapshot | Repair and download exist already. But a replaced matcher would download months before it votes. Not built. |
| One matcher writes the file, and the others copy it | The files would be equal byte for byte, but each day crosses the links four times, and the author must be elected. Not built. |
| Every matcher writes its own from its store | Built. Store positions are the same everywhere, so block n has the same content on every matcher. |

One writer then serves three cases. It takes each block from the first source that has it: the damaged file, the store, a
peer. That is the first write, the repair and the replaced disk. Blocks are found by a binary search over aligned headers, so
the file has no index whose damage would hide all of it, and two compressors may differ.

## What a block must hold

The store alone does not say to which session a BusinessMessageReject went, nor any MsgSeqNum. Both are in the state.

| option | verdict |
| --- | --- |
| Copy each session's index into the file | It walks 9 million entries on the engine loop, and differs between matchers that write at different times. Not built. |
| A record per report | It makes the order path dearer. Not built. |
| A record when a run of consecutive numbers ends, and for each open run at the seal | Built. It is 53 bytes per heartbeat that follows a report, and per pending notice or reject. |

The close's expiries follow it in the store, between the next day's orders. So a day ends at a later entry, the seal, and
the two files share that range, each with the other's records marked.

A day was first identified by its number and close time. After a restore, a scheduled close repeats both with other
content. The time of the seal cannot repeat.

## A report that every matcher has lost

With `stop_on_lost_report = false`, the first version waited for such a report for ever, and so reclaimed no later day. The
block now gets a mark in its place, and `export` fails after its last row.

## Explaining a request

| option | cost per request | verdict |
| --- | --- | --- |
| A record per request or per batch | About 40 bytes and a checksum; a batch has two or three requests at peak | Not built. |
| New fields in `Report` | 8 bytes in every report, and a second layout for the replay of version 2 | Not built. |
| One int64 in the request, copied to the answer's unused `lastPrice` | 8 bytes of log, one load and one store | Built. |

A request that the old leader committed carries no sign of the failover, although its answer waited. So each gateway also
submits one record per failover, with the range of arrival times that it delayed.

The fields were first appended to every FIX line. A test that parses those lines as a user's program would then failed, so
they need `--explain`.

## Measurements

One run each of `holdfast bench`, at the venue's size on one 32-core machine whose five matchers share one disk. Times in ms.

| scenario | p50 without | p50 with | p99 without | p99 with |
| --- | --- | --- | --- | --- |
| `archive`, at 250 blocks a second | 1.6 | 2.1 | 4.6 | 8.5 |
| `venue-drop-copy`, all brokers | 1.6 | 2.1 | 32 | 7.6 |
| `venue-drop-copy`, the brokers on its gateway | 1.6 | 2.5 | 32 | 9.0 |

The archive missed the target of 1.5 times the p99. Its 29 s also held ten snapshots and seven leader changes, so the run does
not tell the archive's own share. Five matchers read 160 MiB/s from a disk that is 85% busy at peak, so the rate is now a
quarter of that. The lower rate has not been measured.

The drop copy got 183,000 copies a second, in order and with a p99 delay of 8 ms. A stall spoiled that run's only window
without it, so the scenarios now take the better of two.

A day of 6.4 million reports, about 0.95 GB in the store, gave a file of 177 MB. From a directory on the busy machine,
`export orders` took 28 s, `export trades` 6 s, and `audit` of one session 6 s.
