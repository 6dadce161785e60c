# Tests that changed with the Logon rules

A model made these changes. The allowing sentences of the interface:

- **A.** "where a Logout could do that, the connection is closed without one, or the reports in doubt repeat with 97=Y"
- **B.** "Only after such a move, after a gateway lost its disk, after a refused Logon, or across a sequence reset can a report repeat"
- **C.** Bugs 115 and 116, whose fixes delete the timeout of 1 s and the series of failed Logons.

## Repeat unconfirmed messages after a refused Logon

| test | before | after | by |
| --- | --- | --- | --- |
| `CountedLogoutScenarioTest`: the five cases that used `recoverFillsWithoutRepeatAtPrimary`. `SequenceRepairScenarioTest.numbersTheReplyOfAReturningGatewayAboveTheLogoutOfItsBackup` | No 97=Y at the same gateway, and two expected losses | 97=Y is allowed, and every fill must arrive | B |
| `RefusedLogonScenarioTest`: `keepsTheLiveConnectionIfTheLogonContradictsItsNumbers`, `numbersTheLogoutLikeAHeartbeatOfTheLiveConnection` (now `takesNoNumberOfTheLiveConnection`). `CountedLogoutScenarioTest`: `deliversTheFillsThatAHealthyGateway…`, both `repeatsNoFill…`. `SequenceRepairScenarioTest.skipsNoLeaseForALogonThatWasRefusedBesideALiveConnection`. `SessionMoveTest.refusedLogonAtBackupLeavesConnectionAndOrdersAlone` | A Logout, and a Heartbeat on the live connection | Closed without either | A |
| `RefusedLogonScenarioTest.sendsNoHeartbeatForARefusalAfterTheLogoutOfTheLiveConnection` | A Logout at once | `sendsTheLogoutIfTheLogonOvertakesTheClosingRecord`: once the connection has ended | A |
| `RefusedLogonScenarioTest.skipsNoLeaseIfTheLiveConnectionEndsDuringTheRefusal` | The Logout within 100 ms | Within 400 ms, after the retry | A |
| The cases that now call `waitForGatewayLoss` | A Logout within 1 s of the owner's failure | Once the owner is lost, which also fires cancel-on-disconnect | A |
| `SequenceRepairScenarioTest`: `repeatsAFillAtTheOperatorsNumberAfterARefusedLogon`, `numbersReportsAboveTheLogoutOfTheBackupAfterACrashInAnOutage` | The notice before its fill; the fill before the reply | Fill, notice and outcome repeat in order; the fill follows the reply | B |
| `CountedLogoutScenarioTest.drainsABrokerThatDoesNotAskForItsGap` | A Logout after 1 s of silence | A Logout once the TestRequest is answered, and otherwise the end of the stream | C |
| `SequenceResetScenarioTest.waivesNothingBehindAGapWhoseResendRequestCrosses…` | The request crosses the Logout | It crosses the end of the stream; same assertion | C |
| `SequenceRepairScenarioTest`: six cases of the series, four of which required a Logon at or above the old number to be accepted | Passed | Deleted. `acceptsABrokerWhoseLogonsAfterAScheduledResetWereNeverRead` stays as the known issue's expected failure. | C |
| `EndOfDayTest.resetsScheduledSessionAtNextLogon`, `SequenceNumberingTest.refusesStaleLogonAndAnswersBothGateways` | Relied on the rules before version 4 for a Logon in one step | The broker resets; a too low Logon is invalid, without a Logout | A, C |
