# A rate limit refused a replace that ends its order

**Found by** a model that tested clients.

**Symptom.** Above `max_orders_per_second`, a replace to CumQty was refused, and the order stayed open.

**Cause.** The gateway marks it as throttled, and the engine waived only the storage budget's mark.

**Fix.** From cluster version 4 it waives both. The gateway puts a fault of the replace before the rate limit, so that the waiver cannot
accept an unsupported field.

**Tests.** `Version4RulesTest.rateLimitDoesNotRefuseAReplaceThatEndsItsOrder` and `RegulatoryFieldsTest.faultOfAReplacePrecedesTheRateLimit`.
The script holds.

**Cost.** None.
