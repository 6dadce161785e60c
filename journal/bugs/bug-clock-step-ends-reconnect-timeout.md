# A step of the majority's clocks ended a reconnect timeout

Bug 120, **found by** seed 41003732 of the simulation.

**Symptom.** Cancel-on-disconnect fired within 3 s of a move's Logout, before the reconnect timeout.

**Cause.** `MovingSessions` keeps the deadline in log time, which follows the wall clocks of a majority. The seed's only matcher had a clock
that was 50 s behind at the Logout, and 40 s ahead a second later.

**Fix.** From cluster version 5 the leader [logs each forward step](../decisions/clock-steps.md), and the deadlines move with it.

**What remains.** The seed's matcher also restarted. It then finds the same disk and the same wall clock as after an outage of the step's
length, after which the cancel must fire, so no rule can serve both cases. A step therefore still counts if the first matcher
that leads after it was not running before it.

**Tests.** `ReconnectTimeoutScenarioTest` and `ClockStepDetectorTest`.

**Review of what remains,** by another model, from the code alone. The description of the behaviour is right, but the proof is too wide.

- It holds if every matcher that saw the step has lost its monotonic clock, as in a reboot.
- It fails for a restarted leader whose peers kept running. Their `ClockStepDetector` holds the step, but only a leader proposes it. A vote could carry it.
- It fails for a restart of only the process. The host's monotonic clock continues, so a stored offset and boot ID would tell a step from an outage.

The second case is now fixed: each matcher's `Status` carries its pending step, and a restarted one adopts a step from before its start
(`cancelsAtTheTimeoutIfARestartedMatcherIsTheFirstToLeadAfterAClockStep`). `ClockOffsetFile` fixes the third with the offset, the last step and the boot ID
(`cancelsAtTheTimeoutIfEveryMatcherRestartsAroundAClockStep`). Only the first remains, for which the proof holds.
