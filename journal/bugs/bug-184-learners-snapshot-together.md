# Bug 184: all learners wrote their snapshots at once

**Found by:** A model that reviewed the documented limits.

**Symptom:** At 300,000 requests/s a learner's snapshot makes its feeds stale for seconds, and subscribers had no other learner to move to.

**Cause:** All learners apply the same log, so their snapshots become due together, and each postponed its own by the same minute.

**Fix:** Each of several busy learners starts a due snapshot at its own second of the minute. They have no links to each other, so their clocks decide.

**Open:** The learner that writes still drops its subscribers at that rate, because its engine waits for the snapshot's writer. That needs real processes at full rate, and has no test.
With over three learners, neighbouring snapshots of 19 s overlap.

**Test:** `LearnerLogTest.startsAPostponedSnapshotInItsOwnPartOfTheMinute`.

**Cost:** With several learners, a snapshot is postponed by half a minute on average instead of a whole one.
