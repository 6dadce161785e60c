# `history outages` omitted a crashed gateway

**Found by:** A model that tested backup, restore and the records.

**Symptom:** A gateway that was paused for 3 s was listed, and one that was down for 3 s was not.

**Cause:** Only a gateway's own process recorded its outages.

**Fix:** The leader records a gateway that is silent for a second while it has sessions logged on, and every
matcher records its return. At first these lines joined any overlapping outage's row. A model that tested the fix saw a loss of
the majority of 3 s listed with 13 s, and a second row after a leader change. A silence now has one row of its own
(`HistoryRowsTest`).

**Test:** `HistoryReplicationTest.recordsOutageOfCrashedGateway`.

**Cost:** None.
