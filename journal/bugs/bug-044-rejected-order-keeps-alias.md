# A held cancel followed a refusal whose ClOrdID a rejected order had reused

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** Replace K of order A got 380=4, and a new order K got 150=8. In a later outage, a cancel of K cancelled A.

**Cause.** The gateway's cache ignored the rejection, and the matchers preferred the notice's OrderID to a rejected order.

**Fix.** The cache keeps a rejected order for its day, and the matchers prefer it as they do any finished order. The same
mistake was in three more places, where a refusal's ClOrdID now stops leading to its order: its reuse by a mass cancel, by a
request for an unknown order, and by an order that a close then frees.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.leadsToNoOrderAfterARejectedOrderHasReusedARefusedClOrdId` and
`revivesNoRefusalWhenACloseFreesItsReusedClOrdId`. `OutageOutcomePropertyTest` compares random chains of six ClOrdIDs, across
outages, reconnects and closes, with a model. 10 of its 40 seeds failed before the fixes of this cause.

**Cost.** Rejected orders take room in the gateway's table, and reclaiming a ClOrdID takes one more lookup. The matchers'
part applies from cluster version 4.
