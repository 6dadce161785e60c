# An order under three bulk cancels got the wrong reason

**Found by** the model that wrote the bulk cancels, as a stated limit.

**Symptom.** After a disconnect, a close and another disconnect before the sweep, an order was reported as expired instead of cancelled.

**Cause.** A barrier overwrote the previous one of its scope, so the one between them looked like the first.

**Fix.** From cluster version 4, `SupersededBarriers` keeps an overwritten barrier until its sweep ends, if one with another reason has followed it.

**Tests.** `Version4RulesTest.orderUnderThreeBulkCancelsHasTheReasonOfTheFirst`. `MatchingPropertiesTest.version4AgreesWithReferenceModel`
compares exact reasons.

**Cost.** Four new state regions, which are empty otherwise.

**On a cluster.** With fsyncs of 60 ms, `cancel-firm`, `close-day` and `cancel-firm` all preceded the sweep of most of 100,000 orders. 0fc5799f reported
90,272 of them as expired. With the fix, all were reported as cancelled.
