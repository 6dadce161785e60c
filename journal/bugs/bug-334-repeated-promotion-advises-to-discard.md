# Bug 334: the repeat of a promotion that already served advised to discard it

**Found by:** a model that tested the operator's tools.

**Symptom:** One spare gateway was down, so the promotion exited with 3, and brokers traded at the other. The old matcher ran for a moment. The repeated command
then advised to set the spare matchers' data aside. That lost an acknowledged order, and repeated a MsgSeqNum.

**Cause:** Since the fix of [bug 292](bug-292-promotion-cannot-be-repeated.md), the comparison with the learner also ran after the gateways had started, with the advice for an unused copy.

**Fix:** Beside a running spare gateway the command compares nothing. Without one it cannot tell whether brokers were served, so it still refuses, and advises only to continue.

**Rejected:** Never comparing once `last-reports.csv` exists. If no gateway had started and the old cluster has traded on, that would lose those trades unasked.

**Test:** `StandbyTest.promotesLearnerWithDamagedOldDayInsideItsDataDirectory`.

**Cost:** One more status query in a repeat.
