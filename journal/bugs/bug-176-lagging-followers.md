# Bug 176: followers' engines lagged without a bound

Found by models that tested overloads and the main job.

**Symptom:** With followers that apply 17,000 requests/s under a load of 40,000, a leader kill left orders without an outcome for 6.4 s.

**Cause:** Only the leader's own engine limited the load.

**Fix:** `QuorumLagThrottle` paces the leader's entries at 80% of the quorum's measured rate while the quorum's applied index is over 200 ms old. The wait counts as apply backlog, so the gateways shed load as in any overload. The same case then had a worst wait of 0.44 s and no refusal for a light firm, in one run on a busy machine.

**Rejected:** Stopping the proposer until the lag is short. When a current follower dies and the next one is 5 s behind, that is an outage of 5 s. A first version allowed a lag of eight full entries, like the leader's own; at that rate it was 0.9 s of work, and a light firm got 7 refusals.

**Cost:** The capacity is that of the quorum's slowest engine, less up to a fifth.

**Elections:** A ratio of delays under 2 counted as equal, so a follower that was 9 s behind could win before one that was 5 s behind, and stay. `ApplyLead` times how far
each peer's engine is ahead. A member that is over 200 ms behind another campaigns last. If only its log can win, it hands over before it serves, without a hysteresis.
That costs it about 30 ms, beside its own lag.

**Open:** A restarted matcher can still take minutes to catch up under load. The followers of `BacklogScenarioTest` and `OverloadScenarioTest` have the leader's costs, but those of the seeds
are still cheaper.

**Test:** `EntryProposerTest.keepsTheLagOfSlowerFollowersShortAndLeavesThemMostOfTheirRate` and `doesNotWaitForFollowersWhoseEnginesHang`;
`ElectionTest.electsTheFollowerThatHasAppliedMost` and `handsOverAtOnceIfOnlyALaggingFollowerCanWin`.
