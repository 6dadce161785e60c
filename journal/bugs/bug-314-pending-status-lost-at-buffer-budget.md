# Bug 314: a fill lacked its pending status while the gateway's buffers were exhausted

**Found by:** a model that measured an overload on separate machines.

**Symptom:** 11 fills had 39=1 although a cancel of their order had a pending notice.

**Cause:** `PendingAmendments` shared the buffers' budget, which unread input had exhausted. It then kept no further entry, although the notice was sent.

**Fix:** They have their own budget of an eighth of the heap, which is 2.6 million orders for each GiB. Beyond that the status is still lost.

**Test:** `PendingStatusBudgetTest`.

**Cost:** That memory comes on top of the buffers'. It was a quarter of the heap, less the buffers, before.
