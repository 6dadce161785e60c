# A leader of restored disks issued ExecIDs again before `force-recovery`

Found by a model that tested the operator's tools.

**How it showed.** Copied data directories elected a leader. Before the operator recorded the loss, it fired cancel-on-disconnect or
closed the day, and five reports got ExecIDs that brokers had for other orders.

**Cause.** Such a leader cannot tell its disks from current ones, and `RecordDataLoss` raises only later IDs.

**Fix.** A matcher that has heard no gateway since it started runs no background step, reports no lost gateway and commits no held
copy, unless an operator closes the day, cancels, purges or resumes. Without a gateway nothing can trade meanwhile. Models that tested a
first fix found that the Ticks of the calendar, any operator command, and the suspension of an earlier recovery still caused reports.

**Test.** `DataLossScenarioTest.issuesNoExecIdBeforeALeaderOfRestoredDisksHasRecordedTheLoss` and
`expiresNoOrderAtTheEndOfTheTradingHoursBeforeAGatewayHasStarted` and
`reportsNoCancelBeforeAGatewayHasStartedAlthoughAnEarlierLossSuspendsTrading`.

**Cost.** After a start of the matchers alone, a scheduled close, its expiries and the day's archive, wait for the first gateway or such a command.
So do the cancel reports of `firms block`. The block itself is committed at once, and no broker is connected meanwhile. Letting it cause
reports would issue ExecIDs again if an operator blocks a firm before `force-recovery`.
