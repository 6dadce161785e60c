# Review of the test changes for bugs 113 to 133

A model made this review, and wrote none of the code. It compared the seven `*-test-changes.md` lists with `git diff -M 11ad1b87 main`,
mostly from the diff hunks alone, and ran no build or test. A looser check needs a sentence of INTERFACE.md or of an issue.
"As strict" includes stricter.

## Looser and NOT allowed

1. **A cancel of a repeated ClOrdID gets no pending notice.** This covers the checker's `RESPONSE_TIMEOUT` exception
   (`mayNameAmbiguousClOrdId`), the three listed cases of `ClOrdIdReuseScenarioTest`, `describesTheOrderOfItsOutcomeAfterAMissedClose`,
   and `namesRepeatedClOrdId` in `OutageOutcomePropertyTest`. The interface says "every request still gets a response within 2 s" and
   "A cancel is never given up on: it gets the pending notice". Bug 117 forbids a notice for another order; it does not permit omitting
   the notice. The exception also covers ClOrdIDs that never got 380=4, and runs without any close of the day.
2. **`OutageImageScenarioTest.appliesALateCopyWhoseNoticeTheImageLacks` became an expected failure.** A cancel that got 150=6 no longer
   cancels its order, although a copy survives. The interface says that a notice "is followed by exactly one outcome", and that an overtaken
   cancel "still cancels the order that it named". Issue 33 restores the test of bug 118, but does not waive this one. The limit is new:
   the row "An old gateway disk" of docs/guarantees.md at 11ad1b87 names reused numbers and repeats, and no lost cancel.
   If the two tests cannot both pass, the interface must state the exception.
3. **`InjectedVenueEvents.maySuspendFirms`, also used by `RecordingChecker`, is too broad.** It takes no firm and has no end time.
   After one logged suspension, it excuses unrequested cancels, lost connections and late responses of every firm for the rest of the run.
   Sentence S covers only the suspended firm. Restrict the exception to that firm and to the duration of its suspension.
4. **The case of `hasRoomForTheCancelsOfARestrictedFirm` with 30 Parties in an outage is deleted.** Its successor,
   `appliesEveryCancelWithANotice…`, requires a Logout in an outage for a firm that sent only accepted orders and valid cancels.
   S applies "only if a firm's refused requests" would fill the disk; otherwise "Sessions stay logged on, during the outage".
   Sentence T omits "refused", but lets the tests only follow the interface. If this suspension is intended, S must say so.
5. **`ReleasedDataTest.checkResend` skips new reports with 97=Y for every archive,** the clean ones included, without checking their
   content or count. Sentence B does not list a gateway crash with an intact disk, and the list cites no sentence. That 0.3.0 does the same
   was not verified, and is no such sentence. At least restrict the filter to the archive that needs it.

## Allowing sentences

- **A** (interface): "where a Logout could do that, the connection is closed without one, or the reports in doubt repeat with 97=Y".
- **B** (interface): "Only after such a move, after a gateway lost its disk, after a refused Logon, or across a sequence reset can a report repeat".
- **C** (issue 33): "Fix bugs 113 to 133 … most rows have … a proposed fix". This allows by reference: rows 115 and 116 cite sections 2b and 2d
  of the triage, which say "delete the 1 s timeout" and "Delete the series".
- **R** (interface): a "status request that no matcher has seen gets BusinessMessageReject (j) with 380=4 … It never executes."
- **S** (interface): "Near a storage budget, too, every answer can be resent. Only if a firm's refused requests would otherwise fill the disk
  are its open orders cancelled, with reports, and its sessions logged out with the cause."
- **T** (issue 33): "Delete the unstored answers. INTERFACE.md says what a firm gets that would fill the disk, and the storage tests may follow it."
- **U** (interface): "With the same exception, it is used up. That of a new order with 380=4 stays free."
- **V** (issue 33): "stop serving cluster versions below 4, and delete the code that exists only to run beside those releases or their commands …
  Tests and scripts of mixed versions move to 11ad1b87."

## Verdicts

| list | change | verdict |
| --- | --- | --- |
| catch-up | `CanStopCommandTest` | Looser, allowed by V |
| catch-up | `CatchUpWindowTest` | As strict |
| catch-up | `LateReportScenarioTest` | As strict |
| catch-up | `OverloadScenarioTest` | Looser, allowed by R |
| catch-up | `OutageHistoryScenarioTest` | As strict: new since 11ad1b87. Its first version was not examined. |
| ClOrdID | `OutageImageScenarioTest` | **Looser and NOT allowed** (2) |
| ClOrdID | The first use keeps the ClOrdID, in three scenario classes and the property test's model | As strict: the expected values follow U |
| ClOrdID | Scripts `cancel_of_refused_order_cancels_other_order`, `held_cancel_cancels_other_order` | **Not examined** |
| ClOrdID | No notice for a cancel of a repeated ClOrdID | **Looser and NOT allowed** (1) |
| ClOrdID | Four tests whose duplicate now names a day order or a finished one | As strict in their assertions. Their inputs avoid finding 1; restore them with it. |
| ClOrdID | The checker's `RESPONSE_TIMEOUT` | **Looser and NOT allowed** (1) |
| Logon | 97=Y at the same gateway | Looser, allowed by B. The expected losses are now passing assertions. |
| Logon | No Logout or Heartbeat beside a live connection | Looser, allowed by A |
| Logon | `sendsTheLogoutIfTheLogonOvertakesTheClosingRecord` | Looser, allowed by A |
| Logon | The Logout within 400 ms instead of 100 ms | Looser, allowed by A |
| Logon | `waitForGatewayLoss` | Looser, allowed by A. `numbersTheLogoutAboveTheLease…` now expects a cancelled order, so it no longer shows that the refusal changes no order. |
| Logon | The order of the repeats in two cases of `SequenceRepairScenarioTest` | Looser, allowed by B |
| Logon | `drainsABrokerThatDoesNotAskForItsGap` | Looser, allowed by C |
| Logon | `waivesNothingBehindAGap…` | As strict |
| Logon | Six deleted cases of the series | Looser, allowed by C |
| Logon | `EndOfDayTest`, `SequenceNumberingTest` | As strict: the set-up and expected values follow A and C |
| market data | `SeededBugTest` | As strict. By the list, nothing plants `FEED_TIMED_OUT`. |
| membership | `StoppedClusterTest` | As strict |
| records | `ChecksumGuardTest`, two upgrades, one retirement | As strict, under version 4 (V) |
| records | `CopyHolderScenarioTest` | As strict, under version 4 (V) |
| records | `ClusterClientTest` | Looser, allowed by V |
| records | `EntryProposerTest` | Looser (a total instead of each length), allowed by V |
| records | `JournalFaultsTest`, both changes | As strict |
| records | `ForceRecoveryTest`, `RegulatoryFieldsTest` | Looser, allowed by V |
| records | `LateResponderTest` | As strict |
| records | `TrailAmendmentTest`, `ReportRetentionTest`, `ImportedSessionsTest` | Looser, allowed by issue 33's bug 129, whose defect is the exit code 0 |
| records | `TrailCheckTest` | Looser, allowed by bug 129: `ReleasedDataTest.checkAudit` requires exit code 1 |
| records | `JoinedDayCheckTest`, `PendingStatusCheckTest` | **Not examined** beyond their deletion with their classes; nor whether `OldRecordCheck` fails every such date |
| records | `ReleasedDataTest`, exports | As strict: the expected values follow bugs 125 and 129 |
| records | `ReleasedDataTest.checkResend` | **Looser and NOT allowed** (5) |
| storage | `storesNoMoreOfAnOutageThanFits` | Looser, allowed by S and T |
| storage | `hasRoomForTheCancelsOfARestrictedFirm` | **Looser and NOT allowed** (4) |
| storage | 10,000 refusals instead of any number | Looser, allowed by S and T |
| storage | The set-up of `…AfterAFlood` | As strict |
| storage | `refusesNoRepeatOfAnExecutedRequest…` | Looser on storage, allowed by T; stricter on outcomes |
| storage | The reports of futile and invalid mass cancels | As strict |
| storage | `endsMassStatusAnswersOnceTheirFirmIsRestricted` | Looser, allowed by T |
| storage | `StorageBudgetTest` | Looser, allowed by T: 100,000 answers relied on unstored ones. S should also name answered status requests. |
| storage | `FloodTranscriptTest`, `SessionAdmissionTest` | Looser, allowed by T |
| storage | `RecordingChecker`, `InjectedVenueEvents` | **Looser and NOT allowed** (3) |
| storage | Script `outage_lifts_storage_restriction` | **Not examined** |
| storage | `DropCopyStatusScenarioTest` | As strict |
| storage | `MatchingFixture.onReport` | Looser, allowed by "150=I with the order's current 39, 14 and 151" and bug 123. It could be restricted to drop copies. |

## Unlisted changes

**`MinorityFaultSchedule` repairs the learners before the Logouts: as strict.** 11ad1b87 had no learners. The matchers' faults still last
through the audit, and no assertion changed. Brokers get no report of the cancels at their Logouts, so `FeedChecker.checkOrders` accepts such an
order's absence only if it is in `lateRemovals`. A subscriber that resumes from a later snapshot would miss that removal, which is consistent with
the missing order of seed 7000000109. The seed was not rerun, so that cause is inferred. This schedule does not test learner faults during the Logouts.

Other unlisted changes were not reviewed systematically. These were seen:

- The checker lost `mayMissUnjournaledCopy`, and rows 1 and 3 of section 3.1 of the triage are restored: stricter.
- `PipelineTest` lost its two tests of shards: allowed by issue 34, "keep the symbol shards only as a patch".
- The checker's new rules for reuse after 380=4 (`mayBeReused`, `mayFollowItsReuse`, `mayYieldToReuse`) add exceptions to
  `WRONG_DUPLICATE_HANDLING`. Whether U covers each of them was **not examined**.
