# Bug 341: a deposed leader that resumed from a pause made a stale feed current

**Found by** a model that checked the clients' record under faults.

**Symptom:** The leader and a learner were cut off from all others, and the leader was paused for 4 s. When it resumed, the feed sent Server Heartbeats for 0.85 s, with an order that had been cancelled 4 s earlier.

**Cause:** A replica that believed that it led confirmed every probe of a learner. Its timeout for a lost majority omits its own pauses, so that it does not step down after each.

**Fix:** A leader's answer is no more recent than the last Probe that a quorum has answered, plus the Probe interval and the contact timeout.

**Rejected:** That Probe's time alone. With a long `min_failure_timeout_ms` the interval would make every feed stale in turn.

**Test:** `LearnerLogTest.staysOutdatedWhenItsDeposedLeaderResumesFromAPause`.

**Cost:** One quorum computation for each update from the leader to a learner.
