# Bug 245: `export` exits with 0 for the date of a data loss

Found by a model that tested the operator's tools.

**Symptom:** After a restore, `export trades --date` had no row for a confirmed trade, and exited with 0. `audit` did the same for sessions that had logged on after the backup.

**Cause:** No day's file showed the loss.

**Fix:** From cluster version 6, `LossMarker` adds an `ArchivedDataLoss` to the list of sessions, for the open day and for each day that a missed close starts. That list begins every
archive file and is read by the commands for the open day, so no new request is needed, and a moved file proves itself. The commands print everything, name the interval, and exit with 1.
A date without a close counts as a part of the next day.

**Rejected:** A record in the report store. The retained `audit` reads only one session's records, and a date whose closes are all lost has no file.

**Test:** `DataLossRecoveryTest.marksEachDayThatOverlapsTheLoss`, `marksTheLossOfAnEarlierClusterVersionAtTheActivation`, and `BackupTest.restoresOnlineBackupForCancelsOnlyAndIssuesNoIdAgain`.

**Cost:** The export of that date exits with 1 for ever, also if nothing had traded in the interval: the cluster cannot know that. `archive move` and `backup` are not affected.
