# Bug 308: `export` exits with 0 for a date whose later close a restore has lost

**Found by:** a model that tested the fix of bug 245. **Open.**

**Symptom:** After a close, a backup, trades, a second close on that date and a restore, the export had 4 of 8 rows and exited with 0.

**Cause:** The mark of the loss is on the day that was open at the restore. `export` reads the next day's marks only for a date without any file, and `audit` never does.

**Left to try:** Also fail if a loss of the following day, open or closed, starts before the date ends, unless a scheduled close has ended the date.

**Test:** The expected failure in `BackupTest.restoresOnlineBackupForCancelsOnlyAndIssuesNoIdAgain`.
