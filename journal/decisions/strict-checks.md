# Making the checks strict

A reading of the history found 12 doubtful changes of tests, and 19 exceptions in checkers that the interface does not allow.
Most narrowings apply only to the simulation, which knows the time and target of each fault.

## Changes of tests

| # | change | state |
| --- | --- | --- |
| 1 | Lower load at the storage limit | Not rerun here; see [the fix](../bugs/bug-033-refusals-fill-the-disks.md). |
| 2 | A paced audit | Undone with the fix of the rate limit. |
| 3 | No restore of a gateway image from an outage | Narrowed: an image from over 1 s into an outage is restored, which happens in 3 of 1,200 seeds. An earlier one is a known issue. |
| 4 | Tests that required cut Parties | They run only under cluster version 3. |
| 5 | A held cancel rejected under a cancel rate limit | Undone. |
| 6 | A retired gateway may blame a clone | Undone. |
| 7 | No retirement with brokers that fail back | Undone; see [below](#drains-and-retirements). |
| 8 | No cancel-on-disconnect in seeds with drains | Undone, and the checker knows the reconnect timeout. |
| 9 | Serial `BenchTest` | Kept. It changes no assertion, and only keeps two tests from sharing the processors; the 2 s hold only for a gateway that runs. The [cold gateway](../bugs/bug-104-cold-gateway-refuses-orders.md) is a bug of its own. |
| 10 | Repeated `transfer-leader` | Narrowed: each attempt must add its failover to the history. An attempt is repeated only if that has another cause, which a busy host can give it. |
| 11 | Four elections for stalls | Kept. No promise limits elections, the test still requires that they stop, and a timeout that rose after one stall would slow the next real failover. |
| 12 | `confirm-disks` whenever advised | Narrowed: the advice fails a seed in which no matcher lost data. |

## Exceptions

| # | exception | state |
| --- | --- | --- |
| 1 | Half a lease of late responses ends the 2 s check for the run | Narrowed to one session, while its uncommitted messages reach 3/4 of the lease. For a lost connection, its unanswered requests count too if a node was faulty. |
| 2 | Any gateway fault excuses every lost session | Narrowed to a fault of that gateway from 1 s before the connection's last message on. A move excuses only its own session. |
| 3 | A rejected held cancel | Removed. |
| 4 | Unsolicited cancels | Narrowed. Self-trade prevention needs a crossing order of the firm. A kill switch covers its firm, from when it is sent. A disconnect, an unreachable gateway or a close must follow the order's last accepted request. |
| 5 | A failing or damaged gateway disk counts as lost | Narrowed by file. Only damage to the journal, or a crash with a full or failing disk, excuses a takeover. A hung disk, or damage to the identity or the witness file, excuses nothing. A full disk excuses no lost cancel. |
| 6 | A notice without an outcome | Narrowed: no other node may have been healthy and linked for 300 ms between the notice and the loss. A notice that was first seen in a resend is never excused. That found seed 4301879, where a restarted gateway sent no copies of its journal; 793f8dda had just added that. |
| 7 | Real runs call every node unreachable | Narrowed, also in real runs: only the first Logon after a refusal can miss it. In seeds, a matcher must find the order unless the refusal's gateway and every copy are unreachable at that request. So must a pending notice once no node was faulty for 1 s. Seed 4303919 showed that a gateway did not learn a refusal that was committed after a move, which e69829de fixed. A real run still calls any gateway that a session left unreachable, since brokers cannot see that. |
| 8 | Any close lets any finished order be forgotten | Narrowed to a close between its last accepted request and the answer. That found [a bug](../bugs/bug-held-clordid-after-missed-close.md), which is fixed. The exception that excused it is removed. |
| 9 | A refusal that named an unreachable request | Kept. The interface lets the unreachable ClOrdID lead nowhere, so the request that named it has no order to lead to. |
| 10 | One wrong matcher clock | Narrowed to runs in which a majority had one. A gateway's clock widens the tolerance only for its own pending notices, from the jump on. |
| 11 | No time limit for sessions that delay themselves | Narrowed, also in real runs, to the sessions that read slowly or not at all. Their read times say nothing of the venue. |
| 12 | No time limit during any gateway's outage | Narrowed to the session's gateway. A hung disk counts only while that gateway has no majority. Seeds 1 to 1,500 pass with this and with 11. |
| 13 | Overtaken refusals, status answers and mass requests | Narrowed. A mass cancel and a BusinessMessageReject are held to the order, and a mass status answer may overtake nothing. The answer to a resent request may follow only the outcomes of copies, which the interface puts before the Logon reply and so before any resend. |
| 14 | One move or reset allows repeats for ever | Narrowed, also in real runs: it must follow the original, unless that arrived in a resend or is a status message, which has no ID. A notice or BusinessMessageReject may be gap-filled only if the next Logon is a takeover and no resend has delivered it. |
| 15 | A second refusal of a resent request | Narrowed: the first refusal must be a BusinessMessageReject that the next Logon may have missed. |
| 16 | Two closes with retention 0 excuse every gap fill | Narrowed to reports whose request and TransactTime precede two closes. Closes that could reclaim unread reports are still skipped: resends need only reach the previous day. |
| 17 | Liveness may need the operator | As change 12. `force-recovery` needs damaged logs on a majority, and then no majority is back. |
| 18 | An operator's close excuses the scheduled one | Removed. |
| 19 | Recordings of format 1 | Kept: they record a release that had other rules, and no current run writes them. |

## Drains and retirements

With a retirement in every seed that allows one, at least 11 of the seeds 20,000,000 to 20,000,400 timed out. In 20000005, 20000209 and
20000359 the audit's resend was running at each Logout, but needed more than the 300 ms after which the broker left to try the retired
address. The broker then asked for everything again, for 400 s. Brokers now stop failing back when the load ends, so a stalled resend
would still time out. In 23000157 the retired machine stayed off, which a broker with HeartBtInt=30 notices only after the audit's
timeout. Its connections are now reset when the faults end.

The brokers record whether a Logout is that of a drain. A cancel after it needs the reconnect timeout to have passed, which found
[a bug](../bugs/bug-crash-after-drain-logout.md). With every timeout changed to 0 behind the checker's back, 13 of 100 seeds failed. With 1 s
changed to 90 s, none of 300 did: a late cancel counts only while no node is faulty, so `DrainScenarioTest` still holds that side.

## Exceptions that a review rejected

No seed of `bin/test` failed on these narrowings.

| exception | now |
| --- | --- |
| An early cancel after a drain | Removed. A lost gateway explains a cancel only before the connection's Logout, and only after faults that lasted for `gateway_lost_timeout_ms` without a break. |
| A cancel after a failed Logon | It needs a fault of the gateway's process, its disk or its link to the broker. A partition from the matchers no longer excuses it, nor a lost connection. |
| One faulty follower as a lack of a leader, or as the cause of a skipped lease | Removed. The gateway must be faulty, or no majority may be healthy and linked to it and to each other. |
| `confirm-disks` | Still not allowed by the interface, so each such seed is listed as a known limit: 15 of the first 1,200. It fails unless a matcher lost data, two restarted and a gateway stopped. |
| A late BusinessMessageReject of a mass status request | Only without a leader, when "every request still gets a response within 2 s". |
| An overtaken gap-filled request without a notice | Its gateway must have had a fault of its own, and a node that may have the only copy must have been unreachable at the next Logon. |

`UnsentRangeChecker` now also runs in seeds with sequence resets. The first 1,200 seeds have 55 unsent numbers, and had 12.

## What is neither undone nor allowed

A later review [settled each of these](../reviews/test-change-reviews.md#the-last-seven-items).

| item | why not |
| --- | --- |
| Change 1 | Still not rerun. The check is one of response times at 25,000 requests/s, and the only machine had a load average of 45 to 110 on 32 cores. The known issues on storage budgets and the fair share predict late responses. |
| Change 3 | Such an image [cannot be told from a current disk](../bugs/bug-068-restored-gateway-image.md), so the seeds that restored one would fail for a known issue that has its own test. |
| Change 12, exception 17 | After a restart, [one old disk](../bugs/bug-022-one-old-disk.md) in a bare majority looks like a current one. Going on without the operator could lose an accepted order, which ranks above liveness. Each such seed is listed, and fails unless a matcher lost data. |
| Exception 7 | A recording has only what brokers see, and `load` does not know the faults. `chaos` records when a fault starts, but not when a partition or a stop ends. The seeds check the narrow rule. |
| Exception 12 | A paused gateway, or one that is cut off from its brokers, can send nothing. The interface lets the session move then, but states no exception to the 2 s. Narrowing the slow disk like the hung one was not tried. |
