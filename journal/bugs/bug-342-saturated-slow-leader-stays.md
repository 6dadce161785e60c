# Bug 342: a saturated leader stays beside followers that are twice as fast

**Found by** a model that measured [the limits on separate machines](../measurements/limits-of-0.5.0-on-separate-machines.md). **Open.**

**Symptom:** For 3 s the leader's match thread had no headroom, and 91,072 requests were refused, while three followers applied the same entries at 40% of utilization.

**Cause:** `LatencyComparator.pollOverload` takes a saturated leader beside a follower at 30% or more for an overload that no transfer cures, and applies the largest hysteresis of 400 ms.
The admission windows keep the apply backlog at 25 to 50 ms, so it never gets there. A leader must therefore be over three times as slow as its followers to be replaced.

**Not built:** A higher threshold. A follower normally has 80 to 100% of the leader's utilization, but that was not measured in an overload, whose records and reports cost the leader more.
A threshold above the true ratio would move the leadership throughout an overload, and each new leader needs over half a second to detect it.

**Test:** `OverloadScenarioTest.replacesASaturatedLeaderWhoseEngineIsHalfAsFastAsTheOthers` is an expected failure.
