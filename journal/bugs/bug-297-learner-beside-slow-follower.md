# Bug 297: A learner beside a follower behind a slow link called its outdated feeds current

**Found by** a model that tested the clients and the market data on real processes.

**Symptom.** A follower and a learner share a site whose link to the leader gets slow. With a delay that grew to 2 s, the feed stayed 2.0 s old,
with Server Heartbeats, no `STALE` and the state `learner`. At 50 KB/s, a Server Heartbeat followed a book that was 5.0 s old.

**Cause.** The learner dated the leader's confirmable index by its own probe. A follower answers that probe at once, but with the index of the
last Append that it has read, however long that was in transit.

**Fix.** Matchers already exchange Probes on the link of the Appends. An Append that follows the leader's reply was sent after that Probe, so the
follower knows an upper bound on the index's age by its own clock. It subtracts that age from the `probeTimeNs` that it echoes. No field is
added, so an upgraded follower also corrects a learner of 0.4.0, under a leader of 0.4.0. A follower of 0.4.0 still answers as before.

**Rejected.** Trusting only the leader's answers would make a learner stale that reaches only followers. An echo of the follower's clock in each
Append would be tighter, but needs two new fields and cluster version 6.

**Test.** `LearnerLogTest.countsTheDelayFromLeaderToFollowerInTheAgeOfItsState`. `staysCurrentIfItReachesOnlyFollowers` guards the other side.

**Cost.** One store for each Append. A learner that does not reach the leader overestimates its age by up to the Probe interval, which is 100 ms in an idle
cluster. At a silent leader, the 750 ms until `STALE` now start at its last answer, and no longer when the followers suspect it.
