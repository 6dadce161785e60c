# A new cluster with an absent node traded under cluster version 2

**Found by:** A model that tested the operator's tools.

**Symptom:** With one gateway not yet deployed, or four of five matchers, an accepted order lost its Parties, and `firms block` and
`backup` exited with 3. No fix of cluster version 4 applied until that node started.

**Cause:** The leader assumed that an absent node may return with the oldest release that can link, also at the first start.

**Fix:** Until the venue is defined, only the linked nodes count.

**Test:** `RollingUpgradeTest.startsNewClusterWithLatestVersionAlthoughGatewayIsAbsent`. The tester's script holds, with an absent
gateway and with an absent matcher.

**Cost:** A node of an earlier release cannot join a cluster that first started without it.
