# A notice described another order than its outcome

**Found by** a model that read the project's history and documents. A model that checked a record of brokers' messages found
that the outcome could be wrong too.

**Symptom.** Cancel K of an unknown order was refused. In an outage, K was used again for a cancel of X, and a cancel with 41=K
followed. Its notice described X, and it cancelled X.

**Cause.** The gateway's cache lacked the ClOrdIDs without an order, and the rejected orders of earlier connections. So it took
a duplicate for a first use, and the matchers trusted the OrderID of its notice.

**Fix.** The cache keeps both kinds, and the matchers list them with the day's finished orders. A duplicate no longer makes such a
ClOrdID lead to an order, by a refused replace or by a notice.

**Still open.** A cut-off gateway misses a close, and its broker reuses a freed ClOrdID and cancels it. The notice describes the old
order, and the outcome the new one. No design avoids that: the gateway gets the same input whether or not an operator has closed
the day, the right order differs, and the notice is due within 2 s. The same holds for a refusal of an earlier connection that is committed
while the gateway is cut off.

Two cases have no such proof. The duplicate of a ClOrdID that is evicted or not loaded yet still counts as a first use in a notice.
And after a Logon with more than 8 MiB of undelivered reports, a notice can include a fill that is still to come. Withholding those notices
would make every cancel of such a session [late](bug-067-no-notice-for-unloaded-order.md).

**Tests.** `OutageOutcomePropertyTest`, which no longer leaves these duplicates out, and
`ReusedClOrdIdNoticeScenarioTest.cancelsNoOrderThroughTheDuplicateOfAClOrdIdThatIsNotLoadedYet`.
`describesTheOrderOfItsOutcomeAfterAMissedClose` is expected to fail.
So are `describesTheFirstUseOfAnEvictedClOrdIdAfterItsDuplicate`, and, for the fill after a Logon with 141=Y,
`LogonBacklogNoticeScenarioTest.includesNoUnreportedFillInTheNoticeIfTheBacklogExceeds8MiB`.

**Cost.** A ClOrdID without an order takes an order record until the close, on the matchers and the gateway. From cluster version 4.
