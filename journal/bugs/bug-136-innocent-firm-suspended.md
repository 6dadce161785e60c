# Bug 136: a firm without a refusal was suspended

**Found by:** A model that tested overloads.

**Symptom:** Beside another firm's flood, or after an outage of 45 s, a firm that sent only TestRequests was logged out, and its good-till-cancel order was cancelled.

**Cause:** Every turn of a session counted as a response of 0 bytes, and 0 exceeded the negative room of a gateway beyond its share. A firm's count also
outlived the commit of its records, so the refusals of an earlier outage counted too.

**Fix:** `FirmAccount` counts real responses, and `PendingRecordBytes` lets their bytes fall to 0 as the stream commits.

**What failed:** Counting one response for each run. A flood of large cancels then needed 100 runs, and `FirmSuspensionScenarioTest` showed that it was suspended too late.

**Test:** `SessionAdmissionTest.suspendsNoFirmForTurnsWithoutAResponse` and `suspendsAFirmOnlyWhileItsOwnResponsesAreUncommitted`.

**Cost:** None.
