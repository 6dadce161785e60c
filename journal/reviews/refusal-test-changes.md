# Changed tests of refusals and of the recovery from an outage

A model made these changes.

| test | before | after | why it is allowed | commit |
| --- | --- | --- | --- | --- |
| `OutageHistoryScenarioTest.recordsTheWholeRecovery` | Disks of 50 ms | Disks of 250 ms; the same assertions | It needs a recovery of over 2 s to test the history. With 50 ms that now takes 0.35 s, as issue 35 demands. | Record a run of rejects and pending notices as one block |
| `HeldCostScenarioTest.logsEachCancelOnce` | Counts the ClOrdIDs in the log: one for each held request, and one for each notice | Counts the held requests by their header: exactly one for each cancel | A block of notices no longer repeats the common part of their ClOrdIDs. | The same |
| `OverdueCancelScenarioTest.appliesACancelBehindAGrowingBacklogFirst`, an expected failure | 40 futile cancels a step | 80 | The known issue needs a backlog that grows. With blocks, 40 no longer make one. | Delay no response of a quiet gateway for a run |
