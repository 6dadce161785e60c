# A close that summer time skipped ended all closing, and made replicas differ

**Found by** a model that read the changes of the last release.

**Symptom.** With a calendar that closes only on Sundays from 01:00 to 02:00 in London, a running engine never closed again after
21 March 2027, and a restored one did. A model that tested the core then showed it on a cluster.

**Cause.** The next close was 14 days away, and `TradingCalendar.findPhase` searched 10. `TradingHours` kept that "never" on the heap, and
searched again only after a restore.

**Fix.** Cluster version 4 searches 17 days, starting at its activation. Under version 3 a restored replica keeps the stored "never",
so it agrees with the running ones during an upgrade. The search also groups the periods by day once, instead of for each day.

**Tests.** `TradingHoursTest.weeklyCloseFollowsOneThatSummerTimeSkipped`. The script holds.

**Cost.** None.
