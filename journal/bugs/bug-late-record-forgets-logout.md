# A paused gateway's late record lowered the reply below a Logout

Found by a model that tested stock FIX engines, by reading the code.

**How it showed.** A gateway was paused with an unread TestRequest. A too-low Logon at the backup got a Logout above the lease. The gateway
resumed, and the next Logon reply was numbered below that Logout.

**Cause.** A record that raised the inbound number cleared the count of such Logouts, as proof that the broker had stayed on its connection.
A paused gateway's record can describe a message from before the refusal.

**Fix.** An `InboundTime` in the record stream carries the SendingTime of the broker's last message, and only one after the refused Logon's is that proof.
As a field of every `SequenceRecord`, it made an outage's backlog too slow for `OverdueCancelScenarioTest`. Keeping the
count in every case would bring back the [skipped lease after a standby's refused Logon](bug-refused-logon-skips-lease-later.md).
A higher reply alone does not save the report that QuickFIX C++ skips; [that has its own fix](bug-counted-logout-skips-report.md).

**Test.** `SequenceRepairScenarioTest.numbersTheReplyAboveTheLogoutOfTheBackupAfterALateRecordOfAPausedGateway`, and
`CountedLogoutScenarioTest.repeatsNoFillIfTheBrokerSendsOnItsConnectionAfterTheRefusal`.

**Cost.** Up to two messages of 24 bytes per second and session in the log, and a second parse of each SendingTime, which was not timed.
