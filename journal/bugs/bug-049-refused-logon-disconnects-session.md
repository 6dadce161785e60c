# A refused Logon at the backup disconnected the live session

Found by a model that tested the FIX session layer.

**How it showed.** A standby's Logon with a NextExpectedMsgSeqNum that was 5 too high got its Logout, and the live connection
lost its orders to cancel-on-disconnect.

**Cause.** Only the owner knows the exact numbers, and it closed the connection before anybody had compared them.

**Fix.** The request for a handover carries the Logon's numbers. If they contradict its own, the owner commits a watermark
and declines. The request is also withdrawn if its Logon is abandoned or its gateway is lost.

**Test.** `RefusedLogonScenarioTest.keepsTheLiveConnectionIfTheLogonContradictsItsNumbers` and
`keepsTheLiveConnectionIfALogonCommitsAfterItsTimeout`.

**Cost.** New fields and state from cluster version 4.
