# Bug 164: a promotion after an interrupted one uses the old copy

**Found by:** a model that tested recovery and the standby on real processes.

**Symptom:** An operator interrupted `promote-standby`, because the venue was returning. A later promotion exited with 0, without the orders since then, and even beside a leader.

**Cause:** `last-reports.csv.unfinished` made the command skip every check of the venue and the learner.

**Fix:** The promotion stores the copied entry's index in `promotion.index`. A repeat checks for a leader, and continues only if the learner's last entry is that one.
`--accept-earlier-copy` continues without the comparison, because the copy is the last one if the learner has died since.

**Rejected:** Wiping the spare matchers and copying again. An operator may have finished the interrupted promotion by hand, and they would then hold the only copy of its trading.

**Test:** `StandbyTest.promotesLearnerAfterDrillAndRepeatsNoIdOrMsgSeqNum`.

**Cost:** A repeat needs the learner or the option, and waits about 3 s for an election at the venue.
