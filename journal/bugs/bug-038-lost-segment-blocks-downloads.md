# A lost segment blocked every snapshot download

Found by a model that tested consensus and storage.

**How it showed.** With `stop_on_lost_report = false` and one segment deleted on every matcher, an empty matcher cancelled
329 downloads in 45 s.

**Cause.** A repair wrote a slice only with all its records. So the file stayed missing, while every snapshot listed it.

**Fix.** Once a majority has answered without the record, the file is extended to its length, which changes no stored byte.
Waiting for the verdict of all members would not do: an empty one gives none before it has downloaded. After that verdict,
the repair skips the lost record and fetches the rest of the slice. It rewrites a compacted file without the record, since a
download refuses a damaged one.

**Test.** `RecordExchangeTest.downloadsSnapshotWhoseSegmentIsLostOnEveryMatcher` and
`ReportRepairTest.installsCompactedFileOnceItsDamagedRecordIsKnownAsLost`.

**Cost.** With that setting, the damaged bytes of a lost record in a compacted file are dropped.
