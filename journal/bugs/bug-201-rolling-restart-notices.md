# Bug 201: a rolling restart gave brokers pending notices and rejects

Found by two runs of `RollingRestartTest` in CI, at 1,000 requests/s. They have different causes. **The second is open.**

## Rejects without a notice

**Symptom:** 141 BusinessMessageRejects, no pending notice and no outage. Two of eight runs on a host with seven runnable threads for each core repeated that,
with 229 and 381 rejects and no answer later than 0.8 s.

**Cause:** `OverloadDetector` took the highest rate of the last second for the capacity. When the load began at an idle venue, that was the rate of a cold leader that
waited for a core: 550 to 620 requests/s. A queue of 300 requests was then "more than a second's work", and the heavy firms were shed after waits of 0.1 to 0.6 s.

**Fix:** The capacity is at least 5,000 requests/s. A leader that really is slower sheds once a request has waited for 1 s.

**Test:** `OverloadDetectorTest.doesNotTakeTheRateOfAColdLeaderAtAnIdleVenueForTheCapacity`. None of 23 runs with this floor on the same host had rejects without notices.
Twenty of those also had the first failed option below.

| failed option | result |
| --- | --- |
| The highest rate of the last 10 s, and only arrivals above it | It does not help at an idle venue. A cheaper mix in those 10 s delayed a real overload's shedding: a cancel p99 of 978 ms in `OverloadScenarioTest`, against its limit of 400. |
| The guess that `QuorumLagThrottle` paced the log | A print showed that it never ran. |

## A stall of over a second

**Symptom:** 191 pending notices and 3 rejects in release 0.4.0, whose logs were not kept.

**Tried:** Five of those 23 runs had notices, at up to twelve runnable threads for each core. In the two that were read, a matcher had stood still while only two ran or all were cold.
One stood still with all its threads for 1.17 s, during its warm-up, and without waiting for a core. Three further runs with a log of the safepoints had no allocation stall,
and no safepoint over 0.23 s. So the cause of that pause is unknown.

With one of three matchers stopped, any pause of another is an outage, and the notices are then right. A failure of the test now prints the latency and the incidents.
