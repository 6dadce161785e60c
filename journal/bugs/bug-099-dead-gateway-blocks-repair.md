# A dead gateway blocked the repair of a session's numbers

Found by a model that tested the FIX session layer.

**How it showed.** With the primary killed, a too-low Logon at the backup was closed silently, and `set-sequence` exited with
4.

**Cause.** The session stayed open until its gateway registered again, so the Logon counted as stale and the command as a
conflict.

**Fix.** Such a Logon gets its Logout. The matchers remember a lost gateway until it commits again, and `set-sequence` then
fences the session's epoch.

**Test.** `SequenceRepairScenarioTest.answersATooLowLogonWhileTheSessionsGatewayIsDown` and
`setsTheNumbersOfASessionWhoseGatewayIsLostAndFencesThatGateway`.

**Cost.** New state from cluster version 4.
