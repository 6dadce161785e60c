# Refused Logons shared a MsgSeqNum around a close

A lead of a model that tested the system, reproduced on real processes by the model that fixed it.

**How it showed.** A session with a scheduled reset had lost its gateway. Two invalid Logons at the backup got Logouts 5000003 and 5000004. After the close, each further
Logon with the old numbers got 5000003 again. No report was affected.

**Cause.** One counter served the Logouts above the lease and those ahead of a reset. From the close on, it counted only the second kind.

**Fix.** While the reset is due, a Logout above the lease also passes all Logouts since the last reply.

**Test.** `SequenceRepairScenarioTest.numbersEachLogoutOnceAroundACloseWhileTheSessionsGatewayIsDown`.

**Cost.** One more column from cluster version 4.
