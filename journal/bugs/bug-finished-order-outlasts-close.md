# A wrong clock made a notice describe the previous day's order

**Found by** a model that tested recent fixes on real processes.

**Symptom.** X filled, and the broker logged on at its backup while one matcher's clock was 1 h ahead. After the close, the broker reused X
in an outage and cancelled it. The notice had the old order's 37 and 39=2. So it had if all clocks stepped back between the fill and the close.

**Cause.** A gateway dates a finished order by its TransactTime, or by the clock of the matcher that lists it. That time was after the new day's start.

**Fix.** At a close, the gateway raises its shifted start above every time that it has stored. For that, a matcher sends its status at the close,
before the new day's reports. Dating the listed orders by the log would have fixed only the first case.

**Tests.** In `DayStartScenarioTest`: `describesNoOrderOfThePreviousDayThatAMatcherWithAFastClockHasListed` and
`describesNoOrderOfThePreviousDayAfterAClockStepBeforeTheClose`. `describesAnOrderThatEndsRightAfterACloseThatFollowsAClockStep` fails without the early status.

**Cost.** A link whose send buffer is full at a close is closed. From cluster version 4.
