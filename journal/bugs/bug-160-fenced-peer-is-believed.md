# Bug 160: a matcher believes the generations of a peer that it has fenced

- **Found by:** a model that tested sites, on real processes.
- **Symptom:** A retired site forced a recovery of its own and returned, and every matcher of the venue stopped. So did the matchers of a recovery from a retired site's disks, when one of the others returned.
- **Cause:** `ClusterBinding.checkPeer` merged the peer's generations before it checked the peer.
- **Fix:** A node merges nothing from a matcher that it excludes, or whose later recovery lacks a replacement that the node knows. Checking the peer first was not enough: the empty matcher that completes the retired site's majority is not retired. `GenerationConflicts` decides which side stops. See [recovery terms](../decisions/recovery-terms.md).
- **Test:** `ForcedRecoverySimulationTest`: `stopsOnlyTheRetiredSiteAfterItHasForcedARecovery`, and the seeds that draw a retirement.
- **Cost:** A fenced matcher that has itself fenced the other side stops after 5 s instead of at once.
