# Bug 163: a learner that missed a forced recovery publishes or overwrites the lost history

- **Found by:** a model that tested recovery, on real processes.
- **Symptom:** The learner appended the recovered log to the lost one, and published and backed up an order that did not exist. If it needed a snapshot, that replaced the only copy of the lost entries.
- **Cause:** The recovered leader reused the lost entries' term, which is all that the learner compares. Nothing checked a snapshot.
- **Fix:** The recovered history has terms from the clock. A learner takes no snapshot across such a step of the term until an entry has continued its log, and stops after 5 s. See [recovery terms](../decisions/recovery-terms.md).
- **Test:** `LearnerLogTest.keepsItsLogIfItMissedForcedRecoveryAndOnlySnapshotsRemain`, beside two tests of learners that must go on.
- **Also checked on real processes:** a learner that had followed a recovery of 0.4.0 downloads a snapshot after its upgrade. So it does after recoveries with mixed releases, after killed and repeated commands, and after a restore of a later backup.
- **Cost:** A learner that missed a recovery and needs a snapshot stops even if it held no lost entry. A recovery that 0.4.0 made has no such step, and is not recognized.
