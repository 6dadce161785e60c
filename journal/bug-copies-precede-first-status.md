# The wait for an outage's cancels could end before a gateway's first status (open)

Found by a model that checked a record of brokers' messages, by reading, as a possible cause of one round with fills.

**How it showed.** Only in a unit test. That round left no log, so this may not have been its cause.

**Cause.** The leader stopped waiting for a gateway whose last status had no cancels as soon as it heard any message from it. On a new link,
the gateway's retained copies precede its first status, so the last one was from before the outage.

By reading, a link that survives a partition has the same effect: it first delivers the statuses from the partition's start.

**Attempt.** `OverdueCancelTracker.pollGateway` counted the last status only while `hasLink` held. That passed the unit test, and the cancel of
`OverdueCancelScenarioTest.appliesACancelBehindAGrowingBacklogFirst` then went first too. But in `resumesTradingAlthoughAGatewayCannotCatchUp`, no order
was accepted for 30 s. So that test seems to pass only because this bug ends the wait, and the wait for a gateway on a slow link may be longer than
it requires. The cause was not traced. A stopped venue is worse than this race, so the change was undone.

**Test.** `OverdueCancelTrackerTest.awaitsTheFirstStatusOfANewLink` is expected to fail.
