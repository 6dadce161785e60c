# Bug 309: a gap-filled cancel executed after a later reset

**Found by:** `LateRequestScenarioTest.holdsNoCancelThatIsReadAfterItsBrokerHasLeft`, and a model that tested the fix of bug 139. No release had it.

**Symptom:** A paused gateway had a cancel. The broker moved, gap-filled it, and saw the order open. After its next 141=Y, the returning gateway's cancel was applied.

**Cause:** The first form of that fix applied the fenced cancels of every epoch up to the last reset.

**Fix:** After 141=Y, a cancel that had no pending notice is rejected. The case then held on real processes.

**Test:** The scenario above.
