# Bug 179: valid Logons timed out in a takeover

**Found by:** A model that tested overloads.

**Symptom:** With 60 ms fsyncs, up to 9,500 Logons of a takeover timed out, and the accepted ones fell from 200/s to 25/s.

**Cause:** 64 Logons are in flight, and the others wait first in, first out. That wait counted towards the 2 s for a majority, so in a long queue each Logon was
submitted just before its timeout. One that had to follow its session's records also stopped the whole queue.

**Fix:** Each accepted Logon restarts the timeout of those that have not been submitted, for up to 7.5 s. A blocked Logon lets the others pass.

**Open:** The responses after 2 s and the refusals when a site is lost at 150,000 requests/s. A backup's one thread is the limit there, which the simulation does not model.

**Test:** `ManyBrokersScenarioTest.acceptsEveryLogonOfAStormOnSlowDisks`.

**Cost:** None outside a queue of Logons.
