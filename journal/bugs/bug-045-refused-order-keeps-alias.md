# The cancel of a refused new order cancelled another order

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** In one outage, replace K of order A and then a new order K got 380=4. A cancel of K cancelled A.

**Cause.** Nothing recorded a refused new order, so K still led to A.

**Fix.** A refused new order is held like a refused replace if its ClOrdID is known, or if the gateway may lack an open
order. The ClOrdID then leads nowhere, in the cache and on the matchers.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.leadsToNoOrderAfterARefusedOrderHasReusedARefusedClOrdId` and
`OutageOutcomePropertyTest`.

**Cost.** Such a refusal is journaled, copied and committed. From cluster version 4.
