# A fill took the MsgSeqNum of a refused Logon's Logout

Found by a model that checked its record of requests against the promises.

**How it showed.** A gateway crashed in an outage, and a too-low Logon at the backup got a Logout with 34=5000003. The gateway returned, and
a fill got that number. The next Logon skipped a second lease.

**Cause.** The skip after the journal's replay left out the Logouts that had been numbered above the lease.

**Fix.** It passes them too, and clears their count.

**Test.** `SequenceRepairScenarioTest.numbersReportsAboveTheLogoutOfTheBackupAfterACrashInAnOutage`.

**Cost.** None.
