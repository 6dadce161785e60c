# Bug 181: in an overload, all bulk cancels together reported 3,600 orders a second

**Found by:** A model that tested overloads.

**Symptom:** A light firm's mass cancel of 20,000 orders had its last report after 5.6 s.

**Cause:** One Tick was in flight at a time, and visits 256 orders. An overload keeps a commit's round trip above 50 ms.

**Fix:** While a sweep has reports to write, a Tick that has waited for 10 ms is followed by another, up to four. More would keep a slow engine's backlog
above its target, and so close the gateways' admission windows.

**Test:** `SweepRateScenarioTest`.

**Cost:** Up to three Ticks without work at the end of a sweep. The rate still falls with the round trip, at 1,024 orders for each.
