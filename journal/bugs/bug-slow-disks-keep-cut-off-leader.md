# Slow disks kept a leader that had lost a gateway

Found by a model that looked for the cause of an intermittent failure of `LeaderFaultBenchTest`.

**How it showed.** With every fsync at 60 ms, one gateway lost its link to the leader only. No other matcher took over, and all
8 orders at that gateway got 380=4 over the next 9 s. In a simulation, a leader whose messages took 150 ms also stayed beside slow follower disks.

**Cause.** The [margin of 800 ms](bug-handover-when-every-disk-is-slow.md) against a member with a slow disk applied to every
kind of cost. A missing gateway counts 410 ms. No release has this bug.

**Fix.** That margin applies only if the leader's disk is slow too, and the other member reaches no more nodes. On the same
cluster, the leader then changed and all 8 orders were acknowledged.

**Test.** `HandoverRuleTest.replacesLeaderThatMissesGatewayWhileEveryDiskIsSlow` and
`replacesLeaderWithSlowNetworkWhileOnlyTheOtherDisksAreSlow`.

**Cost.** A leader with a fast disk can again hand over to a member whose disk was slow a moment ago.
