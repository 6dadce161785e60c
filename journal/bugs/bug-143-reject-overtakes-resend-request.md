# Bug 143: A Reject overtook a delayed ResendRequest

**Found by** a model that reviewed the journal, and reproduced with QuickFIX C++.

**Symptom.** A malformed order preceded the ResendRequest by 400 ms. The engine counted the Reject, and skipped a fill.

**Cause.** 250 ms without a ResendRequest counted as proof of no gap.

**Fix.** If a message from before the Logon is unconfirmed, a TestRequest asks. Without an answer in 1 s, a BusinessMessageReject replaces the Reject.

**Test.** `ConfirmationScenarioTest.keepsARejectBehindAResendRequestThatTheNetworkDelays` and `replacesARejectIfTheBrokerDoesNotShowWhetherItHasAGap`.

**Cost.** One round trip for the first Reject after such a reconnection.
