# Bug 218: a subscription to a SecurityStatus missed the venue's open and close

**Found by** a model that tested the clients on real processes.

**Symptom.** A subscriber kept 326=18 while its orders were accepted.

**Cause.** An open or close queued only the TradingSessionStatus.

**Fix.** From cluster version 6 it also queues one change, which reports each of a session's own subscriptions whose instrument is neither halted nor in an auction.
A change for each instrument would have cost a visit for every pair of session and instrument.

**Test.** `CalendarChangeTest.statusSubscriptionReportsEachOpenAndClose`.

**Cost.** One report for each subscription at each open and close. Those of one session are written in one step.
