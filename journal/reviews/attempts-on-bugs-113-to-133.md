# Attempts to break the fixes of bugs 113 to 133

A model that wrote none of the fixes ran unchanged builds as separate processes, on a busy machine. A late response alone did not count.
Both finds repeated on 3b906d8b, and each other case ran once. A *script* is the bug's original reproduction.

## Finds

| bug | commit | steps | result | cause |
| --- | --- | --- | --- | --- |
| 114 | 9110fd8e | With `disk_budget_mib = 260`, a cut-off gateway refuses 107,000 orders and suspends the firm. The broker logs on at its backup, the day closes, and it enters a GTC order. The partition ends. | The new order is cancelled and the session logged out, at 46% of the budget. With 1,000 refusals, nothing is. | `SuspendFirm` has no epoch check and no OrderID bound. |
| 115 | 8c4976bf | Reports are written on 0.3.0 but not read. All nodes are upgraded. A Logon is refused, before or after that. | Nothing repeats, so an engine that counts the Logout skips a report. Without the upgrade it gets all. | `Confirmations` takes all that was delivered before version 5 as confirmed. |

## Attempts

| bug | commit | tried | result |
| --- | --- | --- | --- |
| 113 | 88d16657 | Both scripts | Hold |
| 113 | 9110fd8e | `replace-matcher` killed after its first identity write; three concurrent commands; a paused old process resumes; an old disk starts with the new `cluster.toml`; all nodes crash; running nodes of 0.3.0 | Holds. The command refuses the last case. |
| 113 | 8c4976bf | Two replaced matchers and a gateway stay on 0.3.0, and meet a third matcher, then its stale disk. The script of a forced recovery. | No second majority and no loss. The processes of 0.3.0 keep running. |
| 114 | 8c4976bf | Load with a memory budget of 14 MiB, node failures and 2,600 lost connections, mostly by suspension | No answer is gap-filled. The reference model knows no suspension, so the books are unchecked. Four gaps and 23 Logouts before a response were not analysed. |
| 115 | 8c4976bf | 16 sequences of unread reports, a refused Logon and one of: a move, a leader or gateway crash, an empty gateway disk, a close, another connection, `set-sequence`, 789, disabling | Hold |
| 115, 119 | 9110fd8e | Four loads with 30% invalid Logons and engines that count every Logout or discard above a gap, one across the upgrade | No lost report was found. |
| 116 | 8c4976bf | A cancel and a mass cancel resent after a scheduled reset: at once, on a later connection, at the backup, after a leader or gateway crash, after an empty disk | The order stays open. |
| 117 | 88d16657 | Four older scripts | Two hold. Two fail because they reuse a refused replace's ClOrdID, which the interface now uses up. |
| 117, 118 | 88d16657 to 8c4976bf | Five loads with reused ClOrdIDs, gap fills, outages and gateway failures | Clean, except for ClOrdIDs used around a close, whose instant the checker knows only roughly. |
| 117 | 8c4976bf | The same across the upgrade | 40 differences. The four traced are reuses under version 4. Release 0.3.0 alone has the same kinds, and a shorter run on 3b906d8b has none. |
| 118 | 88d16657 | The script | Holds |
| 119 | 8c4976bf | Both scripts, with jspurefix and Philadelphia | Hold |
| 121 | 88d16657, e175a28b | The script; then with gateways of 0.3.0, and 1 s instead of 9 s for the catch-up | Hold. The second failover took 0.2 s. |
| 122 | 88d16657 | The script | Holds. So does a variation on e175a28b: 20,000 requests/s, 40 ms disks, a second outage and a leader crash. |
| 120 | b85bb9b5 | Read | [The proof is too wide](../bugs/bug-clock-step-ends-reconnect-timeout.md). |
| 124, 126, 128 | 88d16657 | The scripts | Hold |
| 131, 132, 133 | 8c4976bf | The scripts | Hold |
| 125, 127 | 3b906d8b | The scripts | Hold |
| 123, 129, 130 | | Not tried | |

## Changes to the copy of the record checker

It uses up the ClOrdID of a replace with 380=4 from version 5, and allows a repeat with 97=Y up to 15 s after a refused Logon, as the interface now does.
It counts renumbered messages behind a reset's reply, and takes an audit that says that its trail is in doubt as a note.
A wrong duplicate verdict is only a note if that ClOrdID's refusal may be unrecorded.
