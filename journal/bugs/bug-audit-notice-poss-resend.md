# The live `audit` lost a repeated notice's 97=Y after a second reset

**Found by:** A model that fixed the audit trail, by reading the code.

**Symptom:** A pending notice that two resets had repeated had PossResend only on its last line.

**Cause:** `SequenceRuns` derived the flag from the range of runs that the last reset had numbered.

**Fix:** The run holds the flag, as a run of reports does.

**Test:** `ArchivedNumbersTest.keepsPossResendOfNoticeInLiveTrailAfterSecondReset`. It was not reproduced on a running cluster.

**Cost:** None.
