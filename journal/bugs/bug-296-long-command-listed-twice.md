# Bug 296: `history commands` listed a long command twice after the upgrade

**Found by:** a model that tested the operator's tools, at the fix of bug 196.

**Cause:** Release 0.4.0 cut a value at 2,000 characters and this one's replay does not, and only equal lines were merged.

**Fix:** Lines of one time whose values have the same first 500 characters are one command, and the longest is printed.

**Test:** `HistoryRowsTest.printsTheLongestLineOfACommandThatTwoReleasesHaveRecorded`.
