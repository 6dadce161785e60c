# A rate limit refused the cancel of a live order

Found by a model that tested access, budgets and fairness, and by one that tested the matching rules.

**How it showed.** With `max_cancels_per_second = 1`, a cancel that named the ClOrdID of an unanswered, invalid cancel was
refused as throttled.

**Cause.** The gateway's cache learns a cancel's ClOrdID only from its answer, and the gateway took the miss for proof that
no order was live.

**Fix.** `UnansweredClOrdIds` holds the queued cancels that may lead to an open order. Letting the matchers ignore the
refusal was rejected, because it hides any other fault of the request.

**Test.** `RateLimitScenarioTest.cancelsALiveOrderThroughTheClOrdIdOfAnUnansweredCancel`.

**Cost.** A cache lookup for each cancel of a session with that limit.
