# Bug 242: an `archive move` truncated the days of a running backup

Found by a model that tested the operator's tools.

**Symptom:** `backup` and `verify-backup` exited with 0 and warnings, and the restored day could not be exported.

**Cause:** A block that no matcher has counted as lost, by a listing from before the move.

**Fix:** Before it gives a block up, `ClusterArchive` asks the matchers whether the day is removed, and then fails.

**Test:** `DamagedRecordsTest.doesNotTakeADayThatIsMovedDuringItsCopyForLost`.
