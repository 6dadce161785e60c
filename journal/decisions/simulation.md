# The deterministic simulation

## Problem

The promises depend on how crashes, lost writes and elections interleave with a protocol that spans broker, gateway and
matchers. A test on real processes tries a few dozen interleavings a minute and cannot repeat one.

## Design

| question | options | choice |
| --- | --- | --- |
| The log | The starting design had a model of the log. Our Raft is single-threaded, so it can run as it is. | The real log. It adds the recovery gate, snapshot installs and torn log files. |
| Which faults per seed | All types in every seed, or a random subset. | A subset of 2, 4, 8 or all. A small subset repeats one fault into its own recovery, which a mix of 35 types rarely does. |
| Planting bugs | Switches in production code, decorators, or class transformation. | A class loader replaces one call with the JDK's ClassFile API. A decorator can skip an fsync, but cannot reach the resubmission. |
| Observing nodes | Listeners, or what an operator sees. | Log statements and metrics. Each counts as a path reached, and an error line fails the run. |
| Cost | The production failure timeout of 10 ms means a heartbeat every 2 ms. | One seed in six uses it; the others use 25 or 50 ms. 20,000 seeds took 39 ms of CPU each, and 51 ms after longer faults were added. The profile is flat: no method has over 6%. |

## Bugs found

The seeds belong to the schedule of that time; a change to the schedule or to any node changes what a seed does.

| seed | symptom | cause | fix |
| --- | --- | --- | --- |
| 1 | An order expired that was never acknowledged; 56 numbers were gap-filled. | The close of the day reclaimed every report that had been written to a socket, but this broker had not read them. | A closed day stays until the next close. The store holds two days instead of one. An acknowledged frontier would need a TestRequest per session. |
| 5 | A request had no response. | A 43=Y request with a known ClOrdID was ignored as a repeat, though its MsgSeqNum had never been applied. | It is refused as a duplicate. |
| 8, 2754 | A pending notice had 151=0 for an open order. | The gateway loaded a session's older orders 500 ms after the Logon. | It loads them at once. Seed 2754 hit the remaining window, 7 ms after the Logon. Closing it would delay each Logon reply by the load, an estimated 2 s at the venue's size, so it was a stated limit until [the load became faster](pending-notices.md). |
| 55 | The leader closed a gateway's link for ever. | A batch of 18 KB did not fit in the simulated log's 8 KiB entries. Production sizes were not affected. | The batch length is a parameter. |
| 755 | A status request had no response. | Its expiry marker used up the inbound number without a report, and a takeover lost the record of its BusinessMessageReject. | A transmitted query is never expired. |
| 5783, 18772 | A fill and a cancel were lost across a reset. | The reports followed the reply to a reset Logon that the broker had given up on. They counted as written, so its second reset waived them. | Reports count as delivered only once the broker has sent a message after its Logon. |
| 67902 | A mass cancel's first response took 2,034 ms. | It was committed, and its report was late because leaders failed in quick succession. The gateway sent no notice for a committed mass request, on the ground that it runs in steps. | Its first report names it like any other, so it gets the same late response. |

Four failures were the checker's: after a reset, the reject of a status request was linked to the order that once had
its MsgSeqNum (seed 186), self-trade prevention spans a firm (9), a rejected status request may still be
answered (86), and a drop copy's ClOrdIDs link to nothing (142). One was the simulator's: it sent no zero-window probes,
so a broker with a full socket noticed a rebooted gateway only by its heartbeat timeout (32, with HeartBtInt=30).
Limiting the seeds to 5 s only hid that. With probes alone and 30 s restored, 3 of 1,200 seeds failed, because data sent
to a powered-off host was never retransmitted either. The simulator now does both.

## Damage, device errors, clocks and versions

The first schedule repaired every fault before it checked anything, and damaged one matcher at a time. So it could find
neither a healthy majority that does not serve nor replicas that all destroy their copy.

| question | options | choice |
| --- | --- | --- |
| A hung operation | Delay all of a node's worker tasks, select workers by name, or block inside the operation. | Block inside it. While a hang is set, each task runs as a coroutine on a virtual thread. Only that can hang reads alone, which found a bug, or leave a worker without disk work running. |
| One good copy | Parse the formats and count copies, or use rules that need no format. | Rules for the seeds, so that they survive format changes. The named tests find a record by searching for its ClOrdID. |
| Where to damage | Uniform over files and bytes, or weighted. | Weighted by kind of file, and towards the last write. With uniform files, 3,000 seeds hit a snapshot image 60 times and an identity file 2,372 times. |
| A healthy majority | Leave faults in place at the end of any seed, or a schedule of its own. | Its own. After arbitrary faults a bare majority may rightly wait, and the check would have to repeat the recovery gate. |

These bugs were in new code, and were found before a release.

| seed | symptom | cause |
| --- | --- | --- |
| 167, 256 | A gateway had no leader for ever. | It took its fence from a term that no matcher had fsynced, and the cluster then elected below it. |
| 305, 371, 209 | One fault of the leader caused pending notices. | The handover and step-down delays grew with the failure timeout, to over 1 s at 50 ms. |
| 2400 | Three healthy matchers of five committed nothing. | A follower with a hung disk counted towards the majority that keeps a leader in office. |
| 5357, 7933 | A session got no reports. | A leader that could write but not read kept leading. |
| 13500 | Three healthy matchers of five elected nobody. | Two faulty matchers were each cut off from only some of the others, and the leader restarted. |
| 1420746 | A new leader served nobody for seconds. | Its slow disk had left its state machine behind, and it handed over only at a lag of 100 timeouts. |
| 10730 | An election took 2 s. | Two followers asked a matcher with a hung disk for its snapshot. |
| 93 | A node advised removing an intact identity. | A transient read error counted as damage. |
| 1680, 6838 | TransactTime was up to seconds before the order was sent. | A leader that resumed from a pause used the time from before it. |
| 1134 | An order never got an answer. | Its flood reject was not stored, and a later cancel raised the inbound number past it. |
| 8589, 7877 | The same. | Journal records after a damaged one raised the inbound number. |
| 108, 744 | A request had two outcomes. | A held copy and the broker's resend were matched by a ClOrdID that a close had freed. |
| 1019701 | A resent order got no answer. | Its late held copy was dropped in silence for a reused ClOrdID, but still counted as the answer. |
| 769, 16527 | A fill had the wrong pending OrdStatus. | In a deep backlog, an unacknowledged order got another order's quantities in the gateway's order table. |
| 1024379 | A pending notice had 151=0 for an open order. | A Logon did not load the ClOrdIDs that were refused on earlier connections. |
| 68192 | A matcher logged an error about a correct gateway. | It was a deposed leader whose cursor was stale, and two closes with a retention of 0 had passed it. |
| 1533, 7213 | Cancels took effect out of order. | A node that had only the later held copies submitted them first. |
| 111, 884 | A cancel of a rejected replace had a wrong OrigClOrdID, or found no order. | The gateway's alias ended at a refused replace, or did not cover that kind of reject. |
| 629, 25 | A gateway refused to start. | A flipped bit in the journal's version counted as a later release, and an unreadable block was fatal. |

## Exceptions that hid wrong answers

At fbf729a, 100,000 seeds showed no wrong answer, although seven kinds could be reproduced by hand, and three planted
bugs passed 2,400 seeds. Each failing seed had been answered with an exception that described the product, and most applied
to a whole run: one lost gateway disk excused every missing outcome of every session. The workload also avoided the cases.
It reused a ClOrdID only for a new order and never in a seed with a close, and it named only an order's latest ClOrdID.

| deleted exception | what is required now |
| --- | --- |
| After any move, reset or lost disk, a resent or gap-filled cancel, duplicate or refusal may be out of order | All its copies were unreachable at the next Logon. A cancel never takes effect after a later replace. |
| A gap-filled cancel needs no outcome after a close | Every pending notice needs an outcome, also that of an order, replace or duplicate. |
| The same in any run with a lost gateway disk | Every disk that had to have a copy of this request was lost. |
| A fill after a notice may have 39=1 if the request is later rejected as unknown | A notice with the order's 37 binds its fills and its outcome to that order. |
| A ClOrdID with a BusinessMessageReject or without an answer may lead nowhere | It leads to its order in cancels, replaces, status requests and notices, on any connection. |
| A session may be lost in a run with 10,000 throttled requests, or with any slow reader | Only a session that delays itself may be lost, and none for flooding. |
| A pending notice may follow the outcome of a resent request | It may follow only a BusinessMessageReject. |
| A close excuses any unsolicited cancel | It excuses the expiry of a day order. |
| A seed with a close reuses no ClOrdID | It always does. |

| question | options | choice |
| --- | --- | --- |
| Which of two requests with one ClOrdID does an answer belong to? | Infer it from order and type, or have the venue echo a tag. | The echo of SenderSubID(50), which the interface promises. Order is the very thing under test. |
| Were all copies unreachable? | Read the nodes' copy files, or derive it from the injected faults. | The faults. Reading the files would excuse a product that makes no copies. |
| Where does a fill's TransactTime go? | A longer event, or its low 32 bits in the unused OrigClOrdID. | The low bits. The record stays at 80 bytes an event, and errors up to 24 days are exact. |
| Late copies | One more fault type, or a schedule of its own. | Its own, for one seed in eight. They need a backup gateway, a gap fill, a close and two stopped nodes at once. The other seeds keep their draws. |

On the product of fbf729a, the first version of these checks failed 126 of the seeds 1 to 2,400:

| first failure | seeds |
| --- | --- |
| A notice with a wrong 37 or 151 | 56 |
| A refused ClOrdID leads nowhere | 38 |
| A day order fills after its close | 19 |
| A notice of a duplicate gets no outcome | 8 |
| A held cancel is refused for its session's rate limit, which the check now allows | 2 |
| A cancel follows a later replace; a cancel without an outcome cancels; a reject has a wrong 41 | 1 each |

On the first fixes they found these. None had a scripted test.

| seed | symptom |
| --- | --- |
| 77, 174 | A held cancel that named a refused replace got 37=NONE and 39=8 once its order had ended. |
| 95 | A cancel that a later replace had overtaken got 102=0, too late, for an open order. |
| 495, 687 | After a late copy of a closed day had cancelled an order, later rejects had the ClOrdID before it in 41. |
| 1007 | A refused replace was attached to an order by a ClOrdID that a later cancel had taken. |
| 3003751 | A session at its backup sent no copies to its primary. |
| 3006943 | A notice had 151=0 when its 41 named a committed replace whose report was still to come. |
| 3001727 | The resend of a refused replace followed its 41 through the ClOrdID of a later held cancel. |
| 3000359, 3006791 | A refused replace of a finished order led nowhere. |
| 3000121 | A Logon that had waited through an outage was answered before the reachable copies were applied. |

One failure was the harness's: brokers do not wait for a request that they have gap-filled, and logged out before its only
copy returned (3003999). They now stay logged on until 1 s after every node is live.

## What the checks excuse

The quotations are from the external interface.

| excused | only if | the interface says |
| --- | --- | --- |
| A replace to CumQty or less | The order ends | "A replace to a quantity at or below CumQty ends the order" |
| 39=6 or E on a report; a repeat with 97=Y has another OrdStatus | A notice for that order is unanswered; one of the two is a pending status | "It gets a pending notice (150=A, 6 or E)". Only "resent messages" need "the same body as the original". |
| A cancel or replace finds its order through a ClOrdID that has no answer | The broker's own requests link it to that order | "The ClOrdID of a refused cancel or replace still leads to its order", and a "BusinessMessageReject that was never committed" may be gap-filled. |
| A refused or pending ClOrdID leads nowhere | Its connection has ended, and its gateway lost its disk, or the session moved and one of its gateways was down or cut off | "unless the only record of that refusal is on a node that is down or cut off" |
| A gap-filled request has no outcome, and its ClOrdID leads nowhere | It has no response at all | "If the broker gap-fills a request instead, the venue's reports and a status request tell whether it executed." |
| A cancel's outcome follows later ones | No node that had to have a copy was reachable at the next Logon | "A cancel whose only copies were unreachable at the session's next Logon is the one request that may be overtaken." |
| The refusal of a pending order or replace follows later outcomes | The same | A notice "is followed by exactly one outcome, also if the broker moves, resends or gap-fills". Requests "take effect in the order sent", and a refusal has no effect. |
| The refusal of a resent order or replace, or a resent status answer, follows later outcomes | All of those were resent or gap-filled, and none accepted an order or replace | A resent request "that the cluster never saw, is refused", and "a status answer reflects all that came before it". |
| A finished order is unknown | The day may have closed | "A ClOrdID belongs to its session for the trading day, and for as long as its order lives." |
| A session is lost without a gateway fault | It reads slowly, or the run has used half of the lease | "A broker that stops reading is disconnected". The limits "on messages sent without a majority are stated in the docs". |

### Added with the stricter checks

These limit checks that did not exist at fbf729a.

| excused | only if | reason | seed |
| --- | --- | --- | --- |
| A held cancel of an open order is rejected | Its session has a cancel rate limit | "Optional columns of `sessions.csv` set per-session policy". The refusal is its true outcome. | 135 |
| The ClOrdID of a refused replace leads nowhere | When it was sent, the request in its 41 had no outcome, and its journal was lost, down or cut off | "unless the only record of that refusal is on a node that is down or cut off". So the replace never had an order. Two other models reviewed this row and accept it; one of them saw only its first version, without late cancels. | 1039, 9515583, 9515823 |
| A day order that was acknowledged before the close time is filled after it | A matcher outside the minority had a wrong clock | A majority of wrong clocks closed the day early and then stepped back, so the order belongs to the next day. | 3009080 |

A second model reviewed this table against the interface and `ClOrdIdChains`. It accepts the rows on the rate limit and on wrong
clocks. It rejected two more, which are [fixed and deleted](clordid-aliases.md#revision-one-lookup-in-the-sessions-request-order):
37=NONE in the notice for a finished order, and a request that follows a same-day reuse of a finished order's ClOrdID. The
checker knows only whether a run may have closed the day, not when, so only the runs without a close check those two.

### Outside the interface's assumptions

No sentence covers these. Each limits the faults under which a promise can hold.

| excused | only if | reason | seed |
| --- | --- | --- | --- |
| A gap-filled request with a notice has no outcome | Its gateway lost its disk, and so did every node that had to have a copy | No record of it exists. | |
| A gateway's restart counts as a lost disk | Its disk was full, hung or failing, and it has not had a leader and a working disk for 2 s since | It goes on without its journal. | |
| No old image is restored on a gateway | It is in that same state | It has sent more than any mark records, like the image that was always excluded. [Since removed](../reviews/test-change-reviews.md#the-last-seven-items). | 15146 |
| A response takes over 2 s | The gateway's disk hangs, or all its writes fail while it has no majority | A restart would reuse the numbers of anything that it sent. | |
| Received messages are gap-filled, and the numbering of a session with a lease of events is not checked | The retention is 0, and the operator closed the day twice | They were reclaimed. [Undelivered ones are not](sequence-numbers.md#undelivered-local-messages). | 172 |
| The scheduled close does not happen | The operator closed the day | That replaces an overdue close. | 3717 |
| TransactTime is off by a clock's error | That clock is a gateway's, or is outside the minority | A majority of the clocks may be wrong, and a gateway stamps its own notices. | |
| TransactTime is off by the load's duration too | A clock was set back, and any matcher may fail | Log time stands still until a majority of the clocks has passed it. | 348, 1041515 |
| A node stops | Its device fails; both identity files are damaged; or it was rolled back after every node had the next release | It must stop then. | 13977 |
| The operator forces a recovery | The logs of a majority were damaged, and `status` advises it | Nothing proves that the remaining log is complete. | |
| The operator confirms the disks | A matcher is a replacement, and `status` advises it | Its earlier disk may have the only current log. | |
| A healthy majority gives late responses | The broker delays itself, or one of that majority restarts | The broker is the cause, or there is no current majority. | 2923 |
| The newer rules are not checked | The record has an earlier format version | Version 1 has no TransactTime and its venue had the old rules. Version 2 has no TransactTime of fills. | |

## What the planted bugs showed

- Blind resubmission alone changes nothing that a broker sees: the state machine also deduplicates by inbound MsgSeqNum.
  The test shows that each defect alone is harmless, and that both together give duplicate outcomes.
- A skipped journal fsync shows first as a takeover on an intact disk or as a repeated report, not as a reused number:
  it loses marks too, so the gateway counts as having an old disk.
- A follower that was the only matcher to reach a gateway took over the leadership, so it never held a copy. Cutting it off
  from the other matchers raised the seeds that find unforwarded copies from 5 to 38 of 125.
- A late copy can cancel a later order only if its own order expired and the broker reused that ClOrdID in between. That
  happened 10 times in 125 seeds. Those seeds now have more resting orders, and half of them close the day in every round.

| planted bug | finds it, of the first 125 seeds with late copies |
| --- | --- |
| Copies are never forwarded | 28 |
| A late copy is never rejected | 32 |
| A late copy cancels a later order | 6 |

## A faulty leader that stayed

At fbf729a, two seeds failed although a majority was healthy, and two exceptions hid more: for a matcher that needs a
snapshot, and for a cluster that its faulty minority leads. Both are deleted. Seeds change with every timing, so
`FaultyMinorityScenarioTest` has each one's essential faults as a script. All eight fail on fbf729a.

| seed | the leader | then | the script on fbf729a |
| --- | --- | --- | --- |
| 1631120 | Its state files hang | Its successor's reads hang | 142 pending notices |
| 2076722 | Is cut off from two of four followers | Its links corrupt frames, and one of the two restarts | That one never serves |
| 1130004 | Cannot send to a follower | Another is isolated, and its fsync hangs | 216 pending notices |
| 1147856 | Is cut off from a follower | Its log hangs | 138 pending notices |
| 1335400 | The same | It receives nothing | 148 pending notices |
| 1531177 | Cannot send to a follower | Its writes fail | 50 pending notices |
| 1592840 | Cannot hear a follower | Another stops, and its fsync hangs | 333 pending notices |
| 1611 | Is cut off from a follower | That one restarts | It never serves |

A leader now hands over to a follower that reaches more members, so nobody falls behind unnoticed. The first seven scripts
pass with the handover rule. The last also needed the [fence after 5 s](recovery-gate.md#a-fence-against-a-serving-leader).

## The audit of a rate-limited session

About 1 seed in 2,000 had responses after 2 to 14 s. In seed 7128105, a session with a limit of 20 orders a second sent 500
requests a second for 19 s, and then its audit sent 5,000 status requests at once. That used up its allowance, and the
gateway read the rest at the documented 120 a second.

| option | result |
| --- | --- |
| Exempt such sessions from the 2 s check | Not tried: it weakens the check. |
| Send the audit at the rate limit | Not tried: it takes 250 s for that seed. |
| Send batches of 100, each after the answer to the last request of the previous one | Chosen. The requests and the checks are the same. `ThrottledAuditScenarioTest` waited 18.7 s before, and passes. |

## Seeds about ClOrdIDs

Each was traced at the commit where it failed. The tests are in `ClOrdIdReuseScenarioTest` and `ClOrdIdChainScenarioTest`.

| seed | kind | test | on a292225e |
| --- | --- | --- | --- |
| 9128711 | A refused replace names a reuse after a close that its gateway missed | `leadsRefusedReplacesToTheOrderThatTookTheClOrdIdAfterAnUnseenClose` | Fails |
| 8100391 | The same with 97=Y, after a close that it saw | `leadsARefusedReplaceToAPossibleResendAfterAKnownClose` | Fails |
| 6103535 | A cancel names a reuse after a missed close | `cancelsTheOrderThatTookTheClOrdIdAfterAnUnseenClose` | Fails |
| 10401919 | A late refusal follows a pending duplicate to another order | `leadsALateRefusalToNoOrderThroughAPendingDuplicate` | Passes |
| 6205695 | A notice follows a pending duplicate | `keepsAFinishedOrdersClOrdIdDespiteAPendingDuplicate` | Fails |
| 471 | The same on a closed connection, whose outcome then differs | `answersTheCancelsOfAClosedConnectionAsTheirNoticesSaid` | Passes |
| 6106487 | A refused duplicate moves an earlier refused replace | `keepsARefusedReplaceWithItsOrderWhenAnotherTakesTheClOrdIdOfAFinishedOrder` | Passes |

The commits at which seeds 6004847 and 7098103 failed are not known, so they were not traced. The second had the symptom of 6106487.

## What stays open

The old gateway disk that no mark detects [has no sound fix inside the venue](sequence-numbers.md#what-no-mark-can-detect).
The schedule reads the mark from the journal and skips those images. It misses one of them, so seed 6200925 at 2028f4d
stays failing: a gateway with a full disk overwrites its mark with 0, sends from memory and restarts, and an image with the
last committed mark is restored in the same outage. The exclusion was not widened for it.

`DamagedLogTest` now kills the matcher that it damages before the others. A second model reviewed that: the assertions are the
same, and the old set-up could damage the only copy of an uncommitted entry, which is another case.

| commit | new seeds | failed |
| --- | --- | --- |
| e9b621d | 50,000 | 94 |
| 3997c60 | 60,000 | 53 |
| bc19708 | 160,000 | 7 |
| 9565490 | 100,000 | 1 |
| e57a710 | 10,880 | 1 |
| 6e0df75 | 20,800, of which 3,600 have slow links | 1 |
| d839993 | 20,000 | 5: 9506930, 9515583, 9515823, 9517888, 9519830 |
| 3792aad with the commits 90d99f8 to f38ec9d | 20,000 | 0 |
| 6bde808 | 1,200 | 0 |
| 60c2ecd | About 11,400 from 9,700,000; stopped for the fixes | 2: 9700868, 9711393 |
| 60c2ecd | 1,000 each from 10,700,000, 20,700,000 and 1,000,700,000 | 1: 1000700148 |
| a66b6fb | 20,000 from 9,711,000, of which the first few hundred also ran on 60c2ecd | 1: 9721814 |
| e1513d3 | 1,000 from 10,701,000 | 0 |
| a637d8c | 20,000 from 9,721,814, of which 9,186 also ran on a66b6fb | 0 |

## The failing seeds of 60c2ecd and a66b6fb

| seed | kind | cause | fix |
| --- | --- | --- | --- |
| 9700868, 9711393 | Wrong answer: a restarted matcher computed other reports, and its checksum differed | Since 45c1434, a field's write copied only its record's page for a running snapshot. A text's free-list link is in the next record, so freeing a ClOrdID whose header ends a page put that link into the image. | c06e98d: the write copies the field's page. `TextPoolTest` failed before. |
| 1000700148 | A follower never caught up | It acknowledged entry 530 while the leader's cursor was behind that. The leader used up the catch-up window on entries that the follower had, and a follower acknowledges an index only once. | a66b6fb: the cursor skips acknowledged entries. `ReplicationStreamTest` failed before. |
| 9721814 | Wrong answer: a cancel's pending notice had 151=0 for an open order. Its outcome was right. | The cancel named a resent replace (43=Y) that was committed, and whose reject was still to come in a slow reader's backlog. `LateResponder.removeUnreportedHead` tracks no resend, so that ClOrdID led to no order. | a637d8c tracks resent cancels and replaces, and the seed passes. `LateResponderTest` has the case, and failed before. |

Each fixed seed passes on 60c2ecd with only its own fix. To find the first cause, every replica printed a hash of each state
region after each entry: the ClOrdID texts differed from the first entry after a snapshot load.

## Runs with the [strict checks](strict-checks.md)

The product changed between these runs, so no commit has passed 20,000 new seeds. "Draft" is that commit before its rebase.

| commit | new seeds | failed |
| --- | --- | --- |
| 58902170, with the earlier checks | 2,000 from 4,100,000; 1,000 each from 11,100,000, 21,100,000 and 1,001,100,000 | 21100661, 21100967 |
| 10c13c26 | 3,000 from 4,200,000; 1,500 from 22,000,000 | 22001077 |
| Drafts of f4238125 | 600 with late copies from 4,300,007; 301 from 23,000,000 | 4301879, 4303919, 23000157 |
| Draft of f4238125 | 3,000 from 4,400,000; 1,500 from 24,000,000; 1,000 each from 12,000,000 and 1,002,000,000; 400 from 3,002,000,000 | 24000558 |
| 5cff302e | 1,500 each from 4,500,000, 13,000,000 and 25,000,000; 1,000 from 1,003,000,000; 800 with late copies from 4,600,007 | 4500137, 4600903 |
| Draft of fcf8bc02 | 2,000 from 4,800,000; 1,500 from 26,000,000; 500 with late copies from 4,700,007 | 4800246, 26000086 |
| 196692df | 3,000 from 5,000,000; 1,500 from 27,000,000; 1,000 from 1,004,000,000 | 5000498, 27000639, 1004000097 |
| 2632a985 | 1,500 from 15,000,000; an unfinished run from 28,000,000 | 28000038, 28000107 |
| Draft of b582e7e6 | 5,500 from 5,200,000; 4,000 from 29,000,000 | 29001064 |
| b895b526 | 800 from 16,000,000; 600 from 1,005,000,000; 150 from 3,003,000,000 | 16000095, 16000366, 3003000126 |

| seed | fault of | cause |
| --- | --- | --- |
| 21100661, 4800246 | Product, fixed | After a forced recovery, a journaled record or cancel raised the inbound number past requests [whose rejects were dropped](../bugs/bug-journal-of-lost-history-waives-fills.md). |
| 22001077 | Product, fixed | [A crash after a drain's Logout](../bugs/bug-crash-after-drain-logout.md). |
| 27000639 | Product, fixed | [Slow links counted as slow clocks](../bugs/bug-delay-counts-as-slow-clock.md). |
| 4301879, 4303919 | Product, fixed | Exceptions 6 and 7 of the [strict checks](strict-checks.md#exceptions). |
| 4500137 | Product, open | [Repeated stalls block a handover](../bugs/bug-flapping-member-blocks-handover.md). |
| 1004000097 | Product, fixed | While a gateway reloaded aliases, a cancel of a refused order got no notice. |
| 29001064 | Product | An [image from an outage](../bugs/bug-068-restored-gateway-image.md) lacked the outage's end, so reports repeated without 97=Y. |
| 24000558 | Not traced | A gateway stopped for another process's epoch, as it did at a forced recovery in 20000018. The simulated operator now restarts it, and the seed passes. |
| 16000366 | Known issue, which the schedule now avoids | It took a journal mark for committed, and so restored the image that is a known issue. |
| 23000157 | Schedule, fixed | A retired machine stayed off. |
| 21100967, 26000086 | Checker, fixed | It expected a cancel after a disconnect that the gateway had not seen before a move, and after an abandoned Logon. |
| 4600903, 5000498, 28000038, 28000107 | Checker, fixed | An outage outlasted the faults that the checker knew, or delayed a copy or a move's Logout. |
| 16000095, 3003000126 | Checker, fixed | It lacked two new behaviours: a late copy that its gateway's journal lacks is applied, and a waiting mass status request is refused. |

## The failing seeds of c8186298

Of 20,000 seeds from 30,000,000, one failed. Of 8,000 from 3,030,000,000, eight did. The causes in the rows marked as fixed were confirmed by
their fixes; the others are read from the traces.

| seed | fault of | cause |
| --- | --- | --- |
| 3030000659 | Product, fixed | [The log reader trusted a second read](../bugs/bug-log-reader-trusts-second-read.md). |
| 30000800, 3030001119 | Product, known issue | Cancels that name pending or refused requests [got no notice](../bugs/bug-066-notice-of-another-order.md), as during the load of a session's orders. Their Logons were 0.4 s before an outage, or on a starved link. A print in the gateway confirmed it for the first: the load's last page took 10 s. `respondsToTheCancelOfARefusedReplaceDuringTheLoad` is the expected failure. |
| 3030004820 | Product, fixed | [The gateway ignored the day's start](../bugs/bug-clock-step-hides-finished-order.md) of a leader that granted no window. |
| 3030005057 | Product, open | [A leader with 9% of a CPU stayed](../bugs/bug-window-limited-leader-stays.md) while requests queued for the window. |
| 3030001477 | Checker, fixed | With its disk hung and no majority, a gateway sent a [duplicate in place of a Heartbeat](../bugs/bug-031-slow-disks-stop-heartbeats.md), and then lost its journal. The checker took any reject with 43=Y for committed, and so forbade the gap fill that the interface allows for one "that was never committed". An unrequested duplicate of the previous message no longer counts (`HeldRequestCheckTest`). |
| 3030001282 | Checker, fixed | The restarted matcher applied the copies of held cancels 0.2 s before their gateway had a leader again, so its lease of 256 stayed used and ran out. `LeaseUsage` took those outcomes as proof that the gateway's earlier records were committed. The outcome of a request with a notice no longer counts (`LeaseUsageTest`). The seed passes on c8186298 with only that change. |
| 3030003303, 3030006298 | Product, fixed | The late responses to the audit's status requests [exhausted a lease of 256](../bugs/bug-late-responses-exhaust-lease.md) with a healthy majority. They were late from overload. |

## The failing seeds of 73a93f98

Of 8,000 seeds from 4,040,000,000, four failed.

| seed | fault of | cause |
| --- | --- | --- |
| 4040005510, 4040007245 | Product, fixed | [A slow source of a snapshot](../bugs/bug-slow-source-prolongs-download.md). |
| 4040002683 | Checker, unchanged | Orders with 380=4 were resent at the backup and refused again with 150=8; none executed. A cap of 100 kbit/s ended at 3.2 s, but the simulator keeps the arrival times of queued packets: a print showed the gateway's uplink busy until 8.1 s. So its rejects were uncommitted at the Logon at 6.2 s, and a resent order "that the cluster never saw, is refused". The checker does not count a slowdown as a partition. It stays that strict, since this was one seed in 24,000. The seed passes on 65b6b370. |
| 4040001948 | Product, known issue | [Overload by the audit's status requests](../bugs/bug-overload-refuses-status-requests.md). |

## The failing seeds of 31e1c55e

Of 6,000 seeds from 4,050,000,000, two failed, and two of 10,000 from 41,000,000. The cause of 41000096 is read from its trace.

| seed | fault of | cause |
| --- | --- | --- |
| 4050000422 | Product, fixed | A download that the seed paced at 1 MiB/s took four healthy sources for [slow](../bugs/bug-slow-source-prolongs-download.md). The threshold now falls with the pace. |
| 4050001178 | Product, known issue | [The same overload](../bugs/bug-overload-refuses-status-requests.md) as in 4040001948. |
| 41000096 | Product, known issue | The storage budget restricted a firm, so a resend gap-filled its status answers. |
| 41003732 | Product | [A clock step ended the reconnect timeout](../bugs/bug-clock-step-ends-reconnect-timeout.md). |

## The failing seeds of b68e3de0

One of 4,000 seeds from 42,000,000 failed. The second seed is from another run.

| seed | fault of | cause |
| --- | --- | --- |
| 42000399 | Product, known issue | A cancel that named a refused order got no notice in an outage. A print showed that the gateway was still loading the session's orders, as in 30000800. |
| 5020000542 | Product, known issue | The only matcher's disk was full, so the storage budget restricted the firm from 4.5 to 5.5 s. The audit's last 148 status answers in that time were not stored, and a resend gap-filled them, as in 41000096. |

## The failing seeds of 8caafc37 and d6b8aaad

All three were traced on d6b8aaad. The first two also fail on 65b6b370. The third draws other faults there, and passes.

| seed | fault of | cause |
| --- | --- | --- |
| 5020001616 | Product, known issue | A resend gap-filled a restricted firm's status answers, as in 5020000542. The matcher's disk had room again from 5.2 s, but the restriction lasted until 6.7 s. Prints showed why: a leader without restrictions announces its budget once a second, and the gateways linked just after the announcement at 5.7 s. Meanwhile the broker's resent requests used up its reserve, so 11 status answers were not stored. |
| 5020001650 | Product, known issue | [A leader whose delay was below a raised margin stayed](../bugs/bug-window-limited-leader-stays.md). The failure timeout was 50 ms, the window 4 KiB, and the delay 10 ms in each direction. From 1.3 s, the session's wait grew by 0.3 s a second, until it got pending notices at 4.7 s. The check named a follower's hung disk only because that was the last fault. With a failure timeout of 10 ms, the leader hands over at 1.4 s and the seed passes. |
| 5040001376 | Checker, unchanged | Two held cancels got their outcomes after later requests. Their gateway restarted on an old disk, and the other gateway, which had their only copies, had no link to the leader at the Logon. That is the documented exception for unreachable copies. |

In 5040001376, that other gateway had connected to the paused matcher, whose host then lost power for 3 ms. The gateway sends nothing while
it waits in a handshake, so it got no TCP reset, and would have redialed only after the handshake timeout of 3 s. The checker expects every
link back 1 s after a fault. It stays that strict, since this takes a host that reboots within those 3 s.
A script of these faults, which was not kept, had the same results on 65b6b370 and d6b8aaad:

| the paused matchers are | the held cancel |
| --- | --- |
| Without power for 3 ms | Is overtaken |
| Without power for 3 s | Keeps its order |
| Killed and restarted | Keeps its order |
