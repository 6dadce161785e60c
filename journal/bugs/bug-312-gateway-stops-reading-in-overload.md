# Bug 312: in an overload at the venue's size, gateways almost stopped reading

**Found by:** two models that measured the overload at full size. It was a regression from 0.4.0.

**Symptom:** On one machine, 16 s at 1.5 times the capacity with a leader kill gave 127,000 to 316,000 first responses after over 2 s, where 0.4.0 had none.
[On separate machines](../measurements/limits-of-0.5.0-on-separate-machines.md), two or three of twelve gateways read 300 to 5,000 of 55,000 requests/s for 10 to 30 s, also after a power loss.
No order was lost or answered wrongly.

**Cause:** There were two, and each reinforced the other. Counters in a simulated overload of 600 sessions showed both.

1. The gateways divide the capacity by how fast their admission windows grow, and a window grows with the wait of its urgent requests. A request behind its session's untransmitted rejects did not count, and nor did
   the records themselves. So the gateway with the longest backlog looked the least needy. Its window fell to the minimum of 32, while another gateway had 300 and spent them on heavy firms' new orders.
2. [The credit](../decisions/backlog-credit.md) was a third of a second of that gateway's own, collapsed, throughput. Divided among 170 firms, a share was a few requests. So nearly every session with a record waited in its socket,
   and its runs of rejects became too short to save work.

**Fix:** The window also grows with the time that the untransmitted records need. The credit of one firm is a second of the whole cluster's commits, which the leader's status now carries as `appliedBytes`.
The equal share applies only above a total of at least four seconds of the gateway's own.

| simulated, 600 sessions, 3 times the capacity, one leader pause | first responses after 2 s | longest wait for an outcome, s | refusals after the overload, s |
| --- | --- | --- | --- |
| Before, over 12 s | yes | 13.7 | 4 |
| No credit at all, over 12 s | no | 9.1 | 4 |
| Only the window's fix, over 10 s like the rest | yes | 6.9 | under 1 |
| That, and no division of the credit by three | yes | 4.9 | under 1 |
| That, and no credit at all | no | 3.5 | under 1 |
| Both fixes | no | 3.8 | under 1 |

The last three rows but the final one also gave a gateway with waiting records the largest growth for fairness. That made no consistent difference, and was dropped. Removing the credit would bring back bugs 174 and 175.
The first guess, that the buffers' budget stopped the reading, was wrong: half of that budget is only where the read-ahead of unparsed input ends.

**Test:** `OverloadOnsetScenarioTest`, which has late first responses without the fix.

**Cost:** A flooding firm's backlog can be a second of the cluster's commits instead of its gateway's. The status has 8 more bytes. Beside a leader of 0.4.0, the gateway's own commits are the limit.
