# A resent replace that found no order stays unknown after its gateway's records arrive

**Found by** a model that tested resent replaces on real processes. 0fc5799f has it too.

**Symptom.** An isolated gateway refuses two replaces with 380=4 and is killed. At the backup, the broker resends one and gap-fills the other.
The gateway returns, and in a later outage the broker cancels K.

- L of A is gap-filled, and K of L is resent: the cancel gets "Unknown order", and A stays open.
- K of an unknown order is resent, and K of A is gap-filled: the notice has 37=NONE and 151=0, but the cancel ends A.

**Cause.** Inferred from the messages, not traced: the resend is refused with no order while the records are unreachable. In the first case it
uses K up, so the late record does not attach K. In the second the late record attaches K to A, but no report updates the backup's cache.

**Fix.** None. It is a known issue.

**Test.** `resolvesAResentReplaceOnceItsPredecessorsRefusalIsReachableAgain` and
`describesTheCanceledOrderInTheNoticeIfTheResentFirstUseNamedNoOrder` of `ResentReuseScenarioTest` are expected failures.

**Later.** [Bug 117](bug-117-clordid-reused-after-business-reject.md) replaces these rules for a reused ClOrdID.
