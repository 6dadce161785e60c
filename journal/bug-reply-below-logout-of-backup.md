# A restarted gateway's Logon reply was numbered below its backup's Logout

Found by the model that fixed the refused Logons, by reading.

**How it showed.** While the primary was down, a too-low Logon at the backup got a Logout above the lease. The restarted primary
then continued the old numbers.

**Cause.** Only a takeover counted such Logouts.

**Fix.** The end of the journal's replay numbers the reports, and then skips past them.

**Test.** `SequenceRepairScenarioTest.numbersTheReplyOfARestartedGatewayAboveTheLogoutOfItsBackup`.

**Cost.** One skipped lease in that case.
