# Review of the test changes for overload, history and sites

A model made this review, and wrote none of the code. It compared the rows that the `*-test-change*.md` lists gained from fcb93a2b to 71f1ce38 with the
diffs of the tests, and ran no test. It also read `overload-test-changes.md` and the last section of `storage-test-changes.md` before they landed.
A looser check needs a sentence of INTERFACE.md or of an issue.

## Looser and NOT allowed

1. **Pending notices at the onset of an overload.** `keepsSheddingThroughALeaderFailure` and `replacesALeaderWhoseEngineHangsDuringAnOverload` no longer count
   them (506 in one run), and `rejectsOnlyTheHeaviestFirmsExcess` never did. The cited sentence is about a cancel's outcome. The interface has notices only "if no
   majority is reachable", and says of an overload that the excess gets 380=4 and "the rest is served as usual". The notices are true, so nothing is lost or
   wrong. But the known issue that named them was removed. Restore it, with an expected failure that counts the onset's notices.

## Looser, allowed, but wider than its reason

| change | what it no longer checks |
| --- | --- |
| `RESPONSE_TIMEOUT` runs from the venue's repeated ResendRequest | If the venue never repeats it on that connection, the wait counts as 0. So this check puts no limit on the repeat. Bound it by the documented interval. |
| Fsync jitter delays only a worker whose last task has synced | Issue 33 names only fsync jitter, so the change is allowed. It is not as strict, and three failing seeds prompted it. Matching now waits for reads of the order history, and no schedule varies their delay at random. A worker that rarely syncs gets its delay after the sync. |
| `ExactNumberingChecker` after a refused Logon | With a small lease it drops all earlier Logons of that numbering, not only the gap fills over repeated messages. |

## Allowed

| change | verdict |
| --- | --- |
| `SequenceChecker`: repeats, counted Logouts and gap fills; `MessageRecorder` | They follow the sentences on refused Logons. A refusal's Logout is also checked for a reused number, which is stricter. |
| `SequenceChecker`: a gap at a scheduled reset; `SeedPlanner`'s broker that does not read | "A reset waives only the resend of reports already written to the broker's socket" |
| `RequestChecker`: a request that a gateway's failure and a reset lose | By analogy with a gap fill, since no node and no resend has it. A pending notice still needs its outcome. The known issues state it. |
| Isolation is off in the listed scenarios; `mayEndConnection` | "Unless their gateway is isolated", and "a timeout of 0 turns isolation off". No assertion changed. |
| Even generations | No check changes. |
| Compressed segments: file names, offsets, capacities, `SnapshotTest` and `addRoutingField` | As strict. `ReportRepairTest` now runs under two versions. |
| `marksRecordThatEveryMatcherHasLost`, `DiskDamage`, `RecordExchangeTest`, `DamageScenarioTest` | Compression in blocks allows them. They show its cost: one bad byte on every matcher loses a block of reports. The seeds damage a compressed segment on only one matcher at a time, and `DamageScenarioTest` damages no uncompressed segment under version 5. |
| `floodUntilRestricted` | Another workload reaches the same state. The assertions are unchanged. |
| `recordsTheWholeRecovery`, `appliesACancelBehindAGrowingBacklogFirst` | Harsher conditions, with the same assertions |
| `logsEachCancelOnce` | As strict on the held requests. It no longer counts the notices. |
| The suspension's sibling session; `maySuspendFirm` | The sentence gives only a necessary condition for a suspension. The checker is stricter. |
| The restored case with 30 Parties; `appliesEveryCancelWithANotice…` | They answer item 4 of the [earlier review](review-of-test-changes-for-bugs-113-to-133.md). |
| `ReleasedDataTest.checkResend` | Stricter |
| `waitUntilSubscribed`; the second confirmation in `FaultSchedule` | No assertion changes. Their seeds were not replayed for this review. |
| The two former expected failures of the overload list | Stricter |

## Changes that no list has

| change | verdict |
| --- | --- |
| `OverloadScenarioTest` lost its two bursts on a link of 10 Mbit/s | The section on overload allows 380=4 for the long one. The successor of the short one is limited by the matchers, so this class no longer has a burst that a gateway's link limits. |
| The expected failures of `OverdueCancelScenarioTest` on a slow link, and of a stale suspension, must now pass | Stricter |
| `FeedChecker`, `ArchiveChecker` | As strict, and stricter |

## From 71f1ce38 to b576412c

Another model, which wrote none of the code, compared these rows with the diffs, and ran no test.

| change | verdict |
| --- | --- |
| `keepsSheddingThroughALeaderFailure` is an expected failure, with a known issue | It answers item 1, and still counts every notice. The interface is still not met. |
| `replacesALeaderWhoseEngineHangsDuringAnOverload` counts notices only from the stall on | Looser than a count over the whole run, and no sentence allows the onset's notices. Accepted only while the expected failure above counts them. |
| `StatusBurstScenarioTest` | The short burst is back as it was. The long one may get 380=4, as "the excess of new orders, replaces and status requests" allows, and each request still needs a response. One answer would satisfy it, so it does not check that "the rest is served". |
| The overload seeds omit the faulty minority and `LagSchedule` | No earlier seed changes. The cited sentences allow the first and the share of cancels, but say nothing of lagging followers. So no seed has a follower that lags during an overload. |
| `hasRoomForTheCancelsOfARestrictedFirm` | The removed case is back with its limit of 70%, and there is a further assertion. Stricter. |
| `appliesEveryCancelWithANotice…` | Allowed by "only if a firm's refused requests would otherwise fill the disk". It is as strict on the valid cancels, but does not check that a cancel of an unknown order gets its outcome after its notice. |
| In no list: `DeadlinesTest` | Stricter: the shedding deadline plus 600 ms, instead of 400 ms, must stay below 2 s. |
| In no list: `DayStartScenarioTest` loses an expected failure | Stricter |
| In no list: `StorageLimitScenarioTest` is split into four classes | No statement was removed or changed. |
| New: the expected failure `keepsTheLeaderIfEveryMatchersEgressIsSaturated` | It checks only the term. Its known issue also names cancels of 2.5 s and 380=4 for light firms, which break the section on overload and which it does not assert. |

## The proofs of [indistinguishable cases](../decisions/indistinguishable-cases.md)

| case | verdict |
| --- | --- |
| The notice of a cancel that names a repeated ClOrdID | It holds, if the gateway has also lost its links to the gateways that have a leader; step 2 omits that. It does not cover a gateway that could ask such a peer. The interface still has no such exception, so it stays a known issue. |
| A reuse while the refusal's record is unreachable | It holds, and the interface states it. |
| A late copy after a block image | It holds **only for the present protocol**. A copy that follows the journal write separates the two runs, at the cost of a second fsync, and of no notice on a hung disk, which the known issues already allow. So this is a trade-off, and it stays a known issue. |

## Not examined

The schedules of the overload seeds, `FencingScenarioTest`, `SimulatedFencing`, the steps of the isolation scenarios, changes to the load generator's brokers, the
fixtures, new tests, and unlisted changes to `CanStopCommandTest` and `StatusViewTest`.
