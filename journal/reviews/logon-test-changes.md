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

## Simulate scheduled resets, refused Logons and two kinds of stock engine

| check | before | after | by |
| --- | --- | --- | --- |
| `SequenceChecker`, repeats | Only after a move, a lost disk or a reset | Also after a refusal's Logout or an invalid Logon | B |
| `SequenceChecker`, gaps | Every number is filled | Except one for which the engine counted a refusal's Logout. At a scheduled reset, what waits behind a gap counts as never received. | A, B |
| `MessageRecorder` | A reject with 97=Y names a request from before a reset | Of any numbering | B |
| `SequenceChecker`, gap fills | A pending notice or reject may be gap-filled only after a takeover | Also if it was repeated with 97=Y | B: "its earlier number may be gap-filled" |
| `ExactNumberingChecker` | A gap fill as long as the lease is a takeover | Not before a refused Logon, if the session has more events than the lease. Such a gap fill covers repeated messages. | B |
| `RequestChecker` | A request that is not gap-filled needs an outcome | Unless its gateway may have failed before a reset. A pending notice still needs the loss of all copies. Only scheduled resets reach this, because the brokers settle before 141=Y. | "If the broker gap-fills a request instead": a reset resends nothing either |
| `RequestChecker`, `RESPONSE_TIMEOUT` | From the request's write | From the venue's repeated ResendRequest, if the broker's engine has discarded the first and so left its own gap open (seeds 7000000036 and 9200000696) | "A session's requests take effect in the order sent". Only the new engines reach this. |
| `SeedPlanner` | A broker that sends without reading may have a scheduled reset | It has none (seed 9200000028) | "A reset waives only the resend of reports already written to the broker's socket" |
