# Bug 135: a shed replace's ClOrdID led to no order after a crash or a move

**Found by:** A model that checked a record of the brokers' requests against every promise.

**Symptom:** After an overload with chains of replaces and a gateway's crash, 20 of 140 cancels got "Unknown order", and their orders stayed open.

**Cause:** `RequestShedder` compared a replace only with the untransmitted requests before it. With replace P in flight, it journaled the refusal of R (41=P).
The crash lost P, so the matchers stored R without an order.

**Fix:** A replace is also kept if it depends on an uncommitted request in flight. The test of that dependence is now exact: two requests that only
name the same OrigClOrdID do not depend on each other, so a flood of such replaces is refused without copies.

**Test:** `ShedReplaceScenarioTest.leadsEveryRefusedReplaceOfAChainToItsOrderAfterACrash`.

**Cost:** Each run of rejects hashes the ClOrdIDs of its session's requests in flight.
