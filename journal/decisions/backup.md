# Backup and forced recovery

## Problem

A backup needed a stopped follower and could not be verified. After a restore, the first broker back traded against an
order that had been cancelled since, and IDs were issued twice.

## The backup

A backup is a new snapshot of a follower, read through the operator link under the same lease as a member's download, plus
the archive. A copy of the log as well would save the snapshot, but ties the backup to the log's files, and has nothing
that verifies it short of a replay. `restore` writes the snapshot and an empty log that counts as having lost entries, so
the only way to a leader is `force-recovery`. There is thus one path for both kinds of loss.

## Closing the venue

| option | verdict |
| --- | --- |
| `force-recovery` commits a command after the election | A gateway that runs gets its orders in first, and a killed command leaves the venue open. |
| The leader proposes it as its first task | Gateways resubmit to a candidate, so their requests precede it. A leader that fails loses the knowledge. |
| It is the term's first entry, if any member present says that it was forced | Built. Any later leader has that entry, or was elected by members that still say so. |

The entry also activates cluster version 3. Without that, a test in which two empty replacements elected a leader gave an
open venue whose IDs started at 1.

## IDs

| option | verdict |
| --- | --- |
| Add a constant | Two restores of one backup issue the same IDs. |
| Add the time since the last entry, times the highest rate | A restore of a newer backup can land in the range that the restore of an older one has used. |
| The microseconds since 2020 | Built. No counter sustains a million a second. |

The jump broke two tables that assumed small OrderIDs: a level's summary has 45 bits for one, and today's orders are an
array by OrderID. Both now subtract what was skipped. A pending notice's ExecID is made of its session's epoch, so epochs
jump to the seconds since 2020. A session that logs on more than once a second between two recoveries could repeat one.

## Measurement

One run of `holdfast bench backup` at the venue's size, at 64 MiB/s, on one 32-core machine whose five matchers and the backup
share one disk. The backup took 38 s. The p50 rose from 1.3 to 1.8 ms, and the p99 from 3.2 to 6.3 ms, which misses the target
of 1.5 times. The usual figures are those of the better of two windows of 7 s, while 38 s at peak also hold every matcher's
regular snapshots. The default is now 32 MiB/s, which has not been measured.

## The latest measurement

Two runs of `holdfast bench backup` at 371691f, with the halved rate: the p99 rose from 4.2 to 5.5 ms and from 3.3 to 4.3, and a backup took
68 s. The p99.9 rose from 11 to 17 and from 6.4 to 13.
