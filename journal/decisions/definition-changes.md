# Changing sessions and instruments

## All or nothing

`apply-config` committed one command per row, and its dry run only compared the files with the cluster. A file that
halted 1,000 symbols and changed one tick size passed the dry run, halted 999 and failed.

| option | why not |
| --- | --- |
| Check first, then commit row by row | An order, a leader change or a killed command in between still leaves a part. |
| Undo the applied rows after a failure | Brokers see the part meanwhile, and a killed command undoes nothing. |
| All rows in one log entry | 4,000 sessions take over 600 KB, which would delay the entries and heartbeats behind it. |
| Two copies of every definition and a switch | No wait for orders, but each order would pay for the choice of copy. |

Rows are staged in replicated state, 4 KB at a time and without effect. One small command then checks all of them and
applies all of them. It yields every 75 rows, like a long order, so heartbeats flow, but no request or snapshot comes
between its steps. There is one staging area: a new change set replaces an abandoned one, so nothing needs a timeout.
Each row is a whole definition, so the command can repeat itself after a leader change. The dry run calls the same
`DefinitionChecker` on the leader, and writes nothing to the log.

Orders wait for the commit. With 4,000 changed sessions and 1,000 changed instruments it took 9 to 35 ms of CPU in about
140 steps, the longest 2 ms (eight runs on three matchers, a 32-core machine under a load of 45). Those runs had no
election. One of three earlier runs with orders flowing had one, and its cause was not found.

## Which changes are refused

| change | refused while | because |
| --- | --- | --- |
| `drop_copy` to true | orders are open | Their cancels would be refused. The reverse is allowed, and frees such orders from release 0.1.0. |
| `firm` | orders are open | Their fills would go to another firm's drop copies, and escape `cancel-firm` and self-trade prevention. |
| `begin_string`, `target_comp_id` | orders are open, or the session is logged on | The broker's next Logon, as after a gateway failure, would be refused. |
| `tick_size` | orders are open | Price levels are keyed in ticks. |

Credentials, limits and lot sizes stay free: they apply to later Logons and requests, and every order can still be
cancelled.

## A disabled drop copy

It used to get no copies, so stopping a firm hid the fills and cancels that mattered most. Refusing to disable a drop
copy would leave no answer to a leaked password. Now its stream grows like that of a drop copy that is merely logged
out, and setting `drop_copy` to false retires it.
