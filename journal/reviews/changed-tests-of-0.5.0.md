# Review: the tests and checks that changed in 0.5.0

A model which wrote none of the changes made this review, by reading the diff from 28ecaef4 to 5941d50c. It ran nothing.
Quotations are from the external interface. *Looser* and *weakened* mean that none of its sentences allows the change.
Added tests and assertions are omitted. No acceptance definition file or fixed seed changed.

| change | verdict | reason |
| --- | --- | --- |
| Known issue: a firm's flood of replaces waits in the socket, with its cancels | **Weakened** | The interface rules out "waiting in the socket for a fair share, wherever that would break the 2 s", and exempts only a firm whose "cancels alone" exceed its share. The flood's first responses were in time before. It replaces a worse bug, and has an expected failure. |
| Limit by design: a reset waives a suspended firm's repeats, and all but 64 runs of notices and rejects | **Weakened** | "A reset waives only the resend of reports that the broker has confirmed". It is better than 0.4.0, but an open bug: `ConfirmationScenarioTest.boundsTheRejectsThatRepeatAtEveryReset` asserts the loss as correct. |
| `guarantees.md`: a reset waives only what is confirmed | Stricter, but overstated | It omits those two exceptions, as does `fix-spec.md`. |
| Limit by design: a report that is discarded for its SendingTime can be lost | **Weakened** | Such a report "is not lost either". Bug 142 names a fix for the long resend, so that case is not by design. It has no expected failure. |
| `matching.md`: beyond 10,000 refills, an iceberg's hidden part trades ahead of later orders | **Weakened** | "every refill goes behind its price level". It is the cost of bug 148, and a known issue without an expected failure. Neither `ReferenceModel` nor `BookChecker` has the rule. |
| Bug 178: a status request can still get 380=4 and then its answer | Open bug | "While a majority runs it gets one response, not two." The README names it for old orders, but `known-issues.md` does not. It has no expected failure. |
| Known issues: requests at a paused gateway after 141=Y or beyond about 1,800, a Logout before a cancel's outcome, `max_executed_notional` in a large uncross, a journal's growth, a learner that missed a recovery of 0.4.0 | Open bugs | The review found no expected failure for any of the five. The one in `SequenceRepairScenarioTest` became an assertion for the scheduled reset only. |
| Known issues: a trade cancel in a pending notice, the limit at 150,000 requests/s, notices in one rolling restart, a spare node's settings, a full HTTP port, C1 characters in exports | Open bugs | None has an expected failure. `RollingRestartTest` showed the third once, and its assertions are unchanged. |
| Known issues: an endless resend of version 4, `export` after a loss, a late expiry's date | Open bugs | Each has an expected failure. |
| `CancelChecker.mayExceedDailyLimit` | **Looser** | In every seed with auctions it excuses any unsolicited cancel of a sell whose firm has a daily limit, at any time. Bug 153 needs that only in an uncross of its symbol. The unchanged `FirmChecker.checkExecutedNotional` still omits auction sells, so the simulation does not check that fix. |
| `AuditAfterResetTest.printsSeqNumThatWasResent` | **Looser** after a kill | The expected exit code now comes from the command's own text, so a repeat without a stated doubt passes. Without a kill it requires 0. |
| `LogoutScenarioTest.sendsAllReportsOfAMassRequestBeforeTheLogout` waits 2 s instead of 1 s | **Looser** | The extra second is for an unanswered TestRequest, but the reports get it too. An assertion of their count after 1 s would keep the limit. |
| `ReportRepairTest.purgeStopsAtAnUnconfirmedReportThatStays` | As strict as 0.4.0 | A purge still deletes status answers and refusals that were written but not confirmed. The test that forbade this was new, and was changed with the rule. |
| `BookChecker`, `Peak` | Allowed, slightly wide | An uncross takes the visible part, and "every refill goes behind its price level". The exemption for an order's consecutive fills ends only at an acceptance, so it can span two uncrosses. |
| `AuctionTest.largeUncrossKeepsItsPriceOverSeveralEntriesAndHonoursCancels` runs version 5 | Allowed | The change "uncrosses the book at one price". `UncrossAllocationTest` covers version 6, where that cancel is too late. |
| `ReferenceModel`, `ModelComparison`, `MatchingPropertiesTest`, `OrderHistoryTest`, `MatchingFixture` | As strict | Version 6 is a further property, and the earlier ones keep their seeds. With a daily limit, version 6 finishes bulk cancels before an uncross, so their overlap is not compared. |
| `DefinitionRunner`, `FixClient.expectMessage`, `FloodTranscriptTest`, `AuctionBroker`, `ProbeSession`, `FloodBroker`, `RecordsPropertyTest` skip or answer TestRequests | Allowed | A broker confirms "by its answer to a later TestRequest". `FixClient` accepts any number of them. **Clients:** while a report is unconfirmed, a TestRequest precedes the answer to a Logout, which takes 1 s if it is ignored. Sessions with cancel-on-disconnect and open orders are exempt. The interface does not say so, and 11 stock definitions needed the exception. |
| Higher MsgSeqNums or an added confirmation in `BrokerCasesTest`, `SequenceRecoveryTest`, `SessionMoveTest`, `TradingDayTest`, `RecordsTest`, `ArchiveTest`, `EndOfDayTest`, `ResponseBlockTest`, `ReportRepairTest`, `TestSession` and the other scenarios of Logouts, Logons and storage limits | As strict | They follow that TestRequest, and remain equalities. |
| Repeats after a reset in `HeldCancelTest`, `SessionPolicyTest`, `ReportIndexTest` and the scenarios of resets, repairs, suspensions and data loss | Allowed | "The others repeat." `DataLossScenarioTest` exempts one exact report. **Clients:** one that closes its socket and logs on with 141=Y first gets its old reports, with 97=Y. One that never answers a TestRequest gets all of them at every reset. |
| Two deleted tests of `SequenceResetScenarioTest` | Stricter | `ConfirmationScenarioTest.takesNeitherHeartbeatsNorALogoutForAConfirmation` replaces them. |
| `FixSessionRecoveryTest`: a received request executes although a gap fill covers it | Allowed | "If the broker gap-fills a request instead, the venue's reports and a status request tell whether it executed." **Clients:** an order that was stored during the Logon and is resent 2 s later is now refused. |
| `FixSessionMoveTest`: a BusinessMessageReject replaces a Reject after a drain's Logout | As strict | A resend recovers it, and the comparison is exact. |
| `FencingTest`: a repeated `replace-matcher` is refused | Stricter | "Once it has exited with 0, the old process and its disk never count again". **Scripts** need `--announce`, although the interface says "As before". |
| `DropCopyTest`, `ChangeSetTest` close the day before a session changes its firm or kind | As strict | The assertions are the same, and new tests cover the refusal. |
| Version 5 for 4 or the latest in `FencingScenarioTest`, `GatewayMembershipScenarioTest`, `ClOrdIdChainScenarioTest`; stepwise upgrades in `SessionVenue` | As strict | A node links only to the adjacent release. |
| `SiteScenarioTest` looks for the copy before the notice | As strict | A notice before the copy fails. It no longer requires the file at the notice, since the copy can be committed by then. |
| `SeedPlanner`, `ReclaimScenarioTest`, `MoveGapScenarioTest`, `HeldRequestTest`, `QuarantineTest`, `ReleasedDataTest`, `SystemdWatchdogTest` | Stricter | Seeds with a scheduled reset gain brokers that do not read. Expected failures became assertions, and cases were added. |
| `record_release.py` no longer exhausts the reserve | As strict | The earlier releases' recordings are unchanged, and still tested. |
| `MatcherLoad`, `GatewayLoad` end all drivers' phases at the first overload | Changes a measurement | Rates in an overload are not comparable with those of 0.4.0. |
| `OrderHistoryScenarioTest`, `LateLeaderRecoveryTest`, `RecordStreamTest`, `FixPortTest`, `DeliveryTrackerTest`, `RollingRestartTest`, `MatcherMember`, `SimulatedDisk` | As strict | Only fixtures, signatures or messages changed. |
| New refusals that the interface does not state | **Clients** | A feed connection's 17th different depth gets 281=5, and a learner limits failed logins. `close-day` is refused while an uncross is due. A mass cancel for all symbols is refused if its currency or MIC fits only some. After `force-recovery`, `term` exceeds 32 bits. |

## The later changes

Another model, which wrote none of them, read these. `LogoutScenarioTest` has its limit of 1 s for the reports again.

| change | verdict | reason |
| --- | --- | --- |
| `ApplyConfigTest` expects a refusal "until the close", and closes the day | Stricter | It adds the refusal of bug 156, and shows that the instrument's conflict has ended by itself. Every earlier assertion remains. |
| `ReportIndexTest`: the silent session keeps its expired day and its 39 status answers | As strict | Both lists are compared exactly, and the confirming session's counts are unchanged. "No committed report is ever lost." The stored bytes of the first day are no longer compared, since only one session has them. |
| `BackupTest` and `RecordsTest` confirm their reports before a reset, with a HeartBtInt of 5 s | Allowed | "The others repeat." The assertions are unchanged. Neither test covers an audit of unconfirmed repeats, which `AuditAfterResetTest` does. |
| `FixClient` counts a message with 43=Y, 97=Y and the next number as new | Allowed, slightly wide | A repeat "under a new sequence number" has 97=Y, and every later number is still checked. It applies on any connection, not only after a reset. |

## The looser checks, corrected

The model of the last section made these changes, so they have had no review.

| check | now |
| --- | --- |
| `CancelChecker.mayExceedDailyLimit` | `DailyLimitCancelChecker` needs an open buy above the sell's price, and a limit that the firm could pass at the highest bids. It does not tell the uncross from the rest of its auction. |
| `FirmChecker.checkExecutedNotional` | It counts the sells of auctions. |
| `TradingHoursChecker` | A static band no longer excuses an uncross outside the hours. In a seed with a new calendar, it omits the reports of the time in which either may apply, and does not require a status message for each phase. |
| `AuditAfterResetTest.printsSeqNumThatWasResent` | After a kill, the expected exit code follows from the matchers' backlog of the session before the reset. |
| `TradesTest` | It asserts the order of the feed's messages up to the trade cancel, and up to the new definition. |
| The refills beyond 10,000 a second, the daily limit in a long uncross, C1 characters, `export` after a loss and a late expiry's date | Fixed, as bugs 270, 153, 171, 245 and 246. `IcebergTest` no longer requires that 500 FOK orders without credit all execute: no bound on the trades can keep both that and "every refill goes behind its price level". |

With these checks, 418 of the first 420 market seeds pass, and 48 of those 420 change the calendar. Neither failure is in CI's range. In 40000000212 a day order fills 2 ms before a close that an outage has
deferred by 1.4 s. That fits the rule of bug 150, which the check of a fill after the close does not know. 40000000245 has a late response after a matcher's pause, and is not traced.

## The changes with the second fixes of bugs 139 to 142, 148, 185, 245 and 248

Reviewed by a model that wrote none of them, from the diffs of the tests and checkers.

| change | verdict |
| --- | --- |
| `CancelChecker`, `FirmChecker`, the static band in `TradingHoursChecker`, `AuditAfterResetTest`, `TradesTest`, `DefinitionRunner` | Stricter. |
| `ConfirmationScenarioTest`, `SequenceRecoveryTest`, `TradingDayTest` expect more repeats with 97=Y | Required: "A reset waives only the resend of reports that the broker has confirmed... The others repeat." |
| The MsgSeqNums in the conformance tests | As strict. They follow the Logout that is answered at once. |
| `TradingHoursChecker` omits the reports during a change of the calendar | Allowed only in the seeds with such a change, which are new. Either calendar can apply then. |
| `IcebergTest` expects refusals beyond a firm's overdraft of refills | The old test accepted trades out of priority, against "every refill goes behind its price level". The new one compares each order's fills with version 5's. The refusal is a new limit, which the interface does not name. |
| `RefusedReplaceNoticeScenarioTest` only forbids a wrong notice | It replaces an expected failure, so no passing check was loosened. But the notice is now withheld, against "every request still gets a response within 2 s". That belongs to bug 182, which is open. |
| `BackupTest` and the reproduction of the move after a restore expect exit code 1 for the date of a loss | The reproduction required 0 for a date that had lost five trades, against "exits 0 only for a provably whole date". Its replacement still requires the surviving rows. |

## The link of a repeated reject (bug 310)

By a model that did not write the change.
Reviewed by reading only.

**Both failures were the harness's.** INTERFACE.md permits these repeats and gap fills.
- Seed 10000159: #406 and #412 repeat rejects #206 and #221, but were linked to later requests #289 and #296.
- Seed 6000000039: #9609 repeats the reject of #3167, but was linked to #7564, sent after that number was gap-filled.

**The harness is slightly less strict**, only where requests share MsgSeqNum, ClOrdID and type. It can now hide:
1. ILLEGAL_REPEAT of the later reject: it is compared with the first, which a reset always follows.
2. REQUEST_LOST or REPORT_GAP_FILLED for the earlier request, which is credited with the later reject's repeat.

A legal gap fill of the later reject can now fail falsely.

Such rejects are indistinguishable by body; ExecutionReport links are unchanged. Accept, recording these limits. Preventing such collisions in the generator would remove them.

## The changes from 271030bc to 9c598929

Reviewed by a model that wrote none of this release up to then, from the diffs. It also read four fixtures since 28ecaef4 that no review had covered.

| change | verdict | reason |
| --- | --- | --- |
| `ReportIndexTest`, `ReportRepairTest`: a purge also deletes unconfirmed status answers | **Looser** than 271030bc, as strict as 0.4.0 | No sentence allows it: "every answer can be resent". It takes an operator's command on a disabled firm, and is a stated limit. Both lists are compared exactly, and the unconfirmed order reports must stay. |
| `FencedRequestScenarioTest` expects 35=9 instead of 150=4 for a cancel without a notice after 141=Y | Allowed | "A cancel is never given up on" is said of one that gets a notice, which still needs 150=4. The other one is like a gap-filled request, of which "the venue's reports and a status request tell whether it executed". It still needs exactly one outcome. One case takes its expectation from whether a notice came, so it does not require that notice. |
| `SegmentCompressionTest.aReplayWaitsForTheCompression` | As strict | It moved into a helper, with the same limit of 8 and the same comparison of the reports. |
| `RequestCostTest.cancelByAnUnknownOrderIdIndexesNoOrders` uses carried-over orders | Stricter | Only those were indexed, so the old form passed without the fix. The limit is the same. |
| `AuditAfterTakeoverTest` | Stricter | An expected failure became an assertion on every notice and reject. The assertion that the next date has the last response described the bug, and is now an expected failure of the opposite. |
| `BackupTest` | As strict | It adds the expected failure of bug 308. Its unchanged exit code 0 asserts that bug, and must go with the fix. |
| `FullDiskRestartScenarioTest`, `HeldCopyScenarioTest` | Stricter | Two expected failures became assertions. |
| `BacklogScenarioTest`, `ConfirmationScenarioTest`, `LearnerLogTest`, `SimulatedLearner`, `DataLossRecoveryTest` | Stricter | They only add cases. |
| `MessageRecorder` | Was looser, now as strict | A repeat belongs to the latest rejected request again, unless that reject has a higher number or this connection has repeated it already. That restores both checks of the last section. `MessageRecorderTest` has the cases. |
| `NassauFeedReader` | Stricter | It compares the templates of consecutive messages, where it took the first of one template. |
| `ScheduledAuctionFeature` | Stricter, with one gap | The first calendar has the same draws as before. A quarter of the market seeds may now change it, and those seeds no longer require a status message for each phase. |
| `state-layouts.txt` | As strict | It only adds regions. No version or constant of an existing one changed. |
| `SessionVenue` | As strict | It upgrades through each version, answers the last TestRequest instead of the first, and has two new helpers. No assertion was removed. |

## The changes from 9c598929 to 3ca891f3

Reviewed from the diffs by the model of the last section, which wrote none of these. Its own changes of the checker are in [another review](wide-checks-of-0.4.0.md). The only one that loosens a check is [bug 351](../bugs/bug-351-checker-ignores-deferred-close.md).

| change | verdict | reason |
| --- | --- | --- |
| `OverloadRun` gives the followers the leader's costs | Stricter | It changes a fault test's workload to the one that failed more often, in 7 of 12 seeds against 2 of 16. The limits are the same. |
| Two cases of `ConfirmationScenarioTest` create the new fill before the resend | Allowed | They are about a report that passes a resend, and now have one. The repeats that they assert are the same. Reports ahead of one that follows the resend no longer repeat, since the engine has read them. |
| `ConfirmationScenarioTest.repeatsFromALaterReportOnEachConnectionOfASlowEngine` | Stricter | It has two connections instead of three, but also 6,000 fills and a limit on the duplicates. |
| `ReusedClOrdIdNoticeScenarioTest`, `EndOfDayTest`, `BackupTest` | Stricter | Expected failures became assertions. That of the endless resend now activates the latest version first. `BackupTest` takes its expected exit code from the backup's time, for a run across midnight. |
| `ReleasedDataTest`, `StandbyTest` expect a warning of the loss in an export after a restore or a promotion | As strict | The rows are compared as before. `StandbyTest` accepts the export with or without the warning. **Scripts:** such an export of the backup's date now exits with 1. |
| `CanStopCommandTest` drops the case of a leader of release 0.3.0 | Allowed | That release cannot link. A follower that the leader does not report as healthy still does not count. |
| `RowWriterTest.writesSmallDecimalWithoutExponent` no longer requires a comma after the number | Slightly wide | The test is new, and still fails on an exponent, but not on trailing zeros. |
| `OverloadOnsetScenarioTest`, `OverloadMonitorTest`, `FencedRequestScenarioTest`, `HostEnvironmentTest`, `LearnerLogTest`, `DataLossRecoveryTest` | As strict | They add cases or move code into helpers. |

## The checker's changes of 9797f60c and 19f65d6e

A model that wrote none of them read their product code and their new tests.

| change | verdict |
| --- | --- |
| `TransactTimeChecker.mayBeDeferredUncross` | Looser, and allowed: "the auction's scheduled end uncrosses the book at one price". It needs an auction fill, an end that was due by the close, and a close that may still be pending. Its test negates each of the three. |
| `TradingHoursChecker` times a drop copy's response by its TransactTime | The earlier link named another session's request, so it checked nothing true. |
| `Peak` reads a fill's own time | A correction. The rule is unchanged. |
| `MessageRecorder`, `GatewayRecords` and the quarantined cancel | Stricter. |
