# A notice described the previous day's order

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** Order 1 filled, and the day closed. In an outage, the cancel of a new order 1 got a notice with 39=2 and 14=500.

**Cause.** Only the duplicate check of the cache looked at an order's day.

**Fix.** Every lookup treats an order that finished before the reported start of the day as unknown. That start also moved
when the schedule changed, which frees no ClOrdID; it now stays.

A report that arrived after a missed close had counted for the new day, to allow for a log time that steps back. The
matchers now lower the day's start in that case, so a report's time alone gives its day.

**Tests.** `ReusedClOrdIdNoticeScenarioTest.describesNoOrderOfThePreviousDay`, `keepsTheDaysClOrdIdsWhenTheScheduleChanges`
and `OutageOutcomePropertyTest`.

**Cost.** The state region `venue.day-start`, from cluster version 4.
