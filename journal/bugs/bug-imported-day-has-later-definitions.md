# An imported day has the session definitions of the upgrade

**Found by:** A model that tested the operator's tools.

**Symptom:** Under fbf729a, a session traded, the day closed, the session moved to another firm, and a drop copy was added. After the upgrade,
`export` had the trade under the new firm, and `audit --date` printed copies from before the drop copy existed. Both exited with 0.

**Cause:** `ArchivedSessions` starts at cluster version 3, and its first definitions apply to every earlier report.

**Not fixed.** The earlier state has only the current definition, and a report does not store its firm, so the former firm is lost.
Two histories, with the move before and after the trade, give the same state.

**The drop copy's trail** now names the doubt and exits with 1. An answer to an order, cancel or replace without a receive time is from before cluster version 3, which also
marks the files that 0fc5799f has written. An exact trail would need the drop copy's stream, which those files lack.

**Test:** `AuditCommandTest.namesDoubtOnlyForReportsFromBeforeClusterVersion3`. `ImportedSessionsTest` is expected to fail.

**Cost:** That audit also exits with 1 if no definition had changed.
