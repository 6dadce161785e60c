# Bug 167: an earlier release's commands gave wrong results with exit code 0

Found by a model that tested upgrades.

**Symptom:** On a newer cluster, the previous release's `export` omitted trade cancels, its `audit` omitted messages, and its `replace-matcher` fenced nothing.

**Cause:** A link opens if the ranges of versions overlap, and only definitions were compared with the active version.

**Fix:** `OperatorGuard` refuses every request of a peer below the active version, except the status query, and logs the cause. A release links only to its predecessor and later ones. This release's commands name the versions when a newer one is active.

**Rejected:** Refusing the link. An old command takes such a node for stopped, which some recovery commands rely on.

**Cost:** A host that missed the upgrade loses the kill switch too. 0.4.0 prints only that the request is invalid, and its `sessions refusals` takes the refusal for an empty list.

**Test:** `OperatorTest.answersOnlyTheStatusQueryOfAReleaseBelowTheActiveVersion`. On real processes, the `export` of 0.4.0 now fails on cluster version 6. Tests of mixed releases moved from version 4 to 5, or upgrade in two steps.
