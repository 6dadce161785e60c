# Repeated cancels of one order used up the gateway's buffer budget

**Found by** a model that tested outages, held cancels and drains, by reading.

**Symptom.** Each pending cancel was charged 50 bytes until the outage ended. It was seen only in a unit test.

**Cause.** `PendingAmendments` keeps one entry for each order, but charged for each request.

**Fix.** It charges for a new entry only.

**Tests.** `OrderTrackerTest.chargesTheBudgetOnceForRepeatedCancelsOfAnOrder`.

**Cost.** None.
