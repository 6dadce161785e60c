# `history outages` omitted a crashed gateway

**Found by:** A model that tested backup, restore and the records.

**Symptom:** A gateway that was paused for 3 s was listed, and one that was down for 3 s was not.

**Cause:** Only a gateway's own process recorded its outages.

**Fix:** The leader records a gateway that is silent for a second while it has sessions logged on, and the duration once
it is heard again. If that matcher crashes first, the row has no duration.

**Test:** `HistoryReplicationTest.recordsOutageOfCrashedGateway`.

**Cost:** None.
