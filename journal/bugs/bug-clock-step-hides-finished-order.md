# A gateway ignored the day's start, so a notice dated a finished order wrongly

**Found by** seed 3030004820 of the simulation, on c8186298. A model that examined the seed then reproduced it on real processes.

**Symptom.** The only matcher restarted with its clock before the trading day's start. An order then ended, and a cancel named it in an outage.
The notice had 39=6 and 151=0, as for an unknown order. The outcome was right. With right clocks, a close had the opposite effect:
the notice described the previous day's order.

**Cause.** A gateway dates a finished order by its TransactTime, and the matchers lower the day's start when log time steps back.
The gateway took that start only from a leader with a window. While a lost gateway's cancel-on-disconnect is due, the leader
grants none for seconds, but sends reports. Besides, the status with the lower start followed the entry's reports by up to 50 ms.

The first guess, that the cache needs day numbers in place of times, was wrong. Earlier scenarios had lacked the lost gateway.

**Fix.** The gateway takes the day from the leader or candidate with the latest applied entry. A matcher sends its status as soon as
an entry lowers the start, before that entry's reports.

**Tests.** All three of `DayStartScenarioTest` fail without it. Both cases without a window fail on real processes at e794eaca, and pass now.

**Cost.** A link whose send buffer is full at such a step is closed.

**A step across a close.** A model that tested this fix found the opposite case on real processes: the lower start made the previous day's
cached orders current again, so the notice for a reused ClOrdID described the old order. The gateway now adds every fall of the start to
the start and to all later finish times (`describesNoOrderOfThePreviousDayAfterAClockStepAcrossTheClose`).

**Not covered.** Times still date orders. [A step before a close](bug-finished-order-outlasts-close.md) was fixed later. A previous day's
report that arrives only after the step counts for the current day.

**That case reproduces** in the simulator, and is a known issue: `describesNoOrderOfThePreviousDayWhoseReportArrivesAfterAClockStep` is expected to fail.
The notice shows the finished order's last report, and the outcome is "Unknown order". If a refused replace had taken the ClOrdID, the cancel ended a live order after
that notice. That part is fixed, because a reload now prefers an open order to a finished one (`describesTheOrderThatHasTakenTheClOrdIdOfAMisdatedOne`).

**Left to try.** Date a report by its ExecID, which never steps back: the matchers would store the last ExecID at each close and send it in their status. That could replace
the gateway's shifted time scale once cluster version 4 is no longer served.
