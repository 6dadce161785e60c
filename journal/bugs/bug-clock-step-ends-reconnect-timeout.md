# A step of the majority's clocks ended a reconnect timeout

**Found by** seed 41003732 of the simulation.

**Symptom.** Cancel-on-disconnect fired within 3 s of a move's Logout, before the reconnect timeout.

**Cause.** `MovingSessions` keeps the deadline in log time, which follows the wall clocks of a majority. The seed's only matcher had a clock
that was 50 s behind at the Logout, and 40 s ahead a second later.

**Open.** No fix was built. The seed's matcher also restarted, and a restarted matcher cannot tell a step of its clock from an outage of that length,
after which the cancel must fire. A running leader could tell, from its monotonic clock, but each log entry would need a second timestamp.
The cancelled orders are those of a disconnected session that asked for cancel-on-disconnect, and it gets their reports.

**Test.** `ReconnectTimeoutScenarioTest.cancelsAtTheTimeoutAfterAClockStepOfTheMajority` is expected to fail. It passes if only the leader's clock steps.
