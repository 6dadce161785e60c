# Bug 159: a refused `force-recovery` has already fenced

- **Found by:** a model that tested sites, on real processes.
- **Symptom:** `force-recovery matcher-2` exited with 4. The matchers with the only copies of an accepted order then stopped with `has fenced`.
- **Cause:** The command fenced before it checked that the named matcher is reachable and recovering.
- **Fix:** Every check precedes the fence. A later failure never exits with 4, and names the matchers that may be fenced.
- **Test:** `RecoveryFencingTest.changesNothingUnlessNamedMatcherIsRecovering` and `namesFencedMatcherIfNoLeaderResults`.
- **Cost:** None.
