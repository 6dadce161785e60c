# Making the checks strict

A reading of the history found 12 doubtful changes of tests, and 19 exceptions in checkers that the interface does not allow.
"Unchanged" means that there was no time for it, not that it is justified. Most narrowings apply only to the simulation, which
knows the time and target of each fault.

## Changes of tests

| # | change | state |
| --- | --- | --- |
| 1 | Lower load at the storage limit | Not rerun here; see [the fix](bug-033-refusals-fill-the-disks.md). |
| 2 | A paced audit | Undone with the fix of the rate limit. |
| 3 | No restore of a gateway image from an outage | Unchanged in seeds. A test that is expected to fail now shows it. |
| 4 | Tests that required cut Parties | They run only under cluster version 3. |
| 5 | A held cancel rejected under a cancel rate limit | Undone. |
| 6 | A retired gateway may blame a clone | Undone. |
| 7 | No retirement with brokers that fail back | Tried and left as it was. 3 of 221 seeds timed out (20000005, 20000167, 20000209), each after 390,000 events or more on one session. That fits the broker's own Logout loop and not a stalled resend, but they were not traced. |
| 8 | No cancel-on-disconnect in seeds with drains | Undone. Only a connection that overlaps a drain or a move needs no cancel, so seeds still do not check the deferred one. |
| 9 | Serial `BenchTest` | Unchanged. |
| 10 | Repeated `transfer-leader` | Unchanged. |
| 11 | Four elections for stalls | Unchanged. |
| 12 | `confirm-disks` whenever advised | Narrowed: the advice fails a seed in which no matcher lost data. |

## Exceptions

| # | exception | state |
| --- | --- | --- |
| 1 | Half a lease of late responses ends the 2 s check for the run | Narrowed to one session, while its uncommitted messages reach 3/4 of the lease. For a lost connection, its unanswered requests count too. |
| 2 | Any gateway fault excuses every lost session | Narrowed to a fault of that gateway during that connection. |
| 3 | A rejected held cancel | Removed. |
| 4 | Unsolicited cancels | Narrowed. Self-trade prevention needs a crossing order of the firm. A kill switch covers its firm, from when it is sent. A disconnect, an unreachable gateway or a close must follow the order's last accepted request. |
| 5 | A failing or damaged gateway disk counts as lost | Unchanged. |
| 6 | A notice without an outcome | Unchanged, except that a node's first start no longer counts as a fault. |
| 7 | Real runs call every node unreachable | Unchanged. |
| 8 | Any close lets any finished order be forgotten | Narrowed to a close between its last accepted request and the answer. That found [a bug](bug-held-clordid-after-missed-close.md), which is fixed. The exception that excused it is removed. |
| 9 | A refusal that named an unreachable request | Unchanged. |
| 10 | One wrong matcher clock | Narrowed to runs in which a majority had one. A gateway's clock still widens the tolerance for the run. |
| 11 | No time limit for sessions that delay themselves | Narrowed to runs with a slow reader. |
| 12 | No time limit during any gateway's outage | Narrowed to the session's gateway. |
| 13 | Overtaken refusals, status answers and mass requests | Unchanged. |
| 14 | One move or reset allows repeats for ever | Narrowed, also in real runs: it must follow the original, unless that arrived in a resend or is a status message, which has no ID. A committed notice may still be gap-filled then. |
| 15 | A second refusal of a resent request | Unchanged. |
| 16 | Two closes with retention 0 excuse every gap fill | Narrowed to reports whose request precedes two closes, and to drop copies. Closes that could reclaim unread reports are still skipped. |
| 17 | Liveness may need the operator | As change 12. `force-recovery` is unchanged. |
| 18 | An operator's close excuses the scheduled one | Removed. |
| 19 | Recordings of format 1 | Unchanged. No current run writes them. |
