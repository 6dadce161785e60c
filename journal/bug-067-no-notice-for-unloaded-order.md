# Open: no response within 2 s for an order that the gateway has not loaded

**Found by** a model that read the project's history and documents.

**Symptom.** An outage begins while a large session's orders are loading, or after some were evicted. A cancel of such an
order is held and applied, but gets no notice.

**Cause.** A notice must have the order's true quantities, which only the matchers then have.

**Tried.** Two designs were weighed, and neither was built. Asking a matcher for the one order helps only while one is
reachable, and the load already continues from any such matcher. Holding the Logon until all is loaded locks out a broker
that gives up first, and does not help after an eviction. A cut-off gateway with bounded memory must be late or wrong for
some session, and stays late.

One case is fixed: the cancel of an order that had just got 380=4, once a busy day had filled the table. A refused order was
remembered only if its own session had already lost an order, and was then evicted first. It is now remembered once any
session has, and ages like a finished order. `bench steady outage --share-cluster` with one gateway, after 125 s at 22,000
requests/s, had 88 violations before and none after, in one run each. `OrderTrackerTest.keepsARefusedOrderWhileTheTableEvictsOlderOnes`
holds the eviction order.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.respondsToTheCancelOfAnOrderThatIsNotLoadedYet` and
`respondsToTheCancelOfAnEvictedOrder` are expected to fail.
