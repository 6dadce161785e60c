# Reviews of changed tests and of proofs

A model that wrote none of these changes read them, and every other removed line of a test or checker since 0fc5799f, except
in the scripted broker, the release recorder and the generator's field formats. It ran nothing for the review.
A second such model read the diffs of the later changes, and ran nothing either. Of the narrowed checkers in a33a7776, it
reviewed only the two exceptions named below. A third read the rest of that commit, and [the changes after 58902170](#changes-after-58902170).
A fourth read [the third's own changes, and the last ones](#the-narrowed-checkers-and-the-last-changes).

## Not accepted

| change | why |
| --- | --- |
| [A just-formatted disk](../bugs/bug-022-one-old-disk.md) cannot be fixed | The two histories are indistinguishable, but only if a new cluster starts with a bare majority, which the interface does not require. It is a trade-off against availability, and acdc40e3 has since fixed the bug. |
| [Refusals at the storage limit](../bugs/bug-033-refusals-fill-the-disks.md) | Right for the ClOrdIDs of refused replaces. It does not cover 380=0 for a valid cancel after 2,000 invalid ones: one cancel per live order is bounded, and "a cancel is never given up on". 55af50b8 followed: its test requires that valid cancels apply after the invalid ones, also through an outage. Its product code was not reviewed. |
| `version4AgreesWithReferenceModel` | Less strict: under the version that runs, requests with only an OrderID and the gateways' refusals are not compared with the model. They are since d44ca140, which skips only requests with an empty ClOrdID. |
| [Cancel-on-disconnect after an outage](../bugs/bug-108-gateway-lost-in-an-outage.md) cannot be earlier | Holding requests for 0.5 s would do it, so this is a trade-off too. |
| A wrong notice for a duplicate, and none for an order that is still loading | Their entries name designs that were not built. The proofs hold only for a missed close and for evicted orders. |
| `ClOrdIdChains.mayBeReused` | Narrower than the exception that it replaced, but not allowed: "A ClOrdID belongs to its session for the trading day". It was kept for [a bug](../bugs/bug-held-clordid-after-missed-close.md) that is now fixed. Its comment now cites a gateway's wrong clock, but the code requires neither a wrong clock nor a missed close: any earlier close excuses the reuse, once the order has ended, of a ClOrdID whose cancel or cancel reject came on a later connection. So seeds would miss that bug's return, which only scenario tests guard. The wrong-clock case is not among the known issues. It has since been removed, and the seeds of CI pass. |
| The adapted reproduction of a refused unsubscription, as evidence of the fix | Less strict: one reject with any 380 other than 4 passes it, whatever its text and whatever follows. `LateRequestScenarioTest.saysThatATransmittedUnsubscriptionMayStillTakeEffect` does assert both codes and the text of 380=0. |

## Accepted

| change | why |
| --- | --- |
| [Gap-filled answers](../bugs/bug-107-unstored-answers-gap-filled.md) and the [fair share](../bugs/bug-106-slowly-read-session-is-late.md) | Right for unbounded input. The thresholds are a policy: neither proof shows that they must be this low. |
| A restored gateway image | Right, since an intact disk must give exact numbers. |
| An interrupted Logon | Right: a commit and a socket write cannot be atomic. |
| Failed Logons after a scheduled reset | Right with one more premise: the gateway may have seen Logons 1 and 2, but an unanswered Logon "changes nothing". |
| `FloodScenarioTest`, `SessionAdmissionTest` | They held the rule of 100 refusals a second, which broke the 2 s. An upper bound and the other firms' latency stay. |
| `SessionAudit`, `AttributesTest`, `RegulatoryFieldsTest`, `AuditRecordTest`, `ReleasedDataTest` | Stricter. |
| `RecordsTest` | Every row is still compared, and the new exit code is asserted with its text. |
| `OperatorTest`, `StorageBudgetTest`, `ArchiveTest`, `RequestCostTest`, `RunningClusterTest`, `ReclaimScenarioTest` | As strict. |
| `ChecksumGuardTest` | Both cases assert the same, now on a cluster. |
| `MessageRecorder.findRejectedRequest` | It links a repeated BusinessMessageReject across a reset, which the interface allows, and drops no check. |
| `CancelChecker.coversOrder` | An overtaken mass cancel spares an order with a later accepted replace, as the interface says of a cancel. |
| A held cancel on a lost disk, and one behind an unreachable request | Right: nothing records the first, and two promises conflict for the second. |
| 100,000 orders in `StorageLimitScenarioTest`, and smaller reserves in gateway fixtures | Set-up only. The fixtures use reserves of 32 and 64 KiB, so they do not test the default of 8 MiB. |
| 380=0 for a transmitted subscription | Allowed: "a request that a matcher may have seen cannot truthfully be refused". |
| `confirm-disks` before a first start with a bare majority | Allowed: `local up` "Starts every node of `DIR/cluster.toml` that is not running", and no sentence promises a first start with fewer. `ReformatScenarioTest` changes only its set-up. `RecoveryGateTest` also asserts the wait and its reason, and its expected failure became a check that no leader is elected. The changelog has the new step. |
| A reproduction that waits for cluster version 3 or later | Set-up only: an upgrade now activates 4 directly. |
| `GatewayFaults.mayDeferCancels` | Allowed: "After the Logout of a drain or a move, cancel-on-disconnect fires when the reconnect timeout passes without a Logon, and not before." Stricter than before, when these seeds had no cancel-on-disconnect, and false in real runs. It is wider than that sentence: a move excuses every session's current connection at every gateway, however and whenever it ends. Seeds check neither that the deferred cancel fires nor that it waits. It has [since been replaced](../decisions/strict-checks.md#drains-and-retirements). |
| `repeatsReportsWithPossResendAndOriginalExecIdAtAResetSoonAfterAConnectionLoss`, in place of an expected failure | Less strict, and allowed: "Only after such a move, after a gateway lost its disk, or across a sequence reset can a report repeat under a new sequence number. It then carries PossResend(97)=Y and its original ExecID". "A reset waives only the resend of reports already written" limits what may be dropped. The check of 97=Y stays, and the fill's ExecID and a crash are new. The repeats were reclassified, not fixed. |
| `RENUMBERED_END_RUN` leaves `state-layouts.txt` | No released format changes: e4be452, fbf729a and 0fc5799f lack the region `sequence-runs.notices`. |
| [A pending status before version 4](../bugs/bug-086-audit-pending-status.md) cannot be restored | Right once only the archive has the day, given the entry's premise that it does not record the connection, which was not checked. While the day is retained the matchers still have the status, so for that time a fix is unbuilt, not impossible. |

## Changes after 58902170

These were read, and not run for the review.

| change | verdict |
| --- | --- |
| The rest of a33a7776 | Accepted: each check is as strict as before, or stricter. `LeaseUsage` excused a lost session in a healthy cluster once 48 requests were unanswered, and a move excused every session at every gateway. Both are now narrowed. A session that only asks for resends still has no time limit if another one reads slowly. |
| `HeldCopyScenarioTest` logs on before it expects the copies behind a damaged one | Accepted. Less strict in time, but the earlier test required an overtaking that the interface allows only at a Logon. Those cancels can now wait while their orders trade. |
| An IOC order in place of a gauge in `GatewayLossScenarioTest`; `ScriptedClient`'s timer | Accepted: it asserts the promise itself, and the timer is set-up. |
| No Logout of a drain during an outage | Accepted: stricter, and "Sessions stay logged on, during the outage". |
| `ChecksumGuardTest` and the matcher's `StorageBudgetTest` name cluster version 2 | Accepted: no assertion changed. The budget test therefore says nothing about the version that runs. |
| [`audit --date` fails where it cannot know a fill's status](../bugs/bug-086-audit-pending-status.md) | Accepted, given that the archive does not record the connection. The printed line can still differ from the message, and the command says which. |
| A forced recovery stops the gateways, and their records count as lost | Accepted: the procedure empties those disks, and held cancels must still survive in the seeds. `DataLossScenarioTest` now compares the ExecIDs themselves, which is stricter. |
| A skipped lease after a gateway stops in an outage | Accepted: the interface asks only for a Logon "numbered above everything sent before". It gives up the manual's exact numbering there. The exception is too wide, since the fault of one follower suffices. It was also too narrow for seed 5000498, whose outage outlasted its faults. |
| `BrokerSession.isKeepAlive` | Accepted: such a SequenceReset changes nothing. No check notices one that is sent without a stall. |
| One more repeat with 97=Y in `SequenceResetScenarioTest` | Accepted: it is across a reset, and asserted. |
| 200 ms for writes of 15 ms in `ElectionTest` | Accepted, though looser: the old limit held for 18 of 40 seeds and is no promise. The manual's figure was corrected, not met. |
| [An image from the start of an outage](../bugs/bug-068-restored-gateway-image.md) cannot be detected | Accepted, as long as a crash with a healthy cluster must repeat no report. |
| `OutageImageScenarioTest` in place of `dropsALateCopyWhoseNoticeTheIntactJournalLacks` | Accepted: such a cancel "may be overtaken". A gap-filled cancel without a notice can now execute after a status answer showed its order as open. |
| What `audit` cannot know [after a lost disk](../bugs/bug-audit-omits-responses-after-takeover.md), and [a joined day without an expiry](../bugs/bug-078-first-export-after-upgrade.md) | Accepted. |
| [Numbers that a crashed gateway did not resend](../bugs/bug-087-archived-audit-number.md) | Accepted only for the batch that was being written. The rest is unbuilt, as the entry says. |
| [A reset stands if its gateway is lost](../bugs/bug-logon-interrupted-after-acceptance.md) | Accepted. |
| The other connection must close before the reply (same entry) | Not accepted as a proof. It assumes that a move from a reachable gateway skips no lease, which the interface does not require. It is a trade-off. |
| [Failed Logons after a scheduled reset](../bugs/bug-reset-refused-after-failed-logons.md) | Accepted for a wrong password and a lost disk. Not for a restart: the gateway could journal the attempt, so that fix is unbuilt. |

## The narrowed checkers and the last changes

This review read the checkers' diff since 58902170, and each part of a test's diff that removes a line. It ran nothing.
The first four exceptions are no wider than at 58902170. Those that it did not accept have [since been narrowed](../decisions/strict-checks.md#exceptions-that-a-review-rejected).

| change | verdict |
| --- | --- |
| `Disconnects.mayLoseGateway` after a drain's Logout | Not accepted: the cancel fires after the timeout "and not before". In a run with any paused or cut-off gateway, any fault of the session's gateway during the connection excuses an early cancel. `DrainCrashScenarioTest` holds the crash. |
| `Disconnects` lets a failed Logon fire cancel-on-disconnect | Accepted where a fault can have lost the reply. Not accepted where the gateway was only cut off from a matcher: a Logon "closed unanswered, changes nothing". Only scenario tests hold that case. |
| `mayLackLeader` excuses a late cancel after a drain, and a refused ClOrdID that leads nowhere | Accepted without a majority. Not accepted for the fault of one follower, which suffices: the ClOrdID is excused only if "the only record of that refusal is on a node that is down or cut off". Seeds [do not notice](../decisions/strict-checks.md#drains-and-retirements) a timeout of 90 s in place of 1 s. |
| Liveness may need `confirm-disks` (exception 17) | Not allowed by "once a majority is back". It is the price of surviving an old disk, and one of the [limits by design](../bugs/weaker-limits.md). |
| A real run accepts either result after a drain's Logout | Accepted: the cancel "fires when the reconnect timeout passes without a Logon, and not before", and a broker does not know that timeout. The old check contradicted this. |
| A Logon that the broker gave up needs no cancel | Accepted: it may have been "closed unanswered". The connection before it must still fire. |
| Brokers stop failing back after the load; a retired machine's connections are reset | Accepted: both come after the faults, in seeds that had no retirement before, and no assertion or timeout changed. Only a third of the eligible seeds now retire a gateway. No seed shows that a broker which keeps failing back finishes a long resend. |
| The model comparison skips an empty ClOrdID | Accepted: tag 11 is among each request's fields in the interface, and the gateway's dictionary requires it. The rest of the change is stricter. |
| A skipped lease after 250 ms without a leader, within 1 s of the stop | Accepted: the Logon is "numbered above everything sent before". It trusts the gateway's own state. The clause for one follower's fault is still too wide. |
| The other changes of `RequestChecker`, `SequenceChecker`, `TransactTimeChecker`, `GatewayRecords`, `RecordingChecker` and the disk faults | Accepted: stricter. `mayMissRecordInCache` gives a gateway 1 s to learn a refusal, which the interface does not state; before, it had no limit. |
| Serial `BenchTest`, and four elections for stalls (changes 9 and 11) | Accepted: the first changes no assertion, and the interface limits no elections. |
| Exceptions 9 and 19 | Accepted: a request that names a ClOrdID whose "only record" is unreachable has no order, and no current run writes format 1. |
| A late copy is applied after a journal that ends in an outage | Accepted: "It still cancels the order that it named". The old test's case, a cancel whose notice never left, can now be applied after a status answer that showed the order open. |
| An unanswered Logon first in `LateReportScenarioTest` | Accepted: set-up for a narrower limit, with the same checks. |
| 10,000 orders in the test of a restricted firm's cancel fields; two sweeps in `FairnessScenarioTest` | Accepted: the smaller cases are now ordinary checks, and the larger ones show what remains. |
| [A joined archive file](../bugs/bug-078-first-export-after-upgrade.md) whose close expired nothing cannot be recognized | Accepted. |
| [`audit` cannot know whether a number went out](../bugs/bug-087-archived-audit-number.md) | Accepted for a crash at the write, and for a sealed day as long as its file never changes. Not for the test's own case, in which the broker asked for nothing: a record before each resend would decide it, so that fix is unbuilt. |
| [`audit` cannot know a lost gateway's last messages](../bugs/bug-audit-omits-responses-after-takeover.md) | Accepted for reports, and for a gateway that reached no node. In the test, the backup is reachable and stores the cancel, so it could store the notice and the reject too. That fix is unbuilt. |
| A gap-filled request without a notice may be overtaken at the same gateway | Accepted for "a cancel whose only copies were unreachable". Not accepted as written: it asks whether the gateway was faulty, and not whether the copies were unreachable, so seeds would miss a Logon that overtakes a reachable copy of such a request. |
| The 380=4 of a mass status request may follow later answers | Not accepted: no sentence allows it, although the interface does not describe mass status at all. It was unchecked at 58902170 too, and the guarantees now state it. |
| `DiskDamage` restores fewer gateway images | Accepted only as a correction of the exclusion of a known issue. The interface allows a start on "current, old or nothing", so the failure of seed 16000366 is the product's. That seed was not traced for this review. |
| A shutdown's Logout during a drain keeps the drain's timeout | Accepted: it serves as "the Logout of a drain", although its text does not tell the broker so. |
| A TestRequest precedes the Logout of a scheduled reset; a broker of `TradingDayTest` waits before its own | Accepted: one more message is asserted, and "across a sequence reset can a report repeat". A scenario asserts the repeat without that wait. |
| Serial `RecordsTest`; the set-up of `CopyHolderScenarioTest` and `JoinedDayCheckTest` | Accepted: no assertion or limit changed. |
| An expected failure in `ElectionTest`, after its fix was undone | Accepted: the assertion is the same, and it is a known issue. |

## Changes after dc781cc6

A fifth model, which wrote none of these changes, read each diff of a test or checker up to 2411572b that removes a line,
and that of `DamageScenarioTest`. It ran only [new seeds](../decisions/simulation.md#the-failing-seeds-of-c8186298).

| change | verdict |
| --- | --- |
| `hasRoomForTheCancelsOfARestrictedFirm` (8c7e4602) | Not accepted. It required every cancel to apply. It then accepted 380=0 for any number of them, and emptied the book with a mass cancel. Fields that do not fit may be refused only "with a text that names the limit", and in an outage "a cancel is never given up on". |
| `LogonBacklogNoticeScenarioTest`, and the cancel during a load in `ReusedClOrdIdNoticeScenarioTest` (ab90b299) | Not as strict. Both required a notice and now pass without one, although "every request still gets a response within 2 s". The change trades a possibly wrong notice for a late response, which is a known issue. Two new seeds fail on it. |
| `describesTheFirstUseOfAnEvictedClOrdIdAfterItsDuplicate` keeps one matcher reachable | Accepted for that case. The old case of a cut-off gateway has a new test, which forbids a wrong notice but requires none. |
| The warm-up waits 60 ms before its leader changes (cf5bb8aa) | Accepted as a change of the warm-up: the limits of `VenueWarmUpTest` are the same. It avoids the cause and does not fix it. For up to 50 ms, a matcher that has just started treats a leader change as the end of an outage. |
| `DamageScenarioTest` ignores segments before the log's start (6061635f) | Accepted: a snapshot has replaced them. The first live segment must exist, and the test still ends with `assertNothingLost`. |
| The matcher's `StorageBudgetTest` runs the current version (209b8deb) | Accepted: the same assertions, now on the version that runs. |
| The stock engines' daily reset is 12 hours away (bcad99b4) | Accepted: a setting of the client, whose own reset at midnight no test was about. |
| `OverdueCancelScenarioTest` sends sells for up to 30 s, not 3 s | Accepted for the long backlogs, whose expected failure became a check. Looser for the earlier cases, which no longer require that trading resumes within 2.5 s. |
| The narrowed checkers (137d8af0, 87714896) | Accepted: stricter. `mayLackLeader` now also counts slowdowns and faults between matchers, but only if they leave no healthy majority. |
| Expected failures that became checks in `ElectionTest`, `LogTimeTest`, `ReportRepairTest`, `HeldCopyScenarioTest` and for a lost order's copy | Accepted: the same assertion or a stricter one. |
| `ReportRetentionTest` compares with `closePosition` | Accepted: the same boundary. A new test asserts the longer range. |
| `OrderTrackerTest`, `BrokerSocketTest`, `JoinedDayCheckTest`, `ClusterFileTest`, `CurrentMatchersTest`, `StoppedClusterTest`, `RestoredCopyTest`, and the simulation's memory limits | Accepted: no assertion, seed or workload changed. |
| `AuditAfterResetTest` and `AuditAfterTakeoverTest` expect exit code 1 (9e25a3f1) | Accepted: the rows are compared as before, and the expected failures stay. One case derives the exit code from the rows. Two now run the live audit before the close, not after it. |
| `TrailAmendmentTest` filters `UnclosedEpoch`; the entry of `FencedEpochs` grows | Accepted: the earlier records are compared as before, and 0fc5799f lacks that region. No unit test forbids the record after a clean Logout. |

### Proofs

| proof | verdict |
| --- | --- |
| Bugs [19](../bugs/bug-019-reset-drops-unwritten-notices.md) and [21](../bugs/bug-021-history-lost-with-disks.md) | They are fixed, and claim no impossibility. |
| [A held cancel without a copy](../bugs/bug-020-held-cancel-without-a-copy.md) | Accepted. Tag 789 does not tell the runs apart either, since a Heartbeat could have taken the notice's number. |
| [A just-formatted disk](../bugs/bug-022-one-old-disk.md) | Accepted: it now states its premise, which the fix removes. |
| [A joined archive file](../bugs/bug-078-first-export-after-upgrade.md) | Accepted for a reader that has only the file and the current state. |
| [A number that may not have gone out](../bugs/bug-087-archived-audit-number.md), and [a lost gateway's responses](../bugs/bug-audit-omits-responses-after-takeover.md) | As in the previous review: right for a crash at the write, a sealed file and an isolated gateway. The fixes for their tests' own cases are unbuilt, as the entries say. |
| [No new Heartbeat while every disk stalls](../bugs/bug-031-slow-disks-stop-heartbeats.md) | Accepted as proof that either the Heartbeat or the report must wait. Choosing the Heartbeat is a trade-off against latency. |
| [A restore that keeps the creation time](../bugs/bug-068-restored-gateway-image.md) | Accepted for a block device. Not for a restore into the existing file, which alters its change time, so not "every bit" is equal. |
| [Takeovers exhaust MsgSeqNum](../bugs/bug-109-takeover-skips-lease.md) | Accepted for some count. That it is as low as 429 follows from a setting. |
| [A gateway dies just before a drain's Logout](../bugs/bug-drain-logout-precedes-its-timeout.md) | Accepted. |
| [The other connection must close](../bugs/bug-logon-interrupted-after-acceptance.md) | Accepted: the new argument no longer assumes that no lease is skipped. |
| [Failed Logons after a scheduled reset](../bugs/bug-reset-refused-after-failed-logons.md) | Accepted for a wrong password, and for a Logon that its gateway could not journal. It does not cover a later restart. |

### The 12 changes and 19 exceptions

The same model compared [their list](../decisions/strict-checks.md) with the interface. It also searched the code for changes 2, 3, 5 to 8, 10 and 12,
and for exceptions 1 to 4, 6 to 8, 11 and 13 to 18, and found what the list says. These were neither undone nor allowed by the interface, and are [now settled](#the-last-seven-items):

| item | what remains |
| --- | --- |
| Change 1 | The list has no rerun at 25,000 requests/s, and this review made none. |
| Change 3 | The schedule skips the gateway images that are a known issue. |
| Change 12, exception 17 | 360 of 28,000 new seeds needed `confirm-disks`. |
| Exception 7 | A real run calls every gateway that a session left unreachable. |
| Exception 11 | Narrowed only in seeds. In a real run, every session that delays itself has no time limit. |
| Exception 12 | No time limit while the session's own gateway is paused or on a slow disk. The README states that, and the interface does not. |

### The last seven items

A model that wrote none of them settled each. Only exception 11 is allowed as it stands. The others are undone, or have their strict form as a test.

| item | result |
| --- | --- |
| Change 1 | Undone. The original run was repeated once on real processes of 65b6b370: three matchers, 450 MiB, eight sessions of two firms, 25,000 requests/s for 45 s. The firms were restricted for about the last 22 s, and got 294,352 BusinessMessageRejects. The load was offered, the longest wait for an answer was 79 ms, and no response took 2 s. The only violation was REPORT_GAP_FILLED, 800 times: the known issue of unstored answers, for which `resendsEveryAnswerOfARestrictedFirm` is expected to fail. |
| Change 3 | Partly undone: an image is now also restored while the gateway runs without its journal. The interface allows a start on "current, old or nothing", so the other exclusion stays a known issue. `OutageImageScenarioTest` already has its strict form as two expected failures. |
| Change 12, exception 17 | Not allowed by "once a majority is back". It is now a known issue, and `resumesWithoutAnOperatorAfterAPowerLossThatDestroysOneDisk` is expected to fail. |
| Exception 7 | The excuse is allowed where "the only record of that refusal is on a node that is down or cut off". `holdfast load` cannot observe that, so it still excuses any move. The seeds and `ClOrdIdChainScenarioTest` check the strict form, and `OutageTest` now does so on real processes. It passes, so there is no known issue. |
| Exception 11 | Allowed: for "a broker that stops reading", the interface promises a disconnect and that "a resend recovers everything". The time at which such a broker reads a response is its own choice. Only the slow readers and non-readers are excused. |
| Exception 12 | Partly undone: a slow disk now excuses a late response only while its gateway has no majority. With no excuse at all, seed 1902 of 2,400 failed, at 2,001 ms. The rest is not allowed by "every request still gets a response within 2 s". It is now a known issue, and `ResponseTimeoutScenarioTest` has expected failures for a slow disk, a hung disk and a pause. A gateway that is cut off from its brokers has no test: no response can reach them. |
| The narrowing of 11 and 12 (cad8dc7c) | Accepted. `readsSlowly` implies the earlier condition, older recordings keep their meaning, and a hung disk's marks begin within the earlier interval. |

With the two narrowings, 3,000 seeds passed whose overlapping faults were only gateway disk faults, images, kills, partitions and outages.

The same model read the test changes of the fixes to `audit`'s doubts and close times, and accepted them. `AuditAfterTakeoverTest` compares the same rows,
and requires exit code 1 with one named doubt. Three expected failures became checks, and `RecordsPropertyTest` also compares the Account.

## Changes after 2ee9992b

A model that wrote none of these changes read them.

| change | verdict |
| --- | --- |
| `StorageBudgetTest` accepts 150=8 or 380=0 for the first refused order (e794eaca) | Not accepted. The interface allows a BusinessMessageReject only without a majority. 380=0 beyond the reserve is a known issue, and the test would have passed with no reserve at all. It now orders after every 500 status requests of the same flood, and requires 150=8, the ClOrdID and the reason. |
| `holdfast load` adds a step of its own wall clock to the TransactTime limit (71a4d112) | Not accepted. No sentence of the interface allows it, and it applied to the whole run in both directions. Since 179ecf64 the step is only printed, and the violation stays. |
| `StorageLimitScenarioTest` after the room for cancels' fields (bd45aad9) | Accepted. Every cancel must apply again. Two tests rest fewer orders, which is their set-up: an order now takes more of the budget, and their author saw both fail without their fixes. |
| Withheld notices as expected failures (e7e703d8) | Accepted: it only adds assertions. |
| `SequenceResetScenarioTest` expects a refusal's Logout as 34=3 (8edab3a3) | Accepted: an exact number as before, now ahead of the waiting reports. The interface fixes only that the Logout takes one. |
| `ResenderTest.endsWhenTheSessionIsDisabled` expects no Logout (f6debbf8) | Accepted: it still requires the disconnect, and forbids any message. The interface promises no Logout there. |
| `AuditAfterResetTest` numbers its fill with an accepted Logon (a1ea9e86); expected failures in `SequenceRepairScenarioTest` became checks | Accepted from the first one's diff and the second one's removed lines: no assertion on the audit changed. |

The narrowing of exceptions 11 and 12 only removes excuses. A second reader [accepted it](#the-last-seven-items).
The model that changed the storage budget accepted the set-up of `AuditAfterTakeoverTest`, the assertion that replaced an expected failure in `ReportRetentionTest`, the replacement in `StorageBudgetTest` and the two corrections of checkers (8d915e08, 290a77ce).

| change | verdict of a model that did not write it |
| --- | --- |
| `StorageBudgetTest` bounds its status flood by a count in place of 60 s (73a93f98) | Accepted from the diff. The batches and every assertion on a response are the same, and each response keeps its timeout. Only the bound on the flood's total time is gone, which measured the machine. A venue that never restricts the firm still fails. |
| Two expected failures of `CountedLogoutScenarioTest` became checks (f3bfdf94) | Accepted: their assertions are unchanged. |
| Two expected failures of the wait for cancels became checks, and a later cancel is the new expected failure (1e3efc6b) | Accepted from the diff. The scenario that now passes keeps its workload and assertion, and the tracker's test asserts more. |

## Changes of f549e684

| change in `CountedLogoutScenarioTest` | verdict of a model that did not write it |
| --- | --- |
| The expected failure of `sendsNoLogoutAheadOfTheResendOfAFailedConnection` became a check | Accepted: the same scenario, 300 ms and assertion, now also for a disabled session. |
| The expected failure of `executesARequestThatCrossesTheEndOfADrainInALongResend` became a check | Accepted: its set-up moved unchanged into `drainInLongResend`, and it still requires one resting order after 1 s. |
| The `takeWhile` left `countFillsBeforeLogout` | Accepted: it moved into `countFillsBefore`, which is called with `35=5`, so the predicate is the same. |

## The other removed lines after b78f5463

A model that did not write them read those of `ArchivedNumbersTest`, `Transcript`, `OrderTrackerTest`, `GatewayPartitionScenarioTest`, `OverdueCancelScenarioTest` and
`StorageLimitScenarioTest`. They follow a changed signature or move set-up into a method, and remove no assertion. `state-layouts.txt` only gains columns and a region of version 4.

## Changes from d246892c to 8caafc37

Two models that did not write them read them. "The Logout sentence" is that of INTERFACE.md on the MsgSeqNum that a refusal's Logout takes.

| change | verdict |
| --- | --- |
| Five expected failures became checks, in the scenario tests of counted Logouts, sequence repair, ClOrdID chains and storage limits | Stricter. |
| `repeatsNoFillIfTheBrokerSendsOnItsConnectionAfterTheRefusal` expects reply 7 instead of 6 | As strict. The Logout sentence allows it. |
| `SessionMoveTest` expects a Heartbeat with the Logout's number, and then 34=4 | As strict. The Logout sentence allows the shift. Only docs/fix-spec.md mentions the Heartbeat. |
| The expected failure for a deferred 35=3 became a check for 35=j | Stricter, but for another answer. "Session messages are gap-filled" allows the missing 35=3. |
| `resolvesTheClOrdIdOfEveryRefusedReplaceOfARestrictedFirm` needs 252 refusals instead of 2 to fail | Stricter. Another test asserts the old case. |
| The first test of `StorageSizeTest` passed one order's reserve as the total | Weaker, by mistake. 259e8163 repairs it, which a third model accepted. |
| The fixture of `AuditCommandTest`, and its doubt before cluster version 3 | As strict or stricter. |

| later change | verdict of that third model |
| --- | --- |
| `SourceRatesTest` records the refusals that it implied (e17c0f13) | As strict. No test covers the installer's call of `recordRefusal`. |
| `cancelsNoOrderIfTheReuseMayBeADuplicate` now requires that the cancel ends the first order (0e1daefb) | Another check, equally exact. "The ClOrdID of a refused cancel or replace still leads to its order" allows it while the reuse's only record is cut off. The case after that is an expected failure. |
