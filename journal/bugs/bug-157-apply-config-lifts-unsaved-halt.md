# Bug 157: `apply-config` lifted a halt that a command had not saved

Found by a model that tested the running of the market, and one that tested recovery.

**Symptom:** An instrument that `adjust --set delisted=false` had listed again, or that `quarantine` had halted for an order by ISIN, opened with the next `apply-config`.

**Cause:** `adjust` wrote only the columns of `--set`. `quarantine` looked up the request's Symbol(55), which was `[N/A]`.

**Fix:** `adjust` saves the halt whenever it sets `delisted` on a halted instrument. `quarantine` reads the halts back once the matchers have resumed, and asks for a repeat if they have not.

**Rejected:** Recording the selected instrument with the failure. The engine can fail before it selects one.

**Test:** `DelistingTest`, and `QuarantineTest.survivesRetryOfQuarantinedCancelAndRequestThatNeverReturns`.
