# Suspected bugs

Models that tested or read the system left these leads without running them. The last column says how each was settled.

| lead | result | evidence |
| --- | --- | --- |
| Day orders acknowledged up to 3 ms before the first 150=C survive the close | No bug. They follow the close in the log, and its expiries are reported afterwards. Of 27,440 orders around 13 closes, 28 were such orders. Every order before a close expired, and none after it. | Cluster |
| Mixed versions with link TLS did not serve 60 s after a gateway's rollback | Not reproduced in 16 restarts, upgrades and rollbacks of a gateway in an outage. That check relied on `status`, which with TLS on an overloaded host called serving nodes unreachable in 23 of 32 calls, while `/ready` answered on all. The same wait timed out twice on a new cluster without a fault. | Cluster |
| A closing TLS socket lingers without a timeout | Already fixed. `LingeringSockets` has replaced that code, with a deadline and a limit on the count. | Reading |
| A zeroed last report passes for padding | [Fixed](bug-zeroed-record-passes-for-padding.md) for segments that end under cluster version 4. | Cluster |
| The same for the log's last batch | No bug: unwritten space is not zeros. | `LogDamageTest.takesZeroedLastBatchForLoss` |
| `state/` on another volume stops a download | [Fixed](bug-state-on-another-volume.md). | Cluster |
| Preparing a download outlasts the source's lease | [Fixed](bug-download-rereads-segments.md). | Engine test |
| A fetch never reaches the leader | [Fixed](bug-resend-never-asks-leader.md). | Transcript test |
| A backup's segment cannot repair a compacted file | [Fixed](bug-restored-segment-of-compacted-file.md). | Engine test |
| `archive/` keeps days of a history that was given up | No wrong answer. Two such files stayed on disk, but `archive list` and `export` had only the new history. | Cluster |
| A leader that was once forced confirms commands that no gateway saw | [Fixed](bug-022-one-old-disk.md#after-a-forced-recovery). | Cluster |
| A stall restarts a download | [Already fixed](bug-stall-restarts-download.md). | Its test |
| A returning matcher deposes the leader | [Already fixed](bug-returning-member-deposes-leader.md). | Its test |
| A follower that needs a snapshot counts as healthy | [Already fixed](bug-011-download-retries-pin-damaged-snapshot.md). | Its test |
| Repairs take records of a lost history | [Already fixed](bug-012-download-keeps-lost-history.md). | Its tests |
| Any member that does not advance fills the others' disks | [Already fixed](bug-030-hung-follower-fills-disks.md). | Its test |
| A dropped request for records is never repeated | [Already fixed](bug-029-matcher-misses-lost-report.md), and now tested. | Simulation |
| Other hand-written containers lose data when they grow | None found in `OrderTable`, `OrderIdIndex`, `KeyEntries`, `PreviewQueue` or `EntryCache`. | `OrderTableModelTest`, `PreviewQueueTest`, `EntryCacheTest` |
| The age of an alias wraps after 4.9 hours | True, and left. Beyond 3 million aliases it changes which one a gateway drops. The session is marked as incomplete either way. | Reading |
| A replace erases Parties, or keeps a superseded value | [Already fixed](bug-018-regulatory-fields.md): such a replace is refused. | Reading |
| The order of venue-wide drop copies depends on a restore | Already fixed: the list is sorted. | Reading |
| A storage limit hides a replace's fault | [Already fixed](bug-limit-hides-fault-of-replace.md). | Its test |
| Summer time ends all closing; a long calendar search stalls the first commit | [Already fixed](bug-calendar-skipped-close.md). The faster search was not timed. | Its test |
| A sparse region takes uncounted memory | [Already fixed](bug-sparse-region-memory.md). | Its journal file |
| An IOC sell evades the notional limit | [Already fixed](bug-notional-limit-of-sells.md). | Its journal file |
| `set-sequence` ends subscriptions | [Already fixed](bug-100-set-sequence-ends-subscriptions.md). | Its test |
| A SecurityListRequest behind a mass status gets 380=4 | [Already fixed](bug-055-queued-mass-status-refused.md). | Its journal file |
| `instruments halt` undoes a concurrent `apply-config` | [Already fixed](bug-025-concurrent-session-commands.md): it uses the same lock and `RowEditor`. | Reading |
| `instruments add TOTAL` writes a row that is later refused | True if its tick size is the sum of those above it, and left. The message names the row and the remedy. | Reading |
| A mass status ignores Account(1) | True, and documented. | Not tried |
| An unreadable key blocks revocations, or an unlisted one is loaded | Already fixed: [the first](bug-revocation-with-unreadable-key.md) and [the second](bug-unlisted-private-key.md). | Reading |
| Translated error texts, a late compression library, unsynced renames | Already fixed: [texts](bug-translated-error-texts.md), [library](bug-late-compression-library.md) and [renames](bug-unsynced-configuration-rename.md). | Their journal files |
| An IPv6 address stops nodes; a segment is closed unsynced | Already fixed: [the first](bug-ipv6-address-stops-node.md) and [the second](bug-segment-closed-unsynced.md). | Cluster |
| A second close within 1 s puts 34=0 into the audit, or the expiries under the next date | Not reproduced within one date. After two closes 33 ms apart, the audit had all 30,000 expiries with their true numbers, and the export all rows. Closes on two dates were not tried. | Cluster |
| An invalid message in a drain drops the orders behind it; a resend from just before an outage waits; a held ClOrdID occupies the next day | [Tried](../decisions/held-cancels.md#leads-that-were-tried). | That file |
| A restricted firm's resent order is refused; a replace's fields and a cancel's report escape the budget | Already fixed: [the first](bug-repeat-refused-at-storage-limit.md), [the second](bug-replace-fields-charged-to-others.md) and [the third](bug-cancels-exceed-their-reserve.md). | Their tests |
| An unstored answer or a mass status from before a reset answers later requests | Already fixed: [the first](bug-056-unstored-answers-dropped.md) and [the second](bug-mass-status-from-before-a-reset.md). | Reading |
| An old backlog gets a SendingTime Logout; requests behind a gap get no response | Already fixed: [the first](bug-sending-time-after-back-pressure.md) and [the second](bug-requests-behind-gap-unanswered.md). | Their journal files |
| A silent connection stops delivery tracking; repeated cancels exhaust the buffers | Already fixed: [the first](bug-short-connection-stops-delivery.md) and [the second](bug-repeated-cancels-drain-budget.md). | Their journal files |
| An overtaken mass cancel cancels a replaced order; a refused order keeps an alias | Already fixed: [the first](bug-overtaken-mass-cancel.md) and [the second](bug-045-refused-order-keeps-alias.md). | Their journal files |
| `force-recovery` beside a leader or running gateways | Already fixed: [the first](bug-loss-through-leader.md) and [the second](bug-journal-of-lost-history-waives-fills.md). | The changelog |
| A restore from before `add-gateway` or `retire-gateway` | Already fixed: [the first](bug-restore-forgets-added-gateway.md) and [the second](bug-restore-across-retirement.md). | Their journal files |
| An old leader reverts the schedule; `local start` prevents the format | Already fixed: [the first](bug-old-leader-reverts-schedule.md) and [the second](bug-local-start-prevents-format.md). | Their journal files |
| An interrupted `retire-gateway` cannot be repeated | [Already fixed](bug-084-concurrent-add-gateway.md). | Reading |
| `apply-config` says "no row was applied" after a commit | Already fixed: it first compares the rows with the leader's again. | Reading |
| The release archive's documents have dead links | `performance.md` and `simulation.md` still have 11 links into `journal/` and `benchmarks/`. Left. | Reading |
| Several old disks, a second `format`, a version 1 log's torn batch, a diverging leader's last second, a majority of wrong clocks | Stated limits, unchanged. | Not tried |
| Seeds 6004847 and 7098103 failed once | A seed replays only on its commit, which is not known. | Not tried |
| A refused Logon that commits late takes over a live connection | Not reproduced with the matcher paused for 0.5, 1.5 and 3 s. The session stayed logged on, and its order open. | Cluster |
| A leader change delays cancel-on-disconnect if the only gateway is lost | True, and left: 5.6 s for 3 s. Without any batch, a follower cannot tell a lost gateway from a leader that hears it but cannot commit, and firing for the second would cancel a live session's orders. No order can arrive meanwhile. | Cluster, `GatewayLossScenarioTest.firesAtTheTimeoutAcrossALeaderChangeWithoutAnyGateway` |
| A shutdown's Logout follows a drain's timeout that was committed unknown to the gateway | No wrong cancel. Of 100 sessions, 97 got the shutdown's Logout. Of the 48 that logged on after 9 s, 27 still had their order, as after a stop in any drain. Every order was cancelled 6 s after the timeout. | Cluster |
| The backup closes an invalid Logon without a Logout | [Fixed](bug-invalid-logon-at-backup-gets-no-logout.md). | Cluster |
| Requests get no outcome across a scheduled reset | True only for those that no gateway has read. With a gateway paused over the close, all 472 had an outcome if it resumed first. After a Logon at the backup, 422 of 450 had none, and none of them executed. The backup cannot know of them, and a reset ends all resends. Real partitions were not tried. | Cluster, `SequenceRepairScenarioTest.answersARequestThatAPausedGatewayHasNotReadAtAScheduledReset` |
| `backup` retries wrongly when its snapshot is replaced | The retry was not reached. A backup that was paused across two snapshots lost its link and exited with 3, and `verify-backup` refused its directory. | Cluster |
| Two refusals' Logouts share a MsgSeqNum around a close | [Fixed](bug-logouts-share-number-at-close.md). | Cluster |
| A drop copy's numbers jump from 1 to 303 after two abandoned Logons with 141=Y | No bug in 24 rounds with 301 waiting copies. If the connection closed within 3 ms, the old numbers continued. From 10 ms on the reset stood, the copies took 2 to 302 behind its unread reply, and the next reply was 303. A resend or another reset delivered every copy. The original run was not available. | Cluster |
