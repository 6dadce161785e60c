# Bug 193: a command took effect and reported that it had not

Found by a model that tested the running of the market.

**Symptom:** With an invalid `instruments.csv`, `adjust` and `phase` were applied and exited with 2. After a lost reply, `apply-config` said that no row was applied.

**Cause:** The file is read after the commit, and its error became the command's. The commit of a change set had no request ID, so its repeat got STALE_REVISION.

**Fix:** `RowEditor` turns any failure after the commit into exit code 1, with a text that says that the change was applied. All attempts of one change set share a request ID.

**Test:** `RunningClusterTest.adjustmentKeepsTheFilesMinPriceAndSaysThatItWasAppliedIfTheFileIsInvalid`. The lost reply was checked only on real processes, through a relay that drops it.
