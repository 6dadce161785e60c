# Bug 251: held cancels of evicted orders are read from the disk one by one

**Found by** a model that reviewed the design of 0.4.0.

**Symptom.** After an outage, each held cancel or replace of an order that is on disk stops all matching for a read of its own. So does each cancel
by OrderID. It was not reproduced in a cluster.

**Cause.** The read-ahead started only while a plain request waited, covered only plain requests, and looked up only ClOrdIDs.

**Fix.** Any waiting request starts the reads for the rest of its group, held requests and OrderIDs included. Eight of them run at once. A read
changes no state, so it needs no cluster version.

**Test.** `StoredHistoryTest.heldCancelsOfEvictedOrdersAreReadTogether` counts the reads that the first step starts.

**Cost.** Two stores for each request that is no order.
