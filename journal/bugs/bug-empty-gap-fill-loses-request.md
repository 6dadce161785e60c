# An empty gap fill used up the number of the next request

Found by a model that tested stock FIX engines and TLS.

**How it showed.** QuickFIX/J with tag 789 ended a resend with 34=5 and 36=5, and sent a cancel as 34=5. It was logged out,
and the cancel was never answered.

**Cause.** `FixSession` advanced the inbound number before it rejected the gap fill.

**Fix.** That gap fill still gets its Reject, and takes no number.

**Test.** `FixSessionRecoveryTest.leavesTheNumberOfAnEmptyGapFillToTheNextMessage`.

**Cost.** An engine that does count it gets a ResendRequest.
