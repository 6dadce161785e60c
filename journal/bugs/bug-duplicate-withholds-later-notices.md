# One duplicate during a load withheld notices for the rest of the connection

**Found by** a model that read [the fix for notices of another order](bug-066-notice-of-another-order.md).

**Symptom.** A replace with a used ClOrdID got 380=4 while the session's finished orders were loading. In every later outage of that
connection, a cancel that named any pending or refused request got no notice. Its outcome was right.

**Cause.** `OrderCache.hasLinkedDuplicate` covered all ClOrdIDs. Clearing it would be wrong, because the duplicate still leads to its own order in the cache.

**Fix.** The cache records the ClOrdIDs that it assumed during the load, and those of the requests that name them. Only they stay in doubt.
From 1,024 of them on, all do, as before.

**Test.** `ReusedClOrdIdNoticeScenarioTest.withholdsOnlyTheNoticesThatFollowARequestFromALoadWithADuplicate`.

**Cost.** Up to 16 KB for a connection whose load meets an outage.
