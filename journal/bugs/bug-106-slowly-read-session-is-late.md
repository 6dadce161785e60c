# Responses took more than 2 s on a session that is read slowly (partly open)

Found by a model that read the project's history.

**How it showed.** Seeds showed 2 to 14 s on a session above its rate limit, and the load generator's audit had been paced to
avoid that.

**Cause.** After 10,000 refusals for its rate limit, a session was read at 100 of them a second. A firm above its fair share
is read slowly too, and a broker that does not read delays its own responses.

**Fix.** The first rule is gone: the fair share and the storage budgets already bound those refusals. The audit is no longer
paced.

The fair share stays. A session's requests take effect in order and TCP delivers them in order, so a cancel cannot be read
before the messages ahead of it. A firm can send those faster than the venue can answer, so no finite rate keeps the 2 s.

That holds for unbounded input. The slow period's 4,000 reports/s is a policy, which protects the other firms from repeated sweeps.
It made a cancel behind 20,000 orders wait 5.1 s after one sweep. After a single sweep, a session that has waited for 1 s is now read
at the ordinary share. Two wider exemptions let a flood make more than the 10 sweeps that `FirmFloodScenarioTest` allows:

| reports exempt in every slow period | sweeps |
| --- | --- |
| 240,000 | 56 |
| 20,000 | 16 |

**Test.** `RateLimitScenarioTest.answersACancelInTimeBehindOrdersAboveTheRateLimit` and
`FairnessScenarioTest.answersACancelInTimeDuringASlowPeriod`. `answersACancelInTimeAfterRepeatedSweeps` is expected to fail.

**Cost.** A session that ignores its rate limit now uses its firm's share of work and storage at full speed. A firm can prepare
its second sweep sooner.
