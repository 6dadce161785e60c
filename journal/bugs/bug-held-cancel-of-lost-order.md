# After a forced recovery, a held cancel cancelled an earlier order with the same ClOrdID

**Found by** a model that read the code for held cancels, and shown in simulation.

**Symptom.** The lost entries had ended order X, closed the day and accepted a new X. The surviving copy of the new order's cancel
cancelled the old order, which the recovery had opened again.

**Cause.** If the order of the notice did not exist, the matchers assumed that a close had freed it, and followed the ClOrdID.

**Fix.** Each forced recovery records the range of OrderIDs that its lost entries may have issued. A held request whose notice has such an
OrderID gets an OrderCancelReject. Comparing the OrderID with the last close came first, and failed for a copy that arrived after the next one.

**Tests.** In `ReusedClOrdIdNoticeScenarioTest`: `cancelsNoEarlierOrderWithTheClOrdIdOfOneThatARecoveryHasLost` and
`cancelsNoEarlierOrderIfTheCopyForALostOrderArrivesAfterTheNextClose`.

**Cost.** A state region, from cluster version 4. A recovery under an earlier version did not record where its range starts, so every
OrderID from before it that has no order counts as lost.
