# Journal

Each file describes the system as it was when the file was written. `bin/index-journal` writes this index.

## Decisions

One design decision each: the problem, every option with its numbers, and what failed.

- [The archive](decisions/archive.md)
- [Scheduled and volatility auctions](decisions/auction-calendar.md)
- [Auctions](decisions/auctions.md)
- [Keeping background I/O away from the log's fsync](decisions/background-io.md)
- [The backlog's credit](decisions/backlog-credit.md)
- [Backup and forced recovery](decisions/backup.md)
- [Measuring and injecting faults on one machine](decisions/bench-and-chaos.md)
- [Cancelled makers](decisions/cancelled-makers.md)
- [The memory of the load generator's checker](decisions/checker-memory.md)
- [Which replica stops when checksums differ](decisions/checksum-vote.md)
- [Reconnect timeouts across a clock step](decisions/clock-steps.md)
- [Every ClOrdID of an order leads to it](decisions/clordid-aliases.md)
- [Restarting a whole cluster](decisions/cluster-restart.md)
- [What confirms a report](decisions/confirmation.md)
- [One cost model for each firm](decisions/cost-model.md)
- [Detecting a crash before the kernel has freed the memory](decisions/crash-detection.md)
- [Credentials and roles](decisions/credentials.md)
- [The scheduled close](decisions/day-close.md)
- [Changing sessions and instruments](decisions/definition-changes.md)
- [The disk budget with compressed segments](decisions/disk-budget.md)
- [The engine as a pipeline](decisions/engine-pipeline.md)
- [Event loop: spin or block](decisions/event-loop.md)
- [What eviction costs, and when it runs](decisions/eviction-cost.md)
- [Shortening a failover](decisions/failover.md)
- [Failure detector](decisions/failure-detector.md)
- [Fencing a replaced matcher](decisions/fencing.md)
- [Deciding a FOK order](decisions/fill-or-kill.md)
- [Suspending a firm whose refusals would fill a storage budget](decisions/firm-suspension.md)
- [The FIX codec](decisions/fix-codec.md)
- [A flight recorder](decisions/flight-recorder.md)
- [Format IDs](decisions/format-ids.md)
- [A gap in both directions](decisions/gaps-on-both-sides.md)
- [Draining, adding and retiring gateways](decisions/gateway-maintenance.md)
- [One handover rule](decisions/handover-rule.md)
- [Held cancels](decisions/held-cancels.md)
- [Where no rule meets every sentence of the interface](decisions/indistinguishable-cases.md)
- [The launcher and local nodes](decisions/launcher-and-local-nodes.md)
- [Leader placement outside the safety code](decisions/leadership-package.md)
- [Learners](decisions/learners.md)
- [The leader's bandwidth](decisions/link-compression.md)
- [Load generator and checker](decisions/load-generator.md)
- [Load shedding](decisions/load-shedding.md)
- [Log repair](decisions/log-repair.md)
- [Log storage](decisions/log-storage.md)
- [Log time](decisions/log-time.md)
- [Market data: numbers that every learner agrees on](decisions/market-data.md)
- [The match thread outside the engine, and the background work](decisions/match-thread-and-background-work.md)
- [Twice the headroom for the engine: missed](decisions/match-thread-headroom.md)
- [Three threads in the matcher](decisions/matcher-threads.md)
- [The matching engine's data structures](decisions/matching-engine.md)
- [Optional fields, routing fields and Text(58)](decisions/order-fields.md)
- [Finished orders and their ClOrdIDs leave the state](decisions/order-history.md)
- [Post-only, MinQty, icebergs and the MiFID II fields](decisions/order-terms.md)
- [Recovery from an outage](decisions/outage-recovery.md)
- [Running the checks in parallel](decisions/parallel-build.md)
- [Pending notices after a Logon](decisions/pending-notices.md)
- [Quarantine of a request that stops every replica](decisions/quarantine.md)
- [Recovery gate](decisions/recovery-gate.md)
- [The terms of a forced recovery, and two sides that fence each other](decisions/recovery-terms.md)
- [Bounding the trades against icebergs](decisions/refill-credits.md)
- [What a refused Logon gets](decisions/refused-logons.md)
- [The replicated log](decisions/replicated-log.md)
- [Report delivery and flow control at the matcher](decisions/report-delivery.md)
- [The report index leaves the state](decisions/report-index-leaves.md)
- [Repairing reports and snapshot images](decisions/report-repair.md)
- [Report store](decisions/report-store.md)
- [Late responses](decisions/response-deadline.md)
- [Runs of responses](decisions/response-runs.md)
- [Cheaper snapshots, and where a restart spends its time](decisions/restarts.md)
- [Compressing report segments](decisions/segment-compression.md)
- [Sequence numbers and the gateway journal](decisions/sequence-numbers.md)
- [One session's work and the others' latency](decisions/session-isolation.md)
- [The deterministic simulation](decisions/simulation.md)
- [Sites, isolation and the retirement of a site](decisions/sites.md)
- [A simulator that can be slow](decisions/slow-simulation.md)
- [Smaller snapshots and faster restarts](decisions/snapshot-compression.md)
- [Snapshots](decisions/snapshots.md)
- [Promoting a standby](decisions/standby.md)
- [Changing the state's layout, and the orders' side table](decisions/state-migration.md)
- [Memory and disk budgets of the matchers](decisions/storage-budgets.md)
- [Making the checks strict](decisions/strict-checks.md)
- [Symbol shards in the match stage](decisions/symbol-shards.md)
- [Moving a lost site's sessions](decisions/takeover-preload.md)
- [Cores for the threads that an order waits for](decisions/thread-placement.md)
- [Tick tables, adjustments and the daily limit](decisions/ticks-and-daily-limit.md)
- [Finding a trade to cancel](decisions/trade-cancel.md)
- [Trading controls](decisions/trading-controls.md)
- [One price for an uncross of several entries](decisions/uncross-allocation.md)
- [Versions, membership and link checksums](decisions/versions.md)
- [One warm-up for both kinds of node](decisions/warm-up.md)
- [Zstandard contexts belong to threads](decisions/zstd-contexts.md)

## Measurements

Runs and profiles, the worse ones included.

- [Commit 03452766 against release 0.3.0](measurements/before-deferred-evictions.md)
- [What the fixes of 0.5.0 cost the main job](measurements/cost-of-the-fixes-of-0.5.0.md)
- [A venue from the release archive alone](measurements/deployment-from-the-archive.md)
- [Measurements of earlier commits](measurements/earlier-measurements.md)
- [Why the engine is slower in a cluster](measurements/engine-in-a-cluster.md)
- [Attempts to break the feeds, load shedding, the order history and sites](measurements/feeds-overload-history-and-sites-check.md)
- [Independent check of the promises of 0.4.0](measurements/final-check-of-0.4.0.md)
- [The gateway's and the generator's cost per order](measurements/gateway-speed.md)
- [The independent check](measurements/independent-check.md)
- [The limits of 0.5.0 on separate machines](measurements/limits-of-0.5.0-on-separate-machines.md)
- [Market data: measurements](measurements/market-data.md)
- [The matchers' rate without gateways](measurements/matcher-rate.md)
- [The steady order path](measurements/order-path.md)
- [The overload and the power loss after the fix of bug 312](measurements/overload-after-bug-312.md)
- [19,713 new seeds of release 0.4.0](measurements/seeds-of-0.4.0.md)
- [1,737 new seeds of release 0.5.0](measurements/seeds-of-0.5.0.md)
- [What limits a failover on separate machines](measurements/separate-machines.md)
- [The main job until a disk budget of 16 GB restricts firms](measurements/storage-limit.md)
- [TLS under load](measurements/tls.md)
- [The fixes at the venue's size](measurements/venue-size-check.md)
- [0.5.0 against 0.4.0 at the venue's size, on one machine](measurements/venue-size-of-0.5.0.md)
- [Where the time goes on one machine](measurements/where-the-time-goes-on-one-machine.md)
- [Where the time goes](measurements/where-the-time-goes.md)

## Experiments

Designs that were built and not adopted. Each patch applies to the commit that added it.

- [auction-prefetch.patch](experiments/auction-prefetch.patch)
- [late-leader-hedge.patch](experiments/late-leader-hedge.patch)
- [link-padding.patch](experiments/link-padding.patch)
- [orders-ahead-of-records.patch](experiments/orders-ahead-of-records.patch)
- [snapshot-layers.patch](experiments/snapshot-layers.patch)
- [symbol-shards.patch](experiments/symbol-shards.patch)

## Reviews

Models' reviews of designs, proofs and changed tests.

- [The checker's exception for a cancel that names a repeated ClOrdID](reviews/ambiguous-notice-test-changes.md)
- [Attempts to break the fixes of bugs 113 to 133](reviews/attempts-on-bugs-113-to-133.md)
- [Test changes for instruments and auctions](reviews/auctions-test-changes.md)
- [A large audit may be shed beside a faulty minority](reviews/audit-burst-test-change.md)
- [Audit of the fixes of bugs 113 to 133](reviews/audit-of-bugs-113-to-133.md)
- [Test changes for the catch-up and recovery fixes](reviews/catch-up-test-changes.md)
- [Review: the tests and checks that changed in 0.5.0](reviews/changed-tests-of-0.5.0.md)
- [Changed tests of ClOrdIDs, held cancels and pending notices](reviews/clordid-test-changes.md)
- [Design review](reviews/design-review.md)
- [Changed tests: compressed segments](reviews/disk-test-changes.md)
- [Contradictions and stated limits that remain in 0.5.0](reviews/documents-and-limits-of-0.5.0.md)
- [Review of the failover rules](reviews/failover-review.md)
- [Fsync jitter no longer delays reads and unsynced writes](reviews/jitter-test-change.md)
- [Tests that changed with the Logon rules](reviews/logon-test-changes.md)
- [Two tests that passed only on their seed's draws](reviews/lucky-seed-test-changes.md)
- [Test changes for market data](reviews/market-data-test-changes.md)
- [Changed tests: membership](reviews/membership-test-changes.md)
- [Test changes for order terms, and for the checker of auctions](reviews/order-terms-test-changes.md)
- [Test changes for load shedding](reviews/overload-test-changes.md)
- [Test changes for quarantine](reviews/quarantine-test-changes.md)
- [Review of two findings of the record checker](reviews/record-checker-review.md)
- [Test changes for the records and the end of cluster versions 2 and 3](reviews/records-test-changes.md)
- [Changed tests of refusals and of the recovery from an outage](reviews/refusal-test-changes.md)
- [Review of the remaining test changes of 0.4.0](reviews/remaining-test-changes-of-0.4.0.md)
- [Review of the test changes for bugs 113 to 133](reviews/review-of-test-changes-for-bugs-113-to-133.md)
- [Review of the test changes for overload, history and sites](reviews/review-of-test-changes-for-overload-history-and-sites.md)
- [Test changes for sites and isolation](reviews/sites-test-changes.md)
- [Changed tests of the storage budgets](reviews/storage-test-changes.md)
- [Reviews of changed tests and of proofs](reviews/test-change-reviews.md)
- [Test changes for trades and scheduled auctions](reviews/trades-test-changes.md)
- [Review: the checks of 0.4.0 that were wider than their reason](reviews/wide-checks-of-0.4.0.md)

## Bugs

One bug each: its symptom, cause, fix and test.

- [Symbols of more than 8 characters became unknown](bugs/bug-001-long-symbols.md)
- [A replay that contradicted the log's checksum was served](bugs/bug-002-contradicted-replay.md)
- [The decode stage's symbol table made replicas diverge](bugs/bug-003-decode-stage-symbols.md)
- [A forced recovery elected an empty matcher](bugs/bug-004-forced-recovery-elects-empty-matcher.md)
- [Replacing every disk destroyed the archive](bugs/bug-005-disk-replacement-loses-archive.md)
- [After a gateway crash, a reset dropped fills that were never written](bugs/bug-006-reset-after-crash-drops-fills.md)
- [A resend of the end of a gap marked all of it as delivered](bugs/bug-007-partial-resend-waives-gap.md)
- [A scheduled reset discarded a lagging reader's last reports](bugs/bug-008-scheduled-reset-discards-output.md)
- [A broker that was offline at a scheduled reset lost its fills](bugs/bug-009-missed-scheduled-reset.md)
- [Cancels that crossed the Logout of a scheduled reset vanished](bugs/bug-010-cancels-cross-scheduled-logout.md)
- [Download retries kept a damaged snapshot current](bugs/bug-011-download-retries-pin-damaged-snapshot.md)
- [A download kept reports of a history that a forced recovery had given up](bugs/bug-012-download-keeps-lost-history.md)
- [`archive move` into a matcher's own archive deleted every copy](bugs/bug-013-move-into-own-archive.md)
- [A backup that overlapped `archive move` lacked days](bugs/bug-014-backup-beside-move.md)
- [`local up` reverted a confirmed command](bugs/bug-015-local-up-reverts-commands.md)
- [`apply-config` undid commands that its files lacked](bugs/bug-016-lost-csv-rows.md)
- [A command of an earlier release narrowed a venue-wide drop copy](bugs/bug-017-old-command-clears-fields.md)
- [An accepted order lost regulatory fields](bugs/bug-018-regulatory-fields.md)
- [A reset dropped pending notices and rejects that were never written](bugs/bug-019-reset-drops-unwritten-notices.md)
- [An isolated gateway with a full disk lost its held cancels in a crash](bugs/bug-020-held-cancel-without-a-copy.md)
- [The history was gone once every disk had been replaced](bugs/bug-021-history-lost-with-disks.md)
- [One old disk that nothing exposes](bugs/bug-022-one-old-disk.md)
- [The old password worked at a gateway that had missed a rekey](bugs/bug-023-old-password-after-rekey.md)
- [A session that was disabled during its Logon stayed logged on](bugs/bug-024-disabled-during-logon.md)
- [Concurrent `sessions disable` and `rekey` undid each other](bugs/bug-025-concurrent-session-commands.md)
- [A drop copy that changed its scope got the earlier firms' orders](bugs/bug-026-drop-copy-keeps-earlier-scope.md)
- [One TLS connection filled its gateway's heap](bugs/bug-027-tls-key-updates-fill-heap.md)
- [A Logon with 141=Y on an open connection needed no password](bugs/bug-028-reset-logon-without-password.md)
- [A matcher never learned that a report was lost](bugs/bug-029-matcher-misses-lost-report.md)
- [A hung follower filled the other matchers' disks](bugs/bug-030-hung-follower-fills-disks.md)
- [Slow disks stopped heartbeats](bugs/bug-031-slow-disks-stop-heartbeats.md)
- [An outage lifted a storage restriction](bugs/bug-032-outage-lifts-restriction.md)
- [A restricted firm's refusals filled the disks and delayed its cancels](bugs/bug-033-refusals-fill-the-disks.md)
- [Three mass status requests overran the disk budget](bugs/bug-034-mass-status-overruns-budget.md)
- [Resets leaked the gateway's buffer budget](bugs/bug-035-resets-leak-buffer-budget.md)
- [A Logon at the backup starved while another session sent cancels](bugs/bug-036-logon-starved-by-copies.md)
- [A matcher that was killed every 19 s never took a snapshot](bugs/bug-037-restarted-matcher-never-snapshots.md)
- [A lost segment blocked every snapshot download](bugs/bug-038-lost-segment-blocks-downloads.md)
- [One lost report failed every backup](bugs/bug-039-backup-after-lost-report.md)
- [A retired drop copy's reports were never freed](bugs/bug-040-retired-drop-copy-keeps-reports.md)
- [A name with a stray space made `sessions.csv` invalid](bugs/bug-041-names-with-spaces.md)
- [A release that was unpacked over another ran the jars of both](bugs/bug-042-mixed-jars.md)
- [An empty node kept a wrong matcher count](bugs/bug-043-wrong-matcher-count-sticks.md)
- [A held cancel followed a refusal whose ClOrdID a rejected order had reused](bugs/bug-044-rejected-order-keeps-alias.md)
- [The cancel of a refused new order cancelled another order](bugs/bug-045-refused-order-keeps-alias.md)
- [After a missed close, a refused replace's ClOrdID led nowhere](bugs/bug-046-refusal-after-missed-close.md)
- [A reachable copy was overtaken behind another session's gap](bugs/bug-047-copy-behind-a-gap.md)
- [A cancel without a notice executed after its broker had given it up](bugs/bug-048-cancel-of-closed-connection.md)
- [A refused Logon at the backup disconnected the live session](bugs/bug-049-refused-logon-disconnects-session.md)
- [An unanswered Logon fired cancel-on-disconnect during a drain](bugs/bug-050-unanswered-logon-cancels-orders.md)
- [An unanswered Logon with 141=Y reset the session](bugs/bug-051-unanswered-logon-resets.md)
- [An unanswered Logon disabled cancel-on-disconnect](bugs/bug-052-unanswered-logon-stays-open.md)
- [A drain in an outage ended before the matchers knew of it](bugs/bug-053-drain-in-an-outage.md)
- [Mass-cancelled orders counted against limits](bugs/bug-054-mass-cancelled-orders-count.md)
- [A healthy cluster refused queued mass status requests, and then answered them](bugs/bug-055-queued-mass-status-refused.md)
- [A restricted firm's status requests got 380=4 from a healthy cluster](bugs/bug-056-unstored-answers-dropped.md)
- [A rate limit refused the cancel of a live order](bugs/bug-057-rate-limit-refuses-live-cancel.md)
- [A rate limit refused orders that the venue had delayed](bugs/bug-058-rate-limit-refuses-delayed-orders.md)
- [A replace that ends its order was refused after a change of the price range](bugs/bug-059-ending-replace-price.md)
- [A killed FOK order cancelled resting orders](bugs/bug-060-killed-fok-cancels.md)
- [After a partition, drop copies lacked tag 115](bugs/bug-061-drop-copy-lacks-origin.md)
- [One order's fields made stock engines reject its drop copies](bugs/bug-062-repeated-kept-tag.md)
- [A notice described the previous day's order](bugs/bug-063-notice-of-previous-day.md)
- [The notice for a PossResend hid its known order](bugs/bug-064-notice-of-possible-resend.md)
- [After an upgrade from fbf729a, that day's earlier orders were unknown](bugs/bug-065-orders-from-before-upgrade.md)
- [A notice described another order than its outcome](bugs/bug-066-notice-of-another-order.md)
- [No response within 2 s for an order that the gateway has not loaded](bugs/bug-067-no-notice-for-unloaded-order.md)
- [A restored gateway image from an outage reused MsgSeqNums](bugs/bug-068-restored-gateway-image.md)
- [A Logout and the next Logon reply shared a MsgSeqNum](bugs/bug-069-logout-and-logon-share-number.md)
- [A forced recovery issued IDs again](bugs/bug-070-forced-recovery-repeats-ids.md)
- [A held request was overtaken without a Logon](bugs/bug-071-overtaking-without-a-logon.md)
- [One fast clock moved the time of a bare majority](bugs/bug-072-fast-clock-drags-agreed-time.md)
- [The refusal of an unsupported field lost routing fields or the tag](bugs/bug-073-unsupported-field-refusal.md)
- [An order under three bulk cancels got the wrong reason](bugs/bug-074-bulk-cancel-reason.md)
- [`audit` omitted large reports, or never ended](bugs/bug-075-audit-page-cursor.md)
- [`export --archive` exited with 0 after a part of a date](bugs/bug-076-export-part-of-date-from-directory.md)
- [`export` from a matcher that had missed a close exited with 0](bugs/bug-077-export-part-of-date-without-leader.md)
- [The first export after the upgrade from 0.1.0 repeated the previous date](bugs/bug-078-first-export-after-upgrade.md)
- [A change of `time_zone` gave archived days another date](bugs/bug-079-time-zone-redates-days.md)
- [After a restore, `archive move` made dates unexportable](bugs/bug-080-move-after-restore.md)
- [`can-stop` counted a cut-off follower while the leader ran fbf729a](bugs/bug-081-can-stop-under-old-leader.md)
- [`can-stop` ignored the real backup after `add-gateway`](bugs/bug-082-can-stop-after-add-gateway.md)
- [`can-stop` approved a gateway that it could not reach](bugs/bug-083-can-stop-unreachable-gateway.md)
- [Two `add-gateway` commands added the same ID](bugs/bug-084-concurrent-add-gateway.md)
- [`audit --date` printed an outcome before its notice](bugs/bug-085-archived-audit-order.md)
- [`audit` printed 39=1 for a fill that went out with 39=6](bugs/bug-086-audit-pending-status.md)
- [`audit --date` omitted the number under which a report went out](bugs/bug-087-archived-audit-number.md)
- [`audit --order-id` omitted the order's 150=A notice](bugs/bug-088-audit-omits-notice.md)
- [`audit` printed old reports in the session's new FIX version](bugs/bug-089-audit-fix-version.md)
- [`audit` replaced UTF-8 bytes](bugs/bug-090-audit-utf8.md)
- [After a restart, `history commands` omitted the newest commands](bugs/bug-091-history-after-restart.md)
- [`history outages` omitted a crashed gateway](bugs/bug-092-crashed-gateway-outage.md)
- [A second restore printed the time of the first loss](bugs/bug-093-second-restore-time.md)
- [Another firm's trades slowed the maker's firm](bugs/bug-094-passive-fills-slow-the-maker.md)
- [A drain refused the orders of a firm that was read slowly](bugs/bug-095-drain-refuses-slowed-orders.md)
- [A broker that read steadily was disconnected as stalled](bugs/bug-096-steady-reader-disconnected.md)
- [One firm filled a gateway's order table](bugs/bug-097-one-firm-fills-order-table.md)
- [A purge restricted other firms](bugs/bug-098-purge-restricts-other-firms.md)
- [A dead gateway blocked the repair of a session's numbers](bugs/bug-099-dead-gateway-blocks-repair.md)
- [`set-sequence --inbound` ended status subscriptions](bugs/bug-100-set-sequence-ends-subscriptions.md)
- [`replace-matcher` pinned an IP address](bugs/bug-101-replace-matcher-host-name.md)
- [Alternating between gateways doubled a rate limit](bugs/bug-102-rate-limit-per-gateway.md)
- [Malformed g, e and c requests were served](bugs/bug-103-malformed-status-requests.md)
- [A cold gateway refused orders without a fault](bugs/bug-104-cold-gateway-refuses-orders.md)
- [A healthy cluster refuses orders for seconds after an outage (open)](bugs/bug-105-refusals-outlast-an-outage.md)
- [Responses took more than 2 s on a session that is read slowly (partly open)](bugs/bug-106-slowly-read-session-is-late.md)
- [A resend gap-fills a restricted firm's status answers and rejects (open)](bugs/bug-107-unstored-answers-gap-filled.md)
- [After an outage, cancel-on-disconnect waited 3 s anew](bugs/bug-108-gateway-lost-in-an-outage.md)
- [A takeover skips millions of numbers](bugs/bug-109-takeover-skips-lease.md)
- [SendingTime alone decided whether a reset was stale](bugs/bug-110-sending-time-of-resets.md)
- [Matchers without identity files became another cluster](bugs/bug-111-lost-identity-files.md)
- [Idle connections stopped a node whose descriptor limit was lowered](bugs/bug-112-descriptor-limit-lowered.md)
- [`replace-matcher` did not fence the old process](bugs/bug-113-replace-matcher-does-not-fence.md)
- [Near a storage budget, a resend gap-filled answers that the broker had received](bugs/bug-114-unstored-answers.md)
- [A Logout or Reject ahead of a gap made QuickFIX C++ skip a fill](bugs/bug-115-logout-skips-report.md)
- [Old MsgSeqNums passed for a scheduled reset, and resent cancels executed again](bugs/bug-116-old-numbers-pass-for-reset.md)
- [A ClOrdID that was reused after 380=4 cancelled another order, or got a notice for one](bugs/bug-117-clordid-reused-after-business-reject.md)
- [A gap-filled cancel executed after a status answer had shown its order open](bugs/bug-118-gap-filled-cancel-executes.md)
- [Reports directly behind a takeover's reply broke two stock engines](bugs/bug-119-reports-above-takeover-gap.md)
- [A failover waited for a follower whose catch-up the leader throttled](bugs/bug-121-throttled-catch-up.md)
- [After an outage, a busy session got only pending notices while its requests executed](bugs/bug-122-busy-session-gets-only-notices.md)
- [A drop copy's status request called an open order unknown, and its mass status had no routing fields](bugs/bug-123-drop-copy-queries.md)
- [A fill lacked its pending status after many notices, or after a reset](bugs/bug-124-fill-lacks-pending-status.md)
- [`export` gave a refused order terms that the broker never sent](bugs/bug-125-export-of-refused-terms.md)
- [The listed reference price was not in force, and the morning's price was ignored](bugs/bug-126-listed-reference-price.md)
- [`audit --explain` omitted the wait for the commit](bugs/bug-127-audit-omits-commit-wait.md)
- [`history outages` showed a recovery of 35 ms for one of 49 s](bugs/bug-128-history-understates-recovery.md)
- [Old days were wrong with exit code 0, and version 3 reordered held cancels](bugs/bug-129-old-cluster-versions.md)
- [Bug 130: `local up` and `force-recovery` exit with 0 although no order is accepted](bugs/bug-130-exit-codes-after-forced-recovery.md)
- [Bug 131: readiness disregards whether a certificate is valid now](bugs/bug-131-certificate-validity.md)
- [The memory budget ignored a parent cgroup and the tables' handle limits](bugs/bug-132-memory-budget-limits.md)
- [Bug 133: a host name that resolves to 127.0.1.1](bugs/bug-133-own-host-name-binds-loopback.md)
- [Bug 134: a shed replace was applied again after a close](bugs/bug-134-repeated-shed-replace.md)
- [Bug 135: a shed replace's ClOrdID led to no order after a crash or a move](bugs/bug-135-shed-replace-without-order.md)
- [Bug 136: a firm without a refusal was suspended](bugs/bug-136-innocent-firm-suspended.md)
- [Bug 137: An order that was numbered before the Logon reply executed late](bugs/bug-137-stored-order-executes-late.md)
- [Bug 138: A gap fill refused new orders after a move](bugs/bug-138-gap-fill-refuses-new-order.md)
- [Bug 139: A scheduled reset dropped the requests at a paused gateway](bugs/bug-139-reset-drops-requests-at-paused-gateway.md)
- [Bug 140: Unread fills counted as confirmed](bugs/bug-140-unread-fills-count-as-confirmed.md)
- [Bug 141: 141=Y and a retention of 0 dropped unread fills](bugs/bug-141-reset-waives-unread-fills.md)
- [Bug 142: Engines discarded fills with an old SendingTime](bugs/bug-142-old-sending-time-loses-fills.md)
- [Bug 143: A Reject overtook a delayed ResendRequest](bugs/bug-143-reject-overtakes-resend-request.md)
- [Bug 144: A resend never ended if version 4 had reclaimed a renumbered reject](bugs/bug-144-resend-of-reclaimed-reject-never-ends.md)
- [Bug 145: a request restores other history records if it waits for the disk](bugs/bug-145-history-wait-diverges.md)
- [Bug 146: a replay writes reports faster than they are compressed](bugs/bug-146-replay-outruns-compression.md)
- [Bug 147: one session's valid orders made an uncross quadratic](bugs/bug-147-repeated-auction-pricing.md)
- [Bug 148: one order against icebergs overran the disk budget](bugs/bug-148-iceberg-sweep-overruns-disk-budget.md)
- [Bug 149: an auction uncrossed after a new calendar had closed the venue](bugs/bug-149-auction-ignores-new-calendar.md)
- [Bug 150: an auction that ended at `close_time` expired its day orders untraded](bugs/bug-150-close-precedes-due-uncross.md)
- [Bug 151: an order at the opening traded in a closing auction](bugs/bug-151-auction-only-orders-in-other-auction.md)
- [Bug 152: one uncross traded at two prices](bugs/bug-152-uncross-at-two-prices.md)
- [Bug 153: a sell in an auction passed its firm's `max_executed_notional`](bugs/bug-153-auction-sell-passes-daily-limit.md)
- [Bug 154: a killed FOK order cancelled its firm's orders, and a MinQty started no auction](bugs/bug-154-static-band-and-minimum-quantity.md)
- [Bug 155: a wrong currency hid that an order's ISIN was another instrument's](bugs/bug-155-currency-hides-other-isin.md)
- [Bug 156: a session changed its firm or kind in the middle of its day](bugs/bug-156-session-changes-firm-mid-day.md)
- [Bug 157: `apply-config` lifted a halt that a command had not saved](bugs/bug-157-apply-config-lifts-unsaved-halt.md)
- [Bug 158: `force-recovery` beside a leader fences nobody](bugs/bug-158-recovery-beside-leader-fences-nobody.md)
- [Bug 159: a refused `force-recovery` has already fenced](bugs/bug-159-refused-recovery-has-fenced.md)
- [Bug 160: a matcher believes the generations of a peer that it has fenced](bugs/bug-160-fenced-peer-is-believed.md)
- [Bug 161: after the loss of the site with all gateways, each repair command needs another one first](bugs/bug-161-no-gateway-can-be-added.md)
- [Bug 162: a second `replace-matcher` with the same host fences nothing](bugs/bug-162-second-replacement-fences-nothing.md)
- [Bug 163: a learner that missed a forced recovery publishes or overwrites the lost history](bugs/bug-163-learner-misses-forced-recovery.md)
- [Bug 164: a promotion after an interrupted one uses the old copy](bugs/bug-164-repeated-promotion-uses-stale-copy.md)
- [Bug 165: a promotion reverts settings and subscribers, and `apply-config` refuses the lost changes](bugs/bug-165-promotion-reverts-settings.md)
- [Bug 166: a standby fails with TLS, on the documented layout, or with one flipped bit](bugs/bug-166-standby-cannot-be-set-up-or-promoted.md)
- [Bug 167: an earlier release's commands gave wrong results with exit code 0](bugs/bug-167-outdated-commands.md)
- [Bug 168: one subscriber hangs, delays or crashes a learner's FIX feed](bugs/bug-168-one-subscriber-against-the-fix-feed.md)
- [Bug 169: one login takes all order-by-order connections, and a learner has no limit on failed Logons](bugs/bug-169-feed-logins-have-no-limits.md)
- [Bug 170: aborted or unread scrapes disable `/health`, `/ready` and `/metrics`](bugs/bug-170-scrapes-disable-the-http-port.md)
- [Bug 171: a read-only key is sent every password hash, and `export` prints a broker's escape sequences](bugs/bug-171-hashes-and-escape-sequences.md)
- [Bug 172: a backlog of cancels and refused replaces fed itself](bugs/bug-172-backlog-feeds-itself.md)
- [Bug 173: an idle venue refused a firm's replaces indefinitely](bugs/bug-173-deferred-firm-never-recovers.md)
- [Bug 174: a replace flood crashed a gateway, or restricted every firm](bugs/bug-174-replace-flood.md)
- [Bug 175: committed copies and journal entries were never dropped under a backlog](bugs/bug-175-committed-copies-stay.md)
- [Bug 176: followers' engines lagged without a bound](bugs/bug-176-lagging-followers.md)
- [Bug 178: status requests were shed although they could be answered](bugs/bug-178-status-requests-shed.md)
- [Bug 179: valid Logons timed out in a takeover](bugs/bug-179-logons-time-out.md)
- [Bug 180: killed FOK orders walked the whole book behind an iceberg](bugs/bug-180-fok-walk-behind-iceberg.md)
- [Bug 180: one firm's old ClOrdIDs delayed and refused other firms](bugs/bug-180-old-clordid-flood.md)
- [Bug 181: in an overload, all bulk cancels together reported 3,600 orders a second](bugs/bug-181-sweeps-wait-for-commits.md)
- [Bug 182: Some cancels get no response during an outage](bugs/bug-182-cancel-without-notice.md)
- [Bug 183: a burst moved the leadership without a fault](bugs/bug-183-burst-moves-leadership.md)
- [Bug 184: all learners wrote their snapshots at once](bugs/bug-184-learners-snapshot-together.md)
- [Bug 185: Pending notices with a wrong state, and fills without the pending status](bugs/bug-185-wrong-pending-notices.md)
- [Bug 186: A drain lost the Reject of a request that crossed its Logout](bugs/bug-186-drain-loses-reject.md)
- [Bug 187: a fill before an evening's `close-day` was in the export of the day before its TradeDate](bugs/bug-187-evening-close-misdates-day.md)
- [Bug 188: band limits were no valid prices, and the highest bid passed for a market order](bugs/bug-188-band-limits-and-highest-bid.md)
- [Bug 189: the example subscriber omits trades between hidden orders](bugs/bug-189-example-subscriber-omits-hidden-trades.md)
- [Bug 189: an uncross revealed an iceberg, and omitted the visible order's execution](bugs/bug-189-uncross-reveals-iceberg.md)
- [Bug 190: a client's heartbeat truncates a snapshot, and a steady reader is disconnected as slow](bugs/bug-190-feed-sockets-close-too-early.md)
- [Bug 191: `watch --once` prints an outdated book, and a snapshot request gets an incremental refresh](bugs/bug-191-outdated-watch-and-refresh-of-a-snapshot.md)
- [Bug 192: a hung learner keeps its subscribers, and the venue's dictionary refuses market data](bugs/bug-192-hung-learner-and-dictionary.md)
- [Bug 193: a command took effect and reported that it had not](bugs/bug-193-applied-command-reports-failure.md)
- [Bug 194: `sessions list` showed a crashed gateway's sessions as logged on](bugs/bug-194-lost-gateways-sessions-listed.md)
- [Bug 195: `explain` and `history failovers` named the wrong node or cause](bugs/bug-195-wrong-cause-of-delay.md)
- [Bug 196: `history commands` lost a long halt's reason, and reopened a delisted instrument](bugs/bug-196-history-of-phase-commands.md)
- [Bug 197: `adjust --set tick_size` also changed `min_price`](bugs/bug-197-tick-size-changes-min-price.md)
- [Bug 199: a smaller `-Xmx` stopped a node, and commands printed a stack trace without Zstandard](bugs/bug-199-small-heap-and-missing-zstd.md)
- [Bug 200: `status` did not name an expired link certificate](bugs/bug-200-expired-link-certificate-in-status.md)
- [Bug 201: a rolling restart gave brokers pending notices and rejects](bugs/bug-201-rolling-restart-notices.md)
- [Bug 202: `transfer-leader` failed for a matcher that had just restarted](bugs/bug-202-transfer-to-restarted-matcher.md)
- [Bug 210: A purge confirmed unread fills](bugs/bug-210-purge-confirms-unread-fills.md)
- [Bug 217: a mass cancel for all symbols ignored its MIC and ISIN](bugs/bug-217-mass-cancel-ignores-identifiers.md)
- [Bug 218: a subscription to a SecurityStatus missed the venue's open and close](bugs/bug-218-status-subscription-misses-open.md)
- [Bug 223: `force-recovery` forces a minority](bugs/bug-223-forced-minority-suspends-venue.md)
- [Bug 224: after a forced recovery through the leader of a bare majority, `apply-config` times out](bugs/bug-224-recovery-through-leader-confirms-no-command.md)
- [Bug 225: `history failovers` gives a forced recovery's election an earlier cause](bugs/bug-225-recovery-election-has-earlier-cause.md)
- [Bug 230: the reports that absent drop copies retain exhaust every matcher's heap](bugs/bug-230-retained-reports-exhaust-heap.md)
- [Bug 237: a close or a mass cancel disconnects FIX subscribers, or crashes the learner](bugs/bug-237-refreshes-are-copied-unpaced.md)
- [Bug 242: an `archive move` truncated the days of a running backup](bugs/bug-242-move-truncates-running-backup.md)
- [Bug 243: `apply-config` from another copy of the files lifted a quarantine's halt](bugs/bug-243-other-copy-lifts-quarantine-halt.md)
- [Bug 244: `archive move` and `backup` accepted a directory inside a node's data](bugs/bug-244-copy-below-data-directory.md)
- [Bug 245: `export` exits with 0 for the date of a data loss](bugs/bug-245-export-after-restore.md)
- [Bug 246: a good-till-date order's late expiry is exported under the next date](bugs/bug-246-late-gtd-expiry-date.md)
- [Bug 247: a request that completed a paused uncross still saw the auction](bugs/bug-247-request-that-completes-an-uncross.md)
- [Bug 248: three gaps in the fixes of bugs 149, 153 and 217](bugs/bug-248-gaps-in-the-auction-fixes.md)
- [Bug 249: an overload of slow disks hardly shed load](bugs/bug-249-warm-up-sheds-little.md)
- [Bug 250: a cancel by an unknown OrderID walks all orders of its session](bugs/bug-250-order-id-walks-the-session.md)
- [Bug 251: held cancels of evicted orders are read from the disk one by one](bugs/bug-251-held-cancels-are-read-one-by-one.md)
- [Bug 270: the fix of bug 148 put hidden quantity ahead of later orders](bugs/bug-270-hidden-quantity-ahead-of-later-orders.md)
- [Bug 271: `audit --date` omitted the last messages of a gateway that was down at the close](bugs/bug-271-audit-omits-messages-of-gateway-down-at-close.md)
- [Bug 280: a flood kept an outage's backlog ahead of the light firms](bugs/bug-280-standing-backlog-blocks-light-firms.md)
- [Bug 290: a session message during a large refresh disconnected FIX subscribers](bugs/bug-290-session-message-copies-refresh.md)
- [Bug 291: a delisting was announced while the FIX subscriber's book was still crossed](bugs/bug-291-delisting-precedes-refresh.md)
- [Bug 292: a promotion that was interrupted at its gateways could not be repeated](bugs/bug-292-promotion-cannot-be-repeated.md)
- [Bug 293: a drill passed although a spare gateway had no key](bugs/bug-293-drill-misses-gateway-key.md)
- [Bug 294: the documented upgrade stopped every learner](bugs/bug-294-upgrade-omits-learners.md)
- [Bug 295: a stated `min_price` still followed the tick size](bugs/bug-295-stated-min-price-follows-tick.md)
- [Bug 296: `history commands` listed a long command twice after the upgrade](bugs/bug-296-long-command-listed-twice.md)
- [Bug 297: A learner beside a follower behind a slow link called its outdated feeds current](bugs/bug-297-learner-beside-slow-follower.md)
- [Bug 298: A gateway that restarted on a full disk reordered held cancels](bugs/bug-298-full-disk-restart-reorders-held-cancels.md)
- [Bug 299: `force-recovery` repeats IDs if two clocks are behind (open)](bugs/bug-299-recovery-with-two-late-clocks.md)
- [Bug 306: after 141=Y, a broker with a fast clock lost a fill with its Reject](bugs/bug-306-reset-time-from-brokers-clock.md)
- [Bug 307: an order at a cut-off gateway got no outcome after a reset](bugs/bug-307-cut-off-gateway-refuses-before-reset.md)
- [Bug 308: `export` exited with 0 for a date whose later close a restore had lost](bugs/bug-308-export-of-lost-close.md)
- [Bug 309: a gap-filled cancel executed after a later reset](bugs/bug-309-gap-filled-cancel-after-later-reset.md)
- [Bug 310: the checker linked a repeated reject to a request of a later numbering](bugs/bug-310-checker-confuses-identical-rejects.md)
- [Bug 311: a new leader took light firms for heavy ones in an overload](bugs/bug-311-notices-after-slow-election-in-overload.md)
- [Bug 312: in an overload at the venue's size, gateways almost stopped reading](bugs/bug-312-gateway-stops-reading-in-overload.md)
- [Bug 313: one firm's flood of replaces got the light firms of other gateways refused](bugs/bug-313-flood-sheds-light-firms-elsewhere.md)
- [Bug 314: a fill lacked its pending status while the gateway's buffers were exhausted](bugs/bug-314-pending-status-lost-at-buffer-budget.md)
- [Bug 315: `history overloads` listed one overload as several](bugs/bug-315-one-overload-listed-as-several.md)
- [Bug 320: Failed Logons after a scheduled reset locked out a broker that sent 789=1](bugs/bug-320-failed-logons-lock-out-a-broker-with-789.md)
- [Bug 321: A resent cancel gets "Unknown order" while its replace's refusal is unreachable](bugs/bug-321-resent-cancel-through-unreachable-refusal.md)
- [Bug 322: A gap-filled cancel executed after a later scheduled reset](bugs/bug-322-gap-filled-cancel-after-scheduled-reset.md)
- [Bug 323: A slow engine with over 120 s of backlog never caught up](bugs/bug-323-slow-engine-never-catches-up.md)
- [Bug 330: a promotion did not notice a spare node that ran with other settings](bugs/bug-330-promotion-misses-settings-of-spare-node.md)
- [Bug 331: `export` wrote a refused order's small quantity with an exponent](bugs/bug-331-export-writes-exponent.md)
- [Bug 332: `can-stop` with a revoked key said that there is no leader](bugs/bug-332-can-stop-with-revoked-key.md)
- [Bug 333: a learner does not recognize a forced recovery of release 0.4.0 (open)](bugs/bug-333-learner-misses-recovery-of-0.4.0.md)
- [Bug 334: the repeat of a promotion that already served advised to discard it](bugs/bug-334-repeated-promotion-advises-to-discard.md)
- [Bug 340: the quorum's throttle could not pace below ten full entries a second](bugs/bug-340-throttle-has-a-floor.md)
- [Bug 341: a deposed leader that resumed from a pause made a stale feed current](bugs/bug-341-resumed-leader-confirms-learner.md)
- [Bug 342: a saturated leader stays beside followers that are twice as fast](bugs/bug-342-saturated-slow-leader-stays.md)
- [Bug 343: the quorum's throttle took a follower's pause for its rate](bugs/bug-343-throttle-measures-a-pause.md)
- [Bug 350: the checker refilled an iceberg within an uncross](bugs/bug-350-checker-refills-within-an-uncross.md)
- [Bug 351: the checker did not know that a close waits for an uncross](bugs/bug-351-checker-ignores-deferred-close.md)
- [Bug 352: a steady reader of the binary feed is still disconnected as slow](bugs/bug-352-steady-feed-reader-still-disconnected.md)
- [A second backup dropped the intact blocks behind lost ones](bugs/bug-archive-copy-drops-intact-blocks.md)
- [The archive of a day that compressed badly filled every matcher's disk](bugs/bug-archive-fills-disks.md)
- [The archive lacked the numbers of a gateway that returned after the close](bugs/bug-archive-lacks-late-records.md)
- [Intact archive blocks behind more than 512 KiB of damage counted as lost](bugs/bug-archive-search-stops-at-large-gap.md)
- [`audit --date` splits the chain of a GTC order](bugs/bug-audit-date-splits-chain.md)
- [`audit` of one order was wrong around a late seal](bugs/bug-audit-estimates-close-time.md)
- [`audit` printed two numbers for a repeated reject, and exited with 0](bugs/bug-audit-hides-doubt-of-repeated-reject.md)
- [The live `audit` lost a repeated notice's 97=Y after a second reset](bugs/bug-audit-notice-poss-resend.md)
- [`audit --date` of earlier cluster versions lacked messages, and exited with 0](bugs/bug-audit-of-earlier-versions-hides-gaps.md)
- [`audit --date` misjudged the dates around a gateway that was lost at the seal](bugs/bug-audit-of-gateway-lost-at-seal.md)
- [`audit` exited with 0 while a lost gateway still had the session](bugs/bug-audit-of-lost-gateways-session.md)
- [`audit` of a retired drop copy printed nothing](bugs/bug-audit-of-retired-drop-copy.md)
- [After a Logon at the backup, `audit` lacked what the old gateway had sent last](bugs/bug-audit-omits-responses-after-takeover.md)
- [The audit did not mark a request that was in doubt at a failover](bugs/bug-audit-omits-resubmitted.md)
- [`audit` prints rejects that a crashed gateway never wrote](bugs/bug-audit-prints-unwritten-responses.md)
- [`audit --order-id` and `--cl-ord-id` printed the messages of other orders](bugs/bug-audit-selects-other-orders.md)
- [The backup of a cut-off matcher was stale](bugs/bug-backup-of-cut-off-matcher.md)
- [The boundary of a promotion names an ExecID that no broker received](bugs/bug-boundary-shows-unsent-exec-id.md)
- [A gateway refused orders on a link that delivered in bursts](bugs/bug-bursty-link-refuses-orders.md)
- [A close that summer time skipped ended all closing, and made replicas differ](bugs/bug-calendar-skipped-close.md)
- [`can-stop` approves a drain whose sessions have no other address](bugs/bug-can-stop-without-backup-address.md)
- [A cancel behind a gap vanished at a scheduled reset](bugs/bug-cancel-behind-gap-at-scheduled-reset.md)
- [A Logon at the backup overtook a cancel that had no notice yet](bugs/bug-cancel-overtaken-before-notice.md)
- [A cancelled move refused a later Logon](bugs/bug-cancelled-move-refuses-logon.md)
- [Intact held cancels waited for a lost one although every node was up](bugs/bug-cancels-deferred-behind-a-lost-one.md)
- [The cancels of open orders took more storage than was reserved for them](bugs/bug-cancels-exceed-their-reserve.md)
- [A step of the majority's clocks ended a reconnect timeout](bugs/bug-clock-step-ends-reconnect-timeout.md)
- [A gateway ignored the day's start, so a notice dated a finished order wrongly](bugs/bug-clock-step-hides-finished-order.md)
- [A backward clock step uses up a session's status credit](bugs/bug-clock-step-uses-up-status-credit.md)
- [Closing a socket after a Logout discarded a lagging reader's output](bugs/bug-close-discards-unread-output.md)
- [A close reclaimed reports that were written but never read](bugs/bug-close-reclaims-unread-report.md)
- [A close restricted a firm that held 2% of the memory budget](bugs/bug-close-restricts-light-firm.md)
- [A halt or disable erased the unapplied edits of its row](bugs/bug-command-erases-unapplied-edit.md)
- [Commands failed at a leader change](bugs/bug-command-fails-at-leader-change.md)
- [`confirm-disks` and `force-recovery` took a leader change for a cluster without a leader](bugs/bug-confirm-disks-during-leader-change.md)
- [Copies behind a lost held cancel waited for a Logon after their gateway had lost its disk](bugs/bug-copies-behind-a-gap-after-disk-loss.md)
- [After `add-gateway`, held cancels were not copied to the brokers' backup](bugs/bug-copies-miss-backup-after-add-gateway.md)
- [The wait for an outage's cancels ended on a gateway's outdated status](bugs/bug-copies-precede-first-status.md)
- [A held cancel's copy overtook the record of a shed replace](bugs/bug-copy-overtakes-shed-replace.md)
- [A refused Logon made QuickFIX C++ skip a fill](bugs/bug-counted-logout-skips-report.md)
- [A gateway crash after a drain's Logout fired cancel-on-disconnect at once](bugs/bug-crash-after-drain-logout.md)
- [An engine that logged out at the close never got its expiries](bugs/bug-crossing-logout-confirms-reports.md)
- [The CSV export left texts unmarked that a spreadsheet converts](bugs/bug-csv-text-as-date.md)
- [A cut-off matcher fired no alert](bugs/bug-cut-off-matcher-fires-no-alert.md)
- [A day with a lost archive block was not copied to other matchers](bugs/bug-day-with-lost-block-is-not-replicated.md)
- [A deferred Reject was lost, and many of them blocked a cancel](bugs/bug-deferred-reject-is-lost.md)
- [Deferred Rejects blocked a cancel for a whole outage](bugs/bug-deferred-rejects-block-cancel.md)
- [Slow links made log time late](bugs/bug-delay-counts-as-slow-clock.md)
- [A follower behind a congested link delayed a snapshot download](bugs/bug-delayed-follower-blocks-download.md)
- [A delayed message confirmed reports that never arrived](bugs/bug-delayed-message-confirms-reports.md)
- [A move that waited over 10 s did not move its session](bugs/bug-delayed-move-accepts-logon.md)
- [A disabled session stayed connected until its resends ended](bugs/bug-disabled-session-keeps-resending.md)
- [After an outage, a sequence of disconnects kept the venue refusing orders](bugs/bug-disconnects-prolong-outage.md)
- [A distant member could win an election against a near one](bugs/bug-distant-member-wins-election.md)
- [Each attempt of a download read every local segment again](bugs/bug-download-rereads-segments.md)
- [A drain that closed without a Logout refused the orders that crossed the close](bugs/bug-drain-close-refuses-crossing-orders.md)
- [A drain refused an order that waited behind the broker's gap](bugs/bug-drain-ignores-inbound-gap.md)
- [Cancel-on-disconnect fired at once after the Logout of an unfinished drain](bugs/bug-drain-logout-precedes-its-timeout.md)
- [`bench matcher-rate` got no window for its requests](bugs/bug-driver-never-gets-a-window.md)
- [A drop copy's status request called an open order unknown](bugs/bug-drop-copy-order-status.md)
- [After a duplicate, the ClOrdID of a resent replace led to no order](bugs/bug-duplicate-detaches-clordid.md)
- [One duplicate during a load withheld notices for the rest of the connection](bugs/bug-duplicate-withholds-later-notices.md)
- [A broker that reset before the close skipped its fills](bugs/bug-early-broker-reset-skips-fills.md)
- [A stale editor buffer undid a halt or a disable](bugs/bug-editor-buffer-undoes-halt.md)
- [One leader failure gave notices and rejects to a slow reader](bugs/bug-election-refuses-slow-readers-requests.md)
- [An empty gap fill used up the number of the next request](bugs/bug-empty-gap-fill-loses-request.md)
- [At the storage limit, a replace could not end its order (partly open)](bugs/bug-ending-replace-at-storage-limit.md)
- [At the storage limit, a replace to CumQty was refused behind an unanswered cancel](bugs/bug-ending-replace-behind-refused-cancel.md)
- [An evening's `close-day` expired the next date's good-till-date orders](bugs/bug-evening-close-expires-next-date.md)
- [Without a gateway, the export of a closed day waited silently](bugs/bug-export-waits-without-gateway.md)
- [The failing seeds of 11ad1b87](bugs/bug-failing-seeds-of-11ad1b87.md)
- [A failing gateway disk and a stopped gateway pass for an endless outage](bugs/bug-false-outage-without-journal-marks.md)
- [A gateway's clock that was ahead ended the wait for its held cancels](bugs/bug-fast-clock-ends-wait-for-copies.md)
- [The refusal of a standby with a fast clock makes a clean move repeat reports (open)](bugs/bug-fast-standby-clock-repeats-reports.md)
- [A fill took the MsgSeqNum of a refused Logon's Logout](bugs/bug-fill-shares-number-with-logout.md)
- [A wrong clock made a notice describe the previous day's order](bugs/bug-finished-order-outlasts-close.md)
- [A matcher whose disk stalls repeatedly keeps a cut-off leader in office](bugs/bug-flapping-member-blocks-handover.md)
- [A gateway that restarts on a full disk prolongs the venue's outage](bugs/bug-full-disk-restart-prolongs-outage.md)
- [Cancel-on-disconnect never fires at a gateway that receives nothing](bugs/bug-gateway-without-input-is-never-lost.md)
- [After a restore, a halt made `apply-config` refuse the lost rekeys](bugs/bug-halt-after-restore-blocks-lost-rekey.md)
- [The leader handed over although every disk was slow](bugs/bug-handover-when-every-disk-is-slow.md)
- [The Heartbeat for a refused Logon followed the venue's Logout](bugs/bug-heartbeat-follows-logout.md)
- [A forced recovery dropped a held cancel whose copy had survived](bugs/bug-held-cancel-of-lost-logon.md)
- [After a forced recovery, a held cancel cancelled an earlier order with the same ClOrdID](bugs/bug-held-cancel-of-lost-order.md)
- [The ClOrdID of a held cancel executed again on the same day](bugs/bug-held-clordid-after-missed-close.md)
- [`history commands` loses the drain of a retired gateway](bugs/bug-history-loses-drain.md)
- [Cancel-on-disconnect did not fire while a read of the gateway's journal hung](bugs/bug-hung-journal-read-prevents-cancel.md)
- [An imported day has the session definitions of the upgrade](bugs/bug-imported-day-has-later-definitions.md)
- [A day of cluster version 1 or 2 was archived without its expiries](bugs/bug-imported-day-lacks-its-expiries.md)
- [An interrupted `restore` opened an empty venue](bugs/bug-interrupted-restore-opens-empty-venue.md)
- [The backup closed an invalid Logon without a Logout](bugs/bug-invalid-logon-at-backup-gets-no-logout.md)
- [An IPv6 address stopped a node without IPv6](bugs/bug-ipv6-address-stops-node.md)
- [After a forced recovery, a gateway's old journal marked new fills as delivered](bugs/bug-journal-of-lost-history-waives-fills.md)
- [A gateway loaded the compression library only under load](bugs/bug-late-compression-library.md)
- [A committed mass status got no response within 2 s](bugs/bug-late-mass-status.md)
- [A paused gateway's late record lowered the reply below a Logout](bugs/bug-late-record-forgets-logout.md)
- [A late record led a detached ClOrdID to the order of its oldest use](bugs/bug-late-record-revives-clordid.md)
- [A notice had 37=NONE for a ClOrdID whose refusal was committed after a move](bugs/bug-late-refusal-missing-in-cache.md)
- [A healthy cluster gave late responses to requests that crossed a Logout](bugs/bug-late-responses-behind-logout.md)
- [A burst of late responses disconnected a session of a healthy cluster](bugs/bug-late-responses-exhaust-lease.md)
- [A leader change restarted the timeout of cancel-on-disconnect](bugs/bug-leader-change-delays-cancel.md)
- [An early leader change let orders overtake held cancels](bugs/bug-leader-change-lets-orders-overtake-copies.md)
- [An entry of the leader ended an outage, so new orders overtook held cancels](bugs/bug-leader-entry-ends-outage.md)
- [A regulatory field with a leading zero was missing from the reports](bugs/bug-leading-zero-drops-regulatory-field.md)
- [A limit hid the fault of a replace that ends its order](bugs/bug-limit-hides-fault-of-replace.md)
- [`sessions set-sequence` printed a number that the next reply did not have](bugs/bug-listed-number-omits-lease.md)
- [At the storage limit, a live order's cancel was refused for its fields](bugs/bug-live-cancel-refused-for-fields.md)
- [`holdfast load` did not show a step of its own machine's clock](bugs/bug-load-checker-ignores-clock-step.md)
- [`local start` before the first `local up` left the cluster unformatted](bugs/bug-local-start-prevents-format.md)
- [The first `local up` restarted a serving cluster](bugs/bug-local-up-restarts-serving-cluster.md)
- [`local up` prints "Ready" while every gateway is drained](bugs/bug-local-up-with-drained-gateways.md)
- [A matcher stopped when a log block changed between two reads](bugs/bug-log-reader-trusts-second-read.md)
- [A Logon that is interrupted just before its reply has an effect](bugs/bug-logon-interrupted-after-acceptance.md)
- [A Logon made a copy overtake earlier ones in the same file](bugs/bug-logon-reorders-backlog-copies.md)
- [Failed Logons that were committed out of order locked a broker out](bugs/bug-logon-series-committed-out-of-order.md)
- [A stop just after a Logon made QuickFIX C++ skip a fill](bugs/bug-logout-after-logon-skips-lost-report.md)
- [A Logout during a resend made QuickFIX C++ skip a fill](bugs/bug-logout-ahead-of-gap-skips-report.md)
- [The venue's Logout cut the answer to a mass request off](bugs/bug-logout-cuts-mass-answers.md)
- [The answer to a broker's Logout overtook its fills](bugs/bug-logout-overtakes-fills.md)
- [The Logout of a scheduled reset overtook a resend, whose rest was waived](bugs/bug-logout-overtakes-resend.md)
- [The wait for a broker's Logout delayed cancel-on-disconnect](bugs/bug-logout-wait-delays-cancel.md)
- [Refused Logons shared a MsgSeqNum around a close](bugs/bug-logouts-share-number-at-close.md)
- [One forced recovery recorded its loss twice](bugs/bug-loss-recorded-twice.md)
- [`force-recovery` through a leader printed a wrong time, or recorded nothing](bugs/bug-loss-through-leader.md)
- [One lost archive block failed every backup and move](bugs/bug-lost-archive-block.md)
- [After a restore, `apply-config` undid later commands again](bugs/bug-lost-revision-undoes-commands.md)
- [At the storage limit, a mass cancel executed twice](bugs/bug-mass-cancel-executes-twice.md)
- [A mass status from before a reset answered later requests](bugs/bug-mass-status-from-before-a-reset.md)
- [A gateway that missed a disable kept the session logged on](bugs/bug-missed-disable.md)
- [A move refuses the orders that the broker's gap fill covers (open)](bugs/bug-move-leaves-inbound-gap.md)
- [`archive move --accept-data-loss` overwrote blocks that its directory still had](bugs/bug-move-overwrites-intact-blocks.md)
- [A new cluster with an absent node traded under cluster version 2](bugs/bug-new-cluster-serves-old-version.md)
- [The journal that replaced a damaged one counted as a copy](bugs/bug-new-journal-counts-as-copy.md)
- [A leader without a gateway ignored its new schedule](bugs/bug-new-schedule-waits-for-gateway.md)
- [A sell with a low limit price evaded `max_order_notional`](bugs/bug-notional-limit-of-sells.md)
- [A matcher that had not restarted yet restored the old close time](bugs/bug-old-leader-reverts-schedule.md)
- [A failed Logon with the old numbers passed for a scheduled reset](bugs/bug-old-logon-passes-for-reset.md)
- [New orders resumed just before cancel-on-disconnect fired](bugs/bug-orders-precede-client-lost.md)
- [After an outage, new orders traded with orders whose cancellation was waiting](bugs/bug-orders-precede-overdue-cancels.md)
- [An outage used up a drain's wait for a resend](bugs/bug-outage-shortens-drain-wait.md)
- [After a short partition, an outdated status let orders precede held cancels](bugs/bug-outdated-status-grants-window.md)
- [A burst of status requests got 380=4 from a healthy cluster](bugs/bug-overload-refuses-status-requests.md)
- [An overtaken mass cancel cancelled an order that was replaced later](bugs/bug-overtaken-mass-cancel.md)
- [`apply-config` in a pager blocked a halt](bugs/bug-pager-holds-config-lock.md)
- [A cancel's report had a partial party](bugs/bug-parties-cut-inside-a-party.md)
- [A short partition at a scheduled reset lost a fill and a cancel](bugs/bug-partition-at-scheduled-reset.md)
- [After a gateway's pause, an outdated status let orders precede held cancels](bugs/bug-paused-gateway-uses-outdated-window.md)
- [A slow reader's committed orders had no response for a whole outage](bugs/bug-paused-reports-wait-for-leader.md)
- [A provisional Logon at a lost gateway disabled cancel-on-disconnect](bugs/bug-provisional-logon-disables-cancel.md)
- [A quarantine refuses an order that an earlier build had acknowledged](bugs/bug-quarantine-refuses-acknowledged-order.md)
- [A raised outbound number doubled the undelivered notices](bugs/bug-raised-number-doubles-notices.md)
- [A rate limit refused a replace that ends its order](bugs/bug-rate-limit-refuses-ending-replace.md)
- [A read-only operator could run `sessions move`](bugs/bug-read-only-session-move.md)
- [A follower waited for ever for a history record that its peers had reclaimed](bugs/bug-reclaimed-history-blocks-follower.md)
- [An old disk that heard a gateway during its recovery reissued ExecIDs](bugs/bug-recovering-matcher-counts-gateway.md)
- [After a gateway's restart, a refused Logon lost a later fill](bugs/bug-refusal-after-restart-skips-fill.md)
- [A refused Logon after `sessions set-sequence` made an engine skip a fill](bugs/bug-refusal-after-set-sequence-skips-fill.md)
- [A refused Logon at the backup skipped a lease in a healthy cluster](bugs/bug-refusal-at-backup-skips-lease.md)
- [A refused SecurityListRequest still subscribed](bugs/bug-refused-list-subscription.md)
- [A refused Logon made a later reconnection skip the lease](bugs/bug-refused-logon-skips-lease-later.md)
- [A refused reset on an open connection skipped the inbound gap](bugs/bug-refused-reset-skips-gap.md)
- [An unsubscription that was "not executed" took effect](bugs/bug-refused-subscription-executes.md)
- [A Reject during a resend made QuickFIX C++ skip a fill](bugs/bug-reject-ahead-of-gap-skips-report.md)
- [A reload of the order cache put an unreported fill into a pending notice](bugs/bug-reload-adds-unreported-order.md)
- [A close reclaimed a reject that had been numbered again](bugs/bug-renumbered-reject-is-reclaimed.md)
- [At the storage limit, the repeat of a live order was refused](bugs/bug-repeat-refused-at-storage-limit.md)
- [Repeated cancels of one order used up the gateway's buffer budget](bugs/bug-repeated-cancels-drain-budget.md)
- [At the storage limit, the ClOrdID of an order's latest refusal was forgotten](bugs/bug-repeated-refusal-is-evicted.md)
- [One firm's replaces restricted another firm](bugs/bug-replace-fields-charged-to-others.md)
- [`replace-matcher` accepted another node's address](bugs/bug-replace-matcher-duplicates-address.md)
- [A gateway on a replaced host got no copies of held cancels](bugs/bug-replaced-gateway-gets-no-copies.md)
- [A restarted gateway's Logon reply was numbered below its backup's Logout](bugs/bug-reply-below-logout-of-backup.md)
- [Held requests were misordered at large sequence numbers and epochs](bugs/bug-request-position-width.md)
- [Requests behind a gap got no response](bugs/bug-requests-behind-gap-unanswered.md)
- [A resend followed a later `mifid_fields`](bugs/bug-resend-follows-later-mifid-setting.md)
- [A resend never reached the leader while every follower refused it](bugs/bug-resend-never-asks-leader.md)
- [A drain before an unserved ResendRequest lost fills at the next reset](bugs/bug-resend-request-crosses-drain.md)
- [A ResendRequest that crossed the Logout of a scheduled reset was ignored](bugs/bug-resend-request-crosses-scheduled-reset.md)
- [A resent request took a reused ClOrdID, and a cancel ended the wrong order](bugs/bug-resend-takes-reused-clordid.md)
- [At the storage limit, the resend of an applied cancel was refused](bugs/bug-resent-cancel-refused-for-fields.md)
- [The reject of a resent duplicate lacks its order](bugs/bug-resent-duplicate-lacks-order-id.md)
- [A resent Logon or Logout ended every new connection](bugs/bug-resent-logon-locks-out.md)
- [A resent replace that found no order stays unknown after its gateway's records arrive](bugs/bug-resent-replace-stays-unknown.md)
- [A cancel reached another order if a resend had reused the ClOrdID of a refused replace](bugs/bug-resent-reuse-keeps-refusal.md)
- [The reserve file's held cancels overtook those of a lost journal](bugs/bug-reserve-overtakes-lost-journal.md)
- [The reserve for cancels restricted a firm that held a fifth of the disk budget](bugs/bug-reserve-restricts-light-firm.md)
- [One firm's reserves took a budget from 85% to 95%](bugs/bug-reserves-exhaust-the-budget.md)
- [Failed Logons after a scheduled reset reached the old numbers](bugs/bug-reset-refused-after-failed-logons.md)
- [A restarted leader waits for a closed session's requests (open)](bugs/bug-restarted-leader-waits-for-closed-session.md)
- [Cancel-on-disconnect never fired after a restore from before a retirement](bugs/bug-restore-across-retirement.md)
- [After a restore from before `add-gateway`, held cancels missed the backup gateway](bugs/bug-restore-forgets-added-gateway.md)
- [`apply-config` refused a rekey that the restore of a version 3 backup had lost](bugs/bug-restore-refuses-lost-rekey.md)
- [After a restore, a fill repeated without 97=Y](bugs/bug-restore-repeats-fill-without-poss-resend.md)
- [Restored disks elected a leader, and no loss was recorded](bugs/bug-restored-disks-skip-loss-record.md)
- [A leader of restored disks issued ExecIDs again before `force-recovery`](bugs/bug-restored-leader-issues-exec-ids.md)
- [A backup from before a compaction could not restore a lost report](bugs/bug-restored-segment-of-compacted-file.md)
- [The cancel of a restricted firm's refused order cancelled another order](bugs/bug-restricted-order-keeps-alias.md)
- [On saturated links, retransmissions end the wait for an outage's cancels](bugs/bug-retransmissions-end-the-wait-for-cancels.md)
- [A matcher that returned from a partition deposed the leader](bugs/bug-returning-member-deposes-leader.md)
- [An unreadable private key blocked every revocation](bugs/bug-revocation-with-unreadable-key.md)
- [`credentials revoke --keep-newest` kept the old key of a sorted file](bugs/bug-revoke-keeps-old-key.md)
- [After a second close, a reply reused the number of a Logout](bugs/bug-second-close-reuses-logout-number.md)
- [A second retirement of a drop copy hid the session's own reports from a resend](bugs/bug-second-retirement-hides-own-reports.md)
- [A report segment was closed before its fsync](bugs/bug-segment-closed-unsynced.md)
- [A backlog got a Logout for its SendingTime](bugs/bug-sending-time-after-back-pressure.md)
- [Back pressure raised the SendingTime tolerance for good](bugs/bug-sending-time-allowance-never-ends.md)
- [`sessions set-sequence` dropped rejects that were never written](bugs/bug-set-sequence-drops-rejects.md)
- [A lease was skipped long after `sessions set-sequence`](bugs/bug-set-sequence-keeps-logout-count.md)
- [`sessions set-sequence` left half of a scheduled reset](bugs/bug-set-sequence-splits-scheduled-reset.md)
- [After one silent connection, no report counted as delivered again](bugs/bug-short-connection-stops-delivery.md)
- [One firm's long reports restricted another firm](bugs/bug-short-streams-not-sampled.md)
- [A shutdown sent a drain's Logout whose timeout was not committed](bugs/bug-shutdown-sends-drain-logout.md)
- [SIGTERM left the session of a slow reader open](bugs/bug-sigterm-leaves-slow-reader-open.md)
- [The simulation's tests ran out of memory](bugs/bug-simulation-memory.md)
- [A slow operator host took serving nodes for unreachable](bugs/bug-slow-client-calls-nodes-unreachable.md)
- [Slow disks kept a leader that had lost a gateway](bugs/bug-slow-disks-keep-cut-off-leader.md)
- [A leader stays although its link to one follower is too slow for the log (open)](bugs/bug-slow-link-keeps-follower-behind.md)
- [A follower with a slow link kept a healthy matcher recovering](bugs/bug-slow-source-prolongs-download.md)
- [A sparse state region took memory that no budget counted](bugs/bug-sparse-region-memory.md)
- [A returning gateway's report fired another gateway's cancel-on-disconnect early](bugs/bug-stale-loss-report-cancels-early.md)
- [A stall of a snapshot source was measured as a low rate](bugs/bug-stall-measured-as-slow-source.md)
- [A short stall restarted a whole snapshot download](bugs/bug-stall-restarts-download.md)
- [A stalled gateway I/O thread fired cancel-on-disconnect](bugs/bug-stalled-gateway-io-cancels-orders.md)
- [A stalled event loop fired no alert](bugs/bug-stalled-loop-fires-no-alert.md)
- [A snapshot download stopped a matcher whose `state/` was on another volume](bugs/bug-state-on-another-volume.md)
- [System tests with QuickFIX failed at midnight UTC](bugs/bug-stock-engine-tests-at-midnight.md)
- [The fills of one order filled every matcher's disk](bugs/bug-sweep-fills-the-disks.md)
- [With TLS, a reset lost fills that were never written](bugs/bug-tls-record-counts-as-written.md)
- [With TLS, the socket of a stalled reader stayed open](bugs/bug-tls-stalled-reader-stays-open.md)
- [A host with another language got the wrong exit code for a full disk](bugs/bug-translated-error-texts.md)
- [Two cut-off gateways with slow clocks kept the venue refusing orders](bugs/bug-two-slow-clocks-prolong-outage.md)
- [Two designated successors split the vote in every term](bugs/bug-two-successors-split-every-vote.md)
- [An operator's command uncrossed while the venue was closed](bugs/bug-uncross-while-closed.md)
- [An undone drain printed "is drained"](bugs/bug-undone-drain-reports-success.md)
- [A node gave up its valid key for one that was not listed](bugs/bug-unlisted-private-key.md)
- [At the storage limit, a cut-off gateway's pending notice got no outcome](bugs/bug-unstored-outcome-lost-in-partition.md)
- [At the storage limit, a held cancel got no outcome](bugs/bug-unstored-outcome-of-a-copy.md)
- [At the storage limit, a refused ClOrdID led to no order (partly open)](bugs/bug-unstored-refusal-loses-clordid.md)
- [A rewritten configuration file was not durable](bugs/bug-unsynced-configuration-rename.md)
- [A leader whose delay was below a raised margin stayed while requests queued](bugs/bug-window-limited-leader-stays.md)
- [A stall of 0.5 s stopped a gateway that served with a failed disk](bugs/bug-witness-file-on-failed-disk.md)
- [After an outage, a wrong clock kept the venue refusing orders](bugs/bug-wrong-clock-prolongs-outage.md)
- [A zeroed last report of a segment passed for padding](bugs/bug-zeroed-record-passes-for-padding.md)
- [Three tests that failed now and then](bugs/intermittent-tests.md)
- [Which test holds each fault of fbf729a](bugs/regression-tests.md)
- [Suspected bugs](bugs/suspected-bugs.md)
- [Limits that are weaker than the requirements](bugs/weaker-limits.md)
