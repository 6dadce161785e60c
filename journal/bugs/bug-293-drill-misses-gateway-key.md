# Bug 293: a drill passed although a spare gateway had no key

**Found by:** a model that tested the operator's tools.

**Symptom:** After `add-gateway` and the documented edit of the standby, the drill exited with 0. The promotion then exited with 3.

**Cause:** A drill starts no gateway, and the manual omitted `credentials add`.

**Fix:** Both commands require a row of each gateway in the standby's `credentials.csv`. They cannot see whether its key has reached its host.

**Test:** `StandbyFilesTest.refusesAStandbyWithoutTheKeyOfAGateway`.
