# After a restore, a fill repeated without 97=Y

Found by a model that tested forced recovery.

**How it showed.** A fill was undelivered at the backup and delivered later. After the restore and a reset, it came again
with neither 97 nor 43.

**Cause.** The restored session was closed, so its delivery counted as certain.

**Fix.** From cluster version 4, `RecordDataLoss` marks every existing report as possibly sent. For the backup of an
earlier release, the activation of version 4 does that while trading is suspended.

**Test.** `DataLossRecoveryTest.marksUndeliveredReportsOfLoggedOutSessionAsPossibleRepeats`.

**Cost.** None.
