# No response within 2 s for an order that the gateway has not loaded

**Found by** a model that read the project's history and documents.

**Symptom.** An outage begins while a large session's orders are loading, or after some were evicted. A cancel of such an
order is held and applied, but gets no notice.

**Cause.** A notice must have the order's true quantities, which only the matchers then have.

**Fix.** The gateway asks any reachable matcher for the one order, which needs no majority. It uses only the answer of a replica
that has exactly the reports sent. A Logon reply now waits for all open orders. A broker with a shorter timeout would be
locked out, because each Logon starts the load again, so the limit of 2.5 s stays for the Logon after an unanswered one.

**Still open.** A gateway that reaches no matcher stays late for an order that it lacks; the outcome follows the outage. With bounded
memory it cannot know every order of the day, and a copy on its disk was not built. It is also late if the matcher knows no order
of that ClOrdID, because an evicted, uncommitted request may have used it.

Another case is fixed: the cancel of an order that had just got 380=4, once a busy day had filled the table. A refused order was
remembered only if its own session had already lost an order, and was then evicted first. It is now remembered once any
session has, and ages like a finished order. `bench steady outage --share-cluster` with one gateway, after 125 s at 22,000
requests/s, had 88 violations before and none after, in one run each. `OrderTrackerTest.keepsARefusedOrderWhileTheTableEvictsOlderOnes`
holds the eviction order.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.fetchesAnEvictedOrderFromAMinority` and `SlowLoadScenarioTest`.
`respondsToTheCancelOfAnOrderThatIsNotLoadedYet` and `respondsToTheCancelOfAnEvictedOrder`, which cut the gateway off, are expected to fail.

**Cost.** A field in `FetchOpenOrders`. Such a request waits up to 1.25 s for the matcher, and a very large session's Logon takes longer.
