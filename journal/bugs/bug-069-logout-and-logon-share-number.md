# A Logout and the next Logon reply shared a MsgSeqNum

Found by a model that tested the FIX session layer.

**How it showed.** After `set-sequence --outbound 50`, a refused Logon's Logout and the next reply both had 34=50.

**Cause.** The Logout took its number only if the session would continue exactly. The same held while a reset was due, and
before a skipped lease.

**Fix.** It takes the preset number directly. In the other two cases a counter is added to the reply's number, since skipping
the lease for each refusal would exhaust the numbers.

**Test.** The two `numbersTheReplyAboveTheLogout` cases of `SequenceRepairScenarioTest`, and
`answersATooLowLogonWhileTheSessionsGatewayIsDown`.

**Cost.** New state from cluster version 4.
