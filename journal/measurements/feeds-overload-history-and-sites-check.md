# Attempts to break the feeds, load shedding, the order history and sites

A model that wrote none of the product made these attempts, on unchanged builds as separate processes. The machine was overloaded, and most nodes ran with
the C1 compiler only, so there is no figure for speed. **No run lost an accepted order or executed one wrongly. One wrong export was found.**

## Method

Twenty recorded FIX sessions sent 300 to 1,500 random requests a second, and moved, reset, resent and stalled. Nodes were killed, paused, emptied and cut off in a
network namespace. An earlier tester's checker replayed the record against a reference book, and compared it with drop copies, exports and audits.

A new checker shares no code with the feeds. It recorded every learner with a pinned and a roaming order-by-order subscriber, two snapshots a second, and FIX
subscribers at several depths. It requires:

- equal bytes for each number, and snapshots that equal the replayed book, in time priority;
- no crossed book at the end of a batch, and each execution at the head of the best level;
- for each order, exactly the events and times that its owner's reports imply;
- FIX books that pass only through states of the replayed book, in order, and every trade without a gap.

It found a planted wrong quantity in three ways.

## The find

`export orders` gave a refused duplicate the first order's side, price and quantity, against the manual. An invalid term of the duplicate replaced that one term,
so the row showed an order that nobody had sent. It took only plain use. The commit "Export either an order's terms or its request's, never a mixture" ends
the mixture. On 9081ca85 the script still exits with 1: the row has all of the first order's terms, like its FIX message, and that commit changed the manual to say so.
No record has the terms that a duplicate asked for.

## Attempts that found nothing

| area | commit | attempts |
| --- | --- | --- |
| The manual | fcb93a2b | From the archive alone, without systemd: a venue, QuickFIX/J, a killed and a paused gateway, and the runbook. The engine was logged on at the other gateway after 2.2 and 8 s. No link was dead. |
| Feeds | fcb93a2b | Six runs with learner, leader and majority faults, emptied learners, closes, halts, blocks, mass cancels, cancel-on-disconnect, self-trade prevention and price bands. Later runs checked the feeds too. |
| Large events | fcb93a2b | A sweep of 200,000 orders. A mass cancel of as many, with a snapshot and an emptied learner in its middle. |
| Feeds after a loss | fcb93a2b | A learner that holds lost entries stops. After a restore, the old feed session is rejected. After an upgrade from 0.3.0, a new learner's snapshot equals the reports. |
| Bug 123 | fcb93a2b | Firm, venue-wide and FIX 4.2 drop copies: chains, rejected orders, a shared ClOrdID, another firm's order, the next day and routing fields |
| Bugs 129 and 130 | fcb93a2b | The exit codes of `audit` and `export` on data of all four releases; those of `local up` and `force-recovery` around a restore |
| Runs of refusals | 9d3fba09, 682a444a | Three runs of outages with killed, emptied and cut-off gateways, one of them with refused Logons and three kinds of engine |
| Sites | bb0bf097 | Twice: the leader's site cut off and retired, survivors killed, the site's return and its matchers' replacement. One run of cut-off, paused and killed sites. |
| Order history | 83020d66 | Two runs with old ClOrdIDs under faults, one with eight closes and no retention. A day of 560,000 requests with UUIDs: status, duplicates and cancels by OrderID after a restart, damaged segments on two of three matchers, each matcher emptied, and a restore; then an export. |
| Load shedding | 348fd187, 05570b79 | Four runs beside floods of the same firms, two with gateway faults. Two of them had 30,000 recorded rejects for overload, resends included. |

## Compressed segments and promotion

Another model made these attempts on 9081ca85, with three matchers and two gateways, and found nothing. Each ran once unless stated. The large days had one
session with UUIDs as ClOrdIDs, and the faults fell between its bursts. A *check* compares a resend with the bodies first received, and sends 400 status
requests, duplicates and cancels by OrderID, 40 of them for the day's first orders.

| attempt | result |
| --- | --- |
| 560,000 requests on 0.3.0, a rolling upgrade, four kills of matchers during compression, and 280,000 more requests | A check of 50,000 messages passed. |
| Then an emptied matcher, and each compressed segment overwritten, truncated or deleted on two of three matchers | A check of all 840,000 passed, and the three copies were equal again. |
| Then a backup, a restore and a close | A check of 50,000 passed. `audit` had the first order, with and without `--date`. The export had 420,000 orders, two of them with the documented apostrophe. |
| The same bytes damaged in every matcher's compressed segment | All stopped with the file's name. With one file from a backup, a check of 60,000 passed. |
| A forced recovery leaves a compressed segment of the abandoned history, and a matcher then downloads a snapshot | Two runs, one with an earlier snapshot: 400 resends each were right. |
| On b576412c: 1,800 undelivered fills among 600,000 requests, a close with a killed matcher, the day's reclaim and compaction, a restart and an emptied matcher | The export had every order, and the broker got every fill in order. |
| The promotion of a learner that was killed in a burst, with lost trades and an outage; once after a drill, once with a lost close | In both runs, no OrderID, ExecID, trade ID or MsgSeqNum repeated. Each order's status followed from its session's boundary, and the export had as many trades. Cancels worked before `resume`; new and resent orders were refused. They included a drop copy, cancel-on-disconnect, and Logons with and without 141=Y. |
| The promotion of an emptied learner that had caught up, after 680,000 requests | It took 9 s. A check of all 680,000 passed. |

If a session's boundary is an OrderCancelReject, its row has an `exec_id` that the broker never got; the ClOrdID identifies it. A third promotion was set aside
because the checker searched for that ExecID. After a promotion, `audit` exited with 1 and named the lost gateway's messages as in doubt.

## The 113 reproduction scripts

On fcb93a2b, 103 held as they are, among them all 14 of bugs 113 to 133.

| others | cause |
| --- | --- |
| `cancel_of_refused_order_cancels_other_order`, `held_cancel_cancels_other_order` | They expect the old rule that a refused replace leaves its ClOrdID free. |
| `outage_lifts_storage_restriction` | It gets the Logout of a suspension, which the interface now allows. |
| `archive_move_after_restore_blocks_export`, `download_keeps_segment_of_lost_history`, `second_restore_reports_first_loss_time` | `local up` exits with 4 before `resume`. They hold if that is accepted. |
| `can_stop_counts_cut_off_follower_in_upgrade`, `old_rekey_narrows_venue_drop_copy`, `orders_from_before_activation_are_unknown` | They time out in a rolling upgrade from before 0.3.0, which is no longer supported. |
| `fast_clock_drags_agreed_time` | It lacked libfaketime, and held with it. |

## Reports of the checkers that were set aside

| report | reason |
| --- | --- |
| A ClOrdID was accepted again, or fills differed, directly around a close | The checker dated the close wrongly. With the feed's time, the first such run was clean. In one run the feed lacked that close, so its differences remain **unresolved**; all examples were within 6 s of it. |
| A refused replace's ClOrdID was free after an outage with a close | The refusal can count before the close. Three of eight such reports were traced. |
| A gap after the reply to 141=Y | New reports overtook the renumbered ones after the documented 0.6 s. The gap was filled. |
| After `retire-site`, about 200 notices had no outcome, and some cancels got "Unknown order" | Their only records were at the lost site. The traced ones named a request that was refused there, or gap-filled. |
| Numbers that no subscriber got | A learner had restarted or installed a snapshot. Two runs therefore have no check of the feeds. |
| FIX subscribers were disconnected during the sweep of 200,000 | Its trades exceed the backlog limit, and the subscribers were slow. |

## Not tried

- Compression on a full disk, or with faults under load from many sessions.
- `promote-standby` with `--node-script`, interrupted, from a learner with a damaged segment, or with subscribers.
- The order history with `firms purge`, or reads from a cold disk.
- An overload of the matchers by orders; these floods were status requests above a firm's share.
- Market data with a dictionary's validation, TLS, FIX 4.2 or 5.0, or a fast subscriber during a large sweep.
- The systemd watchdog, and a survivor's restored disk after `retire-site`.
