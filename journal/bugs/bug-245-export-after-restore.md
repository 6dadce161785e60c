# Bug 245: `export` exits with 0 for the date of a data loss

Found by a model that tested the operator's tools. **Open.**

**Symptom:** After a restore, `export trades --date` had no row for a confirmed trade, and exited with 0. `audit` did the same for sessions that had logged on after the backup.

**Cause:** `DataLossRecovery.recordLoss` puts no record into the report store, so no day's file shows the loss.

**Proposed fix:** Store a record with the last surviving time and the recovery time, and exit with 1 for each date that overlaps it. Every export of that date would then fail for ever, so a procedure that needs exit code 0, such as the check before an `archive move`, needs a way to accept the loss.

**Test:** The expected failure in `BackupTest.restoresOnlineBackupForCancelsOnlyAndIssuesNoIdAgain`.
