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

**A ClOrdID that the cache lacks.** The duplicate of an evicted or unloaded ClOrdID also passed for a first use. Withholding every notice that
follows a pending or refused request would make a busy gateway late for brokers that reuse nothing. So:

| the first use is | the gateway |
| --- | --- |
| evicted | Has its key in a Bloom filter of the day. A request with such a ClOrdID leads nowhere in the cache, and a cancel that names it [asks a matcher](bug-067-no-notice-for-unloaded-order.md). |
| beyond what the table can load | Continues the load into the filter alone. |
| not loaded yet | Withholds the notices that follow a pending or refused request until the load ends, and [longer](bug-duplicate-withholds-later-notices.md) if the load shows a duplicate. |

**An unreported fill.** After a Logon with more than 8 MiB of undelivered reports, the loaded orders are ahead of the reports sent, and a
notice included a fill that was still to come. Until those reports are sent, only an order without a fill or a second ClOrdID gets a notice.

**Tests.** `OutageOutcomePropertyTest`, which no longer leaves these duplicates out, and
`ReusedClOrdIdNoticeScenarioTest.cancelsNoOrderThroughTheDuplicateOfAClOrdIdThatIsNotLoadedYet`.
`describesTheOrderOfItsOutcomeAfterAMissedClose` is expected to fail.
The three `describesNoOrderThroughTheDuplicateOf…` tests, `OrderTrackerTest` and `LogonBacklogNoticeScenarioTest` hold the last two fixes.
Each notice that they withhold is required by an expected failure: in that last class, in `cancelsNoOrderThroughTheDuplicateOfAClOrdIdThatIsNotLoadedYet`
and in `respondsToTheCancelOfARefusedReplaceDuringTheLoad`. In the last two, the gateway is cut off and has not loaded the ClOrdID's
first use, if there is one. So it cannot tell them apart, and their true notices differ. Only a Logon reply that waits for the whole day's orders
would avoid that, and it would [lock out](bug-067-no-notice-for-unloaded-order.md) a large session.

**Cost.** A ClOrdID without an order takes an order record until the close, on the matchers and the gateway. From cluster version 4.
The filter takes up to 5% of the heap, once the day's orders exceed the table. A withheld notice, or a false positive of the filter, is a late response.

**Later.** [Bug 117](bug-117-clordid-reused-after-business-reject.md) replaces these rules for a reused ClOrdID.
