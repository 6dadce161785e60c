# Bug 172: a backlog of cancels and refused replaces fed itself

**Found by:** Models that tested overloads and the main job at full size.

**Symptom:** At three to six times the capacity with half cancels and replaces, the gateways' records outlasted the overload by 12 s, and a light firm got 380=4 65 times.

**Cause:** Holds and refused replaces are records, which no window limited and which preceded all requests of their gateway.

**Fix:** [A credit for the backlog](../decisions/backlog-credit.md), and requests that pass other sessions' records. It replaces the limit of 8,192 waiting cancels for each session.

**Test:** `BacklogScenarioTest.servesALightFirmBesideAFloodOfCancelsOrReplaces` and `respondsToALightFirmInTimeThroughAnOutageDuringAFlood`.

**Open:** Refusals outlast an outage by more than half of its length near the capacity, because each refused replace and held cancel must still be applied.
`acceptsReplacesAgainWithinHalfOfAnOutagesLength` has the expected failure.

**Cost:** A firm whose cancels and replaces exceed its share waits in its socket. Each cancel and replace updates two counters twice.
