# Bug 243: `apply-config` from another copy of the files lifted a quarantine's halt

Found by a model that tested the operator's tools.

**Symptom:** It exited with 0, and the failing request could stop the matchers again.

**Cause:** The engine's halt does not raise the revision of the definitions, so no copy counted as older.

**Fix:** Once the matchers have resumed, `quarantine` repeats the halt as an operator's command.

**Test:** `QuarantineTest.survivesRetryOfQuarantinedCancelAndRequestThatNeverReturns`.
