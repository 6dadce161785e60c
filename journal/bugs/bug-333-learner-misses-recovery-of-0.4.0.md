# Bug 333: a learner does not recognize a forced recovery of release 0.4.0 (open)

**Found by:** a model that fixed [bug 163](bug-163-learner-misses-forced-recovery.md), as its remainder.

**Symptom:** A learner is down during a forced recovery that runs with the command or the leader of 0.4.0. If the matchers' logs no longer reach its own when it returns,
it installs a snapshot, and so deletes what may be the last copy of the lost entries.

**Cause:** That release kept the term, or added 1,000. A learner recognizes a recovery only by a step of over a million.

**Fix:** None. These options were analysed, and none was built.

| option | outcome |
| --- | --- |
| A step of 1,000 counts as a recovery | It misses the recoveries that kept the term. It also stops a learner that was away for 1,000 elections, which an overloaded network causes within minutes. |
| The upgrade moves the term if the state has ever recorded a loss | It stops every learner that is down at the upgrade and needs a snapshot, also one that had followed the recovery. It does not help before the activation. |
| Compare the snapshot's time of the latest loss with the learner's own | Exact for the latest recovery, and every state since cluster version 4 has that time. The learner must load the downloaded state before it replaces its own files, and the installer does the reverse. This is the fix left to try. |

**Test:** `LearnerLogTest.keepsItsLogIfTheMissedRecoveryWasOfRelease040` is an expected failure.
