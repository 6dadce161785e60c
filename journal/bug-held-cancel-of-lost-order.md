# After a forced recovery, a held cancel cancelled an earlier order with the same ClOrdID

**Found by** a model that read the code for held cancels, and shown in simulation.

**Symptom.** The lost entries had ended order X, closed the day and accepted a new X. The surviving copy of the new order's cancel
cancelled the old order, which the recovery had opened again.

**Cause.** If the order of the notice did not exist, the matchers assumed that a close had freed it, and followed the ClOrdID.

**Fix.** They assume that only for an OrderID from before their last close. Otherwise the cancel gets an OrderCancelReject. A copy
that arrives only after a further close still follows the ClOrdID.

**Test.** `ReusedClOrdIdNoticeScenarioTest.cancelsNoEarlierOrderWithTheClOrdIdOfOneThatARecoveryHasLost`.
`cancelsNoEarlierOrderIfTheCopyForALostOrderArrivesAfterTheNextClose` is expected to fail: that copy cancels the old order.

**Cost.** From cluster version 4.
