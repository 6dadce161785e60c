# The wait for an outage's cancels ended on a gateway's outdated status

**Found by** a model that checked a record of brokers' messages, by reading, as a possible cause of one round with fills.

**Symptom.** All gateways lost the matchers for under 2 s, so their links survived. A sell at one gateway then traded with an order
whose cancel had its notice at another one, on a slower link.

**Cause.** The leader stopped waiting for a gateway whose last status had no cancels as soon as it heard any message from it. A surviving link
first delivers the statuses from the partition's start. On a new link, the retained copies precede the first status.

**Fix.** A status without cancels counts only if its `witnessedIndex` shows an entry from after the outage. Until then, a gateway that
is heard is awaited like one with cancels.

**A regression.** A model that tested this fix paused all matchers under load, and orders with held cancels traded. The entries just before the
pause passed for new ones, and the fix had dropped the condition that the gateway is heard after the pause. That condition is back
(`ignoresAStatusThatWaitedInTheSocketDuringAPause`). By reading, after such a pause the index still adds nothing to it.

**The wait for a slow gateway.** A first attempt was undone, because `resumesTradingAlthoughAGatewayCannotCatchUp` had passed only through this bug.
Its links of 2 Mbit/s are saturated, so the gateway's statuses are overdue at each leader, which hands over: 90 times in 30 s. Batches
then reach a re-elected leader behind a gap, so none of their requests is applied, but each counted as progress. They now do so for at most 6 s.

| variant, on the seeds 1 to 12 | trading resumes within 30 s | `appliesADisconnectBehindABacklogOfMoreThanASecondFirst` passes |
| --- | --- | --- |
| Before | 9 | 10 |
| This fix | 12 | 10 |
| Also no batch or copy behind a full socket | 11 | 8 |
| That, without the limit of 6 s | 11 | 9 |

The second test's links have 300 kbit/s. Its failures were waits of over 30 s, and are now fills after 21 s. A limit of 3 s failed it on seed 1.

**Tests.** `GatewayPartitionScenarioTest.appliesAHeldCancelFirstBehindTheStatusesOfAShortPartition`,
`OverdueCancelScenarioTest.appliesACancelAmongTheCopiesBeforeTheFirstStatusFirst` and `OverdueCancelTrackerTest`. The second is the former
`appliesACancelBehindAGrowingBacklogFirst`, whose expected failure now needs a later cancel. On real processes with proxies, 4 of 4 rounds had fills
before the fix, 4 to 62 each. After it, 3 of 12 rounds had one fill each.

Those fills probably came from [the leader's outdated statuses](bug-outdated-status-grants-window.md). The fills at 300 kbit/s are
[still open](bug-retransmissions-end-the-wait-for-cancels.md).

**Cost.** After an outage, orders resume up to 0.1 s later, and up to 3 s later if a gateway is heard but hears no matcher. A gateway that
saturates its links kept the venue waiting for 7 to 29 s on those seeds, where this bug had often ended the wait within a second. The handovers remain.
