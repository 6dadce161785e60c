# The wait for an outage's cancels could end before a gateway's first status (open)

Found by a model that checked a record of brokers' messages, by reading, as a possible cause of one round with fills.

**How it showed.** Only in a unit test. That round left no log, so this may not have been its cause.

**Cause.** The leader stopped waiting for a gateway whose last status had no cancels as soon as it heard any message from it. On a new link,
the gateway's retained copies precede its first status, so the last one was from before the outage.

By reading, a link that survives a partition has the same effect: it first delivers the statuses from the partition's start.

**Attempt.** `OverdueCancelTracker.pollGateway` counted the last status only while `hasLink` held. That passed the unit test, and the cancel of
`OverdueCancelScenarioTest.appliesACancelBehindAGrowingBacklogFirst` then went first too. But in `resumesTradingAlthoughAGatewayCannotCatchUp`, no order
was accepted for 30 s. So that test passes only because this bug ends the wait. With the change, the gateway stopped asking after 9 s, with
11 MB uncommitted. But 20 s later the matchers still had a status that asked, probably because the new one was queued behind the records and copies
on its link of 2 Mbit/s. So whenever this race is not hit, a gateway on a slow link may keep the venue waiting for that long. A fix must first let the
status overtake that queue, or have the leader bound the rounds itself. A stopped venue is worse than this race, so the change was undone.

**Test.** `OverdueCancelTrackerTest.awaitsTheFirstStatusOfANewLink` is expected to fail.
