# Bug 332: `can-stop` with a revoked key said that there is no leader

**Found by:** a model that ran a venue's day on release 0.4.0.

**Symptom:** Beside a healthy cluster it printed "there is no leader" and exited with 4. The manual has 3 for a credential that no node accepts.

**Cause:** It took a status without any answer for one without a leader.

**Fix:** If no node answers, it names each node's failure and exits with 3.

**Test:** `StoppedClusterTest.canStopExitsAsUnavailableIfNoNodeAnswers`.

**Cost:** It also exits with 3 instead of 4 while the whole cluster is down.
