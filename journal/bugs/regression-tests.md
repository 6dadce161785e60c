# Which test holds each fault of fbf729a

## Problem

A test that was written beside its fix may pass without that fix. The journal recorded few of these tests as failing on
fbf729a, and some older tests were changed with the fixes. A model that wrote none of that code checked both.

## Method

The tests were copied into a checkout of fbf729a and run there. Reverting each fix was the alternative, but later work
depends on most of them. No node's code was changed. The checkout also got the test fixtures that they need, and the
simulator's link delays and failed `stat`. Its simulated `hasFile` returns false after a failed `stat`, as its real one does.

## Wrong answers and lost data

| fault | test | result on fbf729a |
| --- | --- | --- |
| A held cancel with a reused ClOrdID is resent at the backup | `HeldOutcomeScenarioTest.cancelsNothingAfterTheResendOfADuplicateCancelWasRejected` | Fails: an unsolicited 150=4 follows the 102=6. |
| A held duplicate is gap-filled | `HeldOutcomeScenarioTest.answersGapFilledDuplicates` | Fails: the cancel gets no outcome. |
| A cancel names a replace that got 380=4, in a resend | `ClOrdIdChainScenarioTest.appliesAResentCancelAfterTheRefusalIsReplayedFromTheJournal` | Both cases fail: "Unknown order". |
| The same after a delay or a reconnect | `ClOrdIdChainScenarioTest.reachesTheOrderThroughReplacesThatGotBusinessRejects` | All 8 cases fail: "Unknown order", already for the status request before the cancel. |
| A late copy names a ClOrdID that another order took after a close | `HeldOutcomeScenarioTest.sparesAnotherOrderThatTookTheOrigClOrdIdAfterAClose` | Fails: the other order is cancelled. |
| A late copy follows a replace of its order | `HeldOutcomeScenarioTest.rejectsACancelThatAReplaceHasOvertaken` | Fails: 150=4 with 38=300. |
| A notice for a superseded ClOrdID | `ClOrdIdChainScenarioTest.showsTheOrderInThePendingNoticeForEachOfItsClOrdIds` | All 8 cases fail: 37=NONE and 151=0, for 170 open. |
| An outage spans the close | `LeaderTasksTest.anOrderThatFollowsAnOutageAcrossTheCloseBelongsToTheNextDay` | All 3 cases fail: the day order fills. |
| One restored disk and one unmounted volume | `OldDiskScenarioTest.waitsForUnmountedVolumeThatHoldsOnlyCopy` | Fails: another entry replaces a committed one. |
| The same with 3, 5 and 7 matchers | `RecoveryGateTest.waitsForOriginalDisksOfReplacementsWhileAnotherMayBeOld` | All 5 cases fail: the replicas' states differ. |
| A matcher misses a second format | `ReformatScenarioTest.neitherCountsNorElectsMatcherWithOldData` | All 4 cases fail: it is elected. |
| A failed `stat`, on a real file system | `DiskTest.neverReportsAFailedStatAsAnAbsentFile` | Fails: no exception. |
| A failed `stat` of both checkpoints | `LogDamageTest.keepsBothCheckpointsAfterFailedStats` | Fails: the store opens. |

## Availability and cost

| fault | test | result on fbf729a |
| --- | --- | --- |
| Refusals go on after a pause of 4 s | `OutageRecoveryScenarioTest` | Misses its 2 s: 61,275 rejects by then, and 77,818 after 3 s. |
| A restarted leader deposes its successor | `RecoveryGateTest.keepsTermWhileLinksOfRestartedLeaderOpenOneByOne` and `keepsTermWhenRestartedLeaderHearsBareMajorityDuringCatchUp` | All 6 cases fail: the term goes from 2 to 1003. |
| One follower's disk is nearly full | `StorageBudgetTest.nearlyFullMatcherRestrictsOnlyWhileTheMajorityNeedsIt` | Fails: the order is refused with `STORAGE_BUDGET`. |
| No running matcher has an undelivered report | `UnrepairedReportTest.keepsItsLeaderWhileNoRunningMatcherHasAnUndeliveredReport` | Fails: the leader changes. |
| Reads of reports fail on all matchers | `RecordExchangeTest.retriesReadsThatFailOnEveryMatcher` | Fails: all three stop. |
| A FOK order after a mass cancel | `RequestCostTest.killedOrdersVisitNoCancelledLevelOfAnIndexedBook` | Both cases fail: 1,898 resumed steps, expected below 98. |
| A drained gateway keeps its port open | `StockEngineTest.quickFixJavaLeavesADrainedGatewayAndReturnsAfterTheUndo` | Fails: QuickFIX/J does not log on again. |
| Direct I/O with a heap buffer leaks | `DiskTest.leaksNoNativeMemoryForDirectIoWithAHeapBuffer` | Fails: 512 reads of 1 MiB leak 540 MB. |
| A preloaded class gets a silent logger | `NodeLoggingTest.givesEveryPreloadedClassALogbackLogger` | Fails: classes keep a `SubstituteLogger`. |
| Valid requests in bulk end in a Logout | `BulkRequestTest` | All three cases fail: two `Flooding:` Logouts, and a closed connection. |

- fbf729a has no `OutageImpact`, which the outage test asserts on. Its copy ran the same scenario with that release's
  request mix, and read the gateway's reject counter every 250 ms instead. It has one gateway and no CPU cost, so the
  target at the venue's size is left to [`bench outage`](../decisions/outage-recovery.md).
- `NodeLoggingTest` is skipped unless the modules are jars, so `mvn test` does not run it.
- `BulkRequestTest` came later, from the author of the [cost model](../decisions/cost-model.md).

## Tests that changed with the fixes

| test | change | as strict as before? |
| --- | --- | --- |
| `FloodRun` | It passes on the matcher's threading option. | Yes. Seed, rates, delays and latency limits are the same. |
| `FloodScenarioTest.slowsAFlooderToItsAllowanceWithoutALogout` | It expects no Logout instead of three, which is the new requirement. | Not quite. The 10,000 to 10,250 answers and the other sessions' latency are checked as before. But the flooder no longer reconnects, and the other tests of a reconnect moved to the separate allowance for invalid input. So none of them showed that a Logon restores no allowance for refusals and TestRequests. `SessionAdmissionTest.restoresNoAllowanceForRefusalsAndTestRequestsAtALogon` now does. With that bug planted, it alone failed of `SessionAdmissionTest` and `FloodTranscriptTest`. |
| `OrderCacheTest.keepsOpenOrdersAndDropsFinishedOnesOnlyAfterAWholeDayOfOthers` | Finished orders must survive 700,000 later ones and be gone after 1,950,000. Before, they had to be gone after 150,000. | Yes, for the new rule that a notice knows the day's finished orders. Both counts are still exact, and the unchanged `keepsItsSizeWhileOrdersComeAndGo` bounds the memory. |
| `OrderCacheTest.returnsEveryFieldAtItsExtreme` | The extreme LeavesQty is stored for an open order, and a finished one has an extreme finish time. | Yes, and it covers both kinds of entry. A finished order has no LeavesQty. |
