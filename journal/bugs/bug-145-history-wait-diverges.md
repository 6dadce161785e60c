# Bug 145: a request restores other history records if it waits for the disk

**Found by:** a model that tested the engine and its storage on real processes.

**Symptom:** After a clean restart, all three matchers stopped with "the replay gives other reports". A late cancel had named a ClOrdID that two evicted
records held: a held cancel of the previous day, and an order of today.

**Cause:** `OrderHistory.restoreNamedOrders` evaluated `isOrigClOrdIdResolved` at each retry. The first restored record made it true, so a replica that waited for the
second block skipped that record. The next eviction then wrote another block, which moved every later report.

**Fix:** The condition is evaluated once for each request. The other steps that are retried were read for the same mistake: the request's own ClOrdID, OrderIDs,
a drop copy's search and a trade cancel. Their conditions do not change with what they restore.

**Logs of 0.4.0:** such a log has one of two results for that request, and does not say which. The fix therefore has no cluster version, and takes the result without a wait.

| the first run of 0.4.0 | replay by 0.4.0 | replay by 0.5.0 |
| --- | --- | --- |
| Had the later block in memory | Stops, if a snapshot precedes the request | Equal |
| Waited for the later block | Equal | Stops. "A checksum differs" in docs/operations.md applies: a snapshot on 0.4.0, and then the upgrade. |

So one of the two releases can start on each such log, and a snapshot before the upgrade avoids the question.

**Rejected:** Keeping the old behavior until version 6, which leaves a stopped cluster stopped. Trying both results against the log's checksum: the difference
shows only at the session's next eviction, which may follow a snapshot.

**Test:** `OrderHistoryTest.aCancelRestoresTheSameRecordsWhetherOrNotItWaits`. The property test beside it now compares the stored bytes with those of an engine that never waits,
and the seeds from 47,000,000,000 give each matcher another memory tail and random read delays.

**Cost:** Two boolean fields.
