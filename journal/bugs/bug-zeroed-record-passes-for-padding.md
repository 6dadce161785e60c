# A zeroed last report of a segment passed for padding

Found by a model that tested backups, by reading.

**How it showed.** The last record of a full report segment was zeroed on one matcher. `backup` of that matcher exited with 0,
and the copy lacked the record. The scrub did not notice it either.

**Cause.** A segment ended when the next record did not fit. So its last records lay within the longest possible padding, and
nothing in the file told their zeros from it.

**Fix.** From cluster version 4, a segment ends as soon as the longest record does not fit. Zeros in place of the last record are then
longer than any padding. The state records the first such segment, for the archive's reader. On a cluster, the backup then had the record.
Comparing the zeros with the next segment's first record was considered: it misses a short record before a long one.

**Test.** `ReportRepairTest.findsAndRepairsZeroedLastRecordOfEachFullSegment`.

**Cost.** Up to 1,575 bytes of each 64 MiB.

**Earlier segments.** Their files cannot decide, so the scrub asks the state whether a retained report, notice or reject lies in the zeros.
`backup` asks the matcher, which runs that scan in one step for each such segment. A record that only the archive needs is not found
this way. The tests are `findsZeroedLastRecordOfSegmentOfVersion3` and `failsBackupVerificationAtZeroedLastRecordOfSegmentOfVersion3`.
