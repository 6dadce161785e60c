# The fills of one order filled every matcher's disk

Found by a model that checked a record of brokers' messages.

**Symptom.** Orders with 30 Parties and a long SenderSubID took 87% of 800 MiB. One IOC order with the same fields swept them, and all matchers stopped for lack of space.

**Cause.** The budget reserved one report for each resting order. A fill writes two, and nothing checks the budget within a request.

**Fix.** Each resting order counts its own last report, and reserves 1,328 bytes besides. That holds either its cancel's fields or its taker's report.

**Test.** `StorageLimitScenarioTest.hasRoomForBothReportsOfEachFillOfASweep`.

On real processes, the same sweep from 89.5% left 135 MiB free.

**Not covered.** The reserve omits the archive's third of those reports, and their rounding to a size class. In the simulation, a sweep of orders with the longest fields took the
usage from 95% to 116%, which restricts every firm, while the files stayed within the budget. The archive of that day may then need more space.

**Cost.** 48 bytes of reserve for each resting order, plus the length of its own fields.
