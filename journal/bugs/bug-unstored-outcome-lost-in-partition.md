# At the storage limit, a cut-off gateway's pending notice got no outcome

A model that tested outages left it as a lead, and a model that worked on the storage budgets reproduced it.

**Symptom.** Beyond the allowance, a futile cancel reached the matchers, whose replies were then dropped for 4 s. It got a pending notice, and no OrderCancelReject.

**Cause.** The matchers kept unstored answers for 1.2 s. The [earlier fix](bug-unstored-outcome-of-a-copy.md) stores the outcome of a copy, but here the original had been applied.

**Fix.** They keep them for ten minutes, still within 8 MiB. A gateway also ignores the answer to another gateway's request, which the clocks alone would not show.

**Test.** `StorageLimitScenarioTest.sendsTheOutcomeOfEachRefusedCancelOnceAfterAPartition`.

**Not covered.** A longer partition, a flood of such answers meanwhile, or a disconnect still loses that OrderCancelReject.

**Cost.** Those 8 MiB stay on a matcher's heap for longer, and a new subscription may get more repeats, which the gateway ignores.
