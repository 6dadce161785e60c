# Bug 136: a firm without a refusal was suspended

**Found by:** A model that tested overloads.

**Symptom:** Beside another firm's flood, or after an outage of 45 s, a firm that sent only TestRequests was logged out, and its good-till-cancel order was cancelled.

**Cause:** Every turn of a session counted as a response of 0 bytes, and 0 exceeded the negative room of a gateway beyond its share. A firm's count also
outlived the commit of its records, so the refusals of an earlier outage counted too.

**Fix:** `FirmAccount` counts real responses, and `PendingRecordBytes` lets their bytes fall to 0 as the stream commits.

**What failed:** Counting one response for each run. A flood of large cancels then needed 100 runs, and `FirmSuspensionScenarioTest` showed that it was suspended too late.

That first fix was incomplete, as a model that tested it showed. In an outage, the queued requests of suspended firms took the remaining room, and a firm with
198 refusals in 30 KB was then suspended too. A firm now keeps an equal part of an eighth of the gateway's share, by which the backlog can exceed that share.

**Test:** `SessionAdmissionTest.suspendsNoLightFirmOnceAnotherHasTakenAllOfTheRoom`, `SessionAdmissionTest.suspendsNoFirmForTurnsWithoutAResponse` and `suspendsAFirmOnlyWhileItsOwnResponsesAreUncommitted`.

**Cost:** None.
