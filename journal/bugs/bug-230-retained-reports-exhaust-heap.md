# Bug 230: the reports that absent drop copies retain exhaust every matcher's heap

**Found by:** a model that tested the engine and its storage on real processes.

**Symptom:** 100 venue-wide drop copies stayed away for a day of 3 million reports. At the snapshot after that day was reclaimed, every matcher ended with an `OutOfMemoryError`,
and again after each restart. One drop copy and 300 million reports would do the same.

**Cause:** `SegmentCompactor` collected every retained locator of all reclaimed segments on the heap, once for each session that refers to it. `SliceRepair` did the same for one segment.

**Fix:** Both collect each locator once. `RetainedLocators` scans a window of segments at a time, and halves the window whenever it exceeds 4 million locators.

**Rejected:** One scan for each segment. A scan passes all earlier sequence runs of every session, so the usual case of few retained reports in many segments would become quadratic.

**Test:** `RetainedLocatorsTest`.

**Cost:** A hash set in place of a list. Up to 4 million retained reports take one scan, as before.
