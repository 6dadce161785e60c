# Bug 250: a cancel by an unknown OrderID walks all orders of its session

**Found by** a model that reviewed the design of 0.4.0.

**Symptom.** A session's first cancel with an OrderID that is none of its orders of the day stops every replica for one pass over its open and
finished orders. Each is a dependent cache miss, so a million take over 0.1 s. It was not reproduced in a cluster.

**Cause.** `HeldCancelTargets` fell back on its index of earlier days' orders after any miss, and builds that at its first use.

**Fix.** The OrderID table is complete for the day, so only an OrderID from before the last close or forced recovery uses that index. The pass over
the open orders, which are in the order of their OrderIDs, stops at the first one of the day. No result changes, so it needs no cluster version.

**Test.** `RequestCostTest.cancelByAnUnknownOrderIdIndexesNoOrders` bounds what such a cancel allocates.

**What remains.** The first cancel by an earlier day's OrderID still passes the session's carried-over orders, and its finished ones that are not
evicted, once a day. An index of all carried-over orders, filled by the reclaimer's pass, would end that for about 18 bytes an order. It was not built.

**Cost.** None.
