# Bug 308: `export` exited with 0 for a date whose later close a restore had lost

**Found by:** a model that tested the fix of bug 245.

**Symptom:** After a close, a backup, trades, a second close on that date and a restore, the export had 4 of 8 rows and exited with 0.

**Cause:** The mark of the loss is on the day that was open at the restore. `export` read the next day's marks only for a date without any file, and `audit` never did.

**Fix:** Each mark has the earliest date that a lost close can have had: that of the next scheduled close, or without a schedule that of the last kept entry.
Both commands also fail for a loss of the day after a date, if that earliest date is not later. They take the marks of that day, which may be open, from
whatever proves that the date has ended: the matchers or the learner, a later file, or `days.json`, which now lists the losses.

**Rejected:** Comparing the loss's start with the end of the date in the command. A directory has no time zone, and a date that a scheduled close has ended would fail for nothing.

**Test:** `BackupTest.restoresOnlineBackupForCancelsOnlyAndIssuesNoIdAgain`, `AuditCommandTest.namesLossOfTheNextDayOnlyIfItMayIncludeACloseOnTheDate`,
`DirectoryArchiveTest.takesLossOfTheOpenDayFromTheCatalogThatCoversTheDate` and `DataLossRecoveryTest.marksTheDateOfTheLastKeptEntryAsTheFirstThatMayLackAClose`.

`ReleasedDataTest` and `StandbyTest` exported such a date, and now expect the same rows and that error.

**What failed:** The first version asked a learner for its list of sessions, which only matchers served. A learner now does too, and is asked only from cluster version 6.

**Cost:** Four bytes in each mark, and one field in `days.json`. `export --date`, `audit --date`, `backup` and `archive move` read each matcher's list of sessions once.
Without a schedule, the restore of a backup from the date of its last close makes that date exit with 1, also if no further close was lost.
