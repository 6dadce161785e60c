# A restarted gateway's Logon reply was numbered below its backup's Logout

Found by the model that fixed the refused Logons, by reading.

**How it showed.** While the primary was down, a too-low Logon at the backup got a Logout above the lease. The restarted primary
then continued the old numbers.

**Cause.** Only a takeover counted such Logouts.

**Fix.** Any reply that follows such a Logout skips past it. A first fix did that only after a restart, and a model that tested
it showed the same after a pause.

**Test.** `SequenceRepairScenarioTest.numbersTheReplyOfAReturningGatewayAboveTheLogoutOfItsBackup`.

**Cost.** One skipped lease in that case.
