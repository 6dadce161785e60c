# A download kept reports of a history that a forced recovery had given up

Found by a model that tested consensus and storage.

**How it showed.** After a forced recovery and a later snapshot download, a resend gave another firm's lost order.

**Cause.** A log that is cut back leaves later segments behind. A record's checksum covers its position, not its history, and
downloads and repairs took any valid record.

**Fix.** A download compares the last block of each segment that it would skip with the source's. Segments are written in
order, so an equal end means the same history. A downloaded segment is not patched from a local one that contradicts any of
its records. After a forced recovery, a repair asks peers only for records within their own state. Deleting the later
segments at the command was the alternative. It was not built, because on a matcher that has lost its log they may be last
copies, and a matcher that starts late never gets the command.

**Test.** `CatchUpTest.replacesHeldFileOfAnotherHistory`,
`ReportRepairTest.fillsNoDamagedRecordOfADownloadFromAnotherHistory` and `servesNoRecordBeyondOwnStateAfterForcedRecovery`.

**Cost.** A download fetches 4 KiB of each skipped segment. `FetchRecords` has a new field, which earlier releases skip.
