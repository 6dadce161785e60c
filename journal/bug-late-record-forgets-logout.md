# A paused gateway's late record lowers the reply below a Logout

Found by a model that tested stock FIX engines, by reading the code. It is open.

**How it showed.** A gateway was paused with an unread TestRequest. A too-low Logon at the backup got a Logout above the lease. The gateway
resumed, and the next Logon reply was numbered below that Logout. An engine that counts every Logout, such as QuickFIX C++, could then skip
one report. That consequence was not tested.

**Cause.** A record that raises the inbound number clears the count of such Logouts, as proof that the broker has stayed on its connection.
A paused gateway's record can describe a message from before the refusal.

**Fix.** None was built, for lack of time. Keeping the count would bring back the
[skipped lease after a standby's refused Logon](bug-refused-logon-skips-lease-later.md). A record would have to show that the broker sent its
message after the refusal.

**Test.** `SequenceRepairScenarioTest.numbersTheReplyAboveTheLogoutOfTheBackupAfterALateRecordOfAPausedGateway` is expected to fail.
