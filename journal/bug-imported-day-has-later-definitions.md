# An imported day has the session definitions of the upgrade

**Found by:** A model that tested the operator's tools.

**Symptom:** Under fbf729a, a session traded, the day closed, the session moved to another firm, and a drop copy was added. After the upgrade,
`export` had the trade under the new firm, and `audit --date` printed copies from before the drop copy existed. Both exited with 0.

**Cause:** `ArchivedSessions` starts at cluster version 3, and its first definitions apply to every earlier report.

**Not fixed.** The earlier state has only the current definition, and a report does not store its firm, so the former firm is lost.
A drop copy's first report could be read from its stream. The activation would need that disk read before it writes the definition, and
the files that 0fc5799f has written would stay wrong. That was not tried.

**Test:** `ImportedSessionsTest` is expected to fail.
