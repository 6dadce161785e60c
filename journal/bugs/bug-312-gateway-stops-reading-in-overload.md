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
The equal share applies only above a total of at least four seconds of the gateway's own. Once that has denied credit for a second, the earlier tight limit applies until the flood has drained.

| simulated, 600 sessions, 3 times the capacity, one leader pause | first responses after 2 s | longest wait for an outcome, s | refusals after the overload, s |
| --- | --- | --- | --- |
| Before, over 12 s | yes | 13.7 | 4 |
| No credit at all, over 12 s | no | 9.1 | 4 |
| Only the window's fix, over 10 s like the rest | yes | 6.9 | under 1 |
| That, and no division of the credit by three | yes | 4.9 | under 1 |
| That, and no credit at all | no | 3.5 | under 1 |
| Both fixes | no | 3.8 | under 1 |

The fourth and fifth rows also gave a gateway with waiting records the largest growth for fairness. That made no consistent difference, and was dropped. Removing the credit would bring back bugs 174 and 175.
The first guess, that the buffers' budget stopped the reading, was wrong: half of that budget is only where the read-ahead of unparsed input ends.

Without the return to the tight limit, forty firms whose cancels and replaces were three times the capacity kept 15 MB of holds standing, for 49 s beyond the overload. With it, the records ended with the overload, and the rest waited in those firms' sockets.

On one machine, 2e79099c, which lacks only that return, ran `bench overload --resting 300000 --capacity 80143 --duration 16 --warm-up 8 --kill-leader` alternately with 0.4.0. Steal time was 0.6% in its first run, and under 0.2% in the others.
That machine was slower than the one with this capacity.

| | 0.4.0, 1.5 times | 2e79099c | 0.4.0, 3 times | 2e79099c |
| --- | --- | --- | --- | --- |
| First responses after over 2 s | 0, 0, 0 | 0, 0, 0 | 0, 23,808, 0 | 0, 0, 0 |
| The longest wait for an outcome, s | 2.3, 2.9, 2.2 | 6.9, 6.0, 1.9 | 3.1, 2.8, 1.9 | 5.6, 3.1, 5.3 |
| The light firms' refusals | 3,445, 2,849, 2,096 | 110, 384, 106 | 8,758, 9,758, 7,114 | 7,502, 3,225, 3,281 |
| Their p99, s | 2.0, 2.4, 1.7 | 0.9, 1.3, 0.4 | 2.8, 1.9, 1.5 | 3.0, 1.1, 1.4 |
| Accepted, % of the capacity | 67, 67, 65 | 62, 73, 107 | 95, 67, 88 | 73, 101, 110 |
| Refusals after the overload, s | 1.1, 0.7, 0.5 | 3.3, 0.4, 0.4 | 3.3, 2.0, 0.6 | 0.5, 0.1, 0.1 |

## What the first fix missed

[On separate machines](../measurements/overload-after-bug-312.md), gateways kept reading but still starved of commits. Two models that tested the fix led to these further changes. They were made together, so none has a gain of its own at full size.

| cause | change | test |
| --- | --- | --- |
| The records' byte window was a 32nd of their backlog, so a gateway that shed 60,000 requests/s needed a standing backlog of 2 to 3 s | Half of the backlog in an overload, up to the same 512 KiB. Deferred records keep the small window, because the wide one delayed a light firm by 1.3 s. | None; it showed only at full size |
| The limit is cut to what is in flight. Records at a quarter of it so cut it to about 40 | They count as using all of it | `AdmissionWindowTest` |
| Equal growth by a factor keeps a window of 32 small for ever | Each round adds 4 while a light firm or a record is overdue. 16 raised a cancel's p99 from under 400 to 487 ms. | `AdmissionWindowTest` |
| A second of the cluster's bytes was many seconds of a starved gateway's. A light firm beside a flood was refused for 12 s, which the first fix had caused | At most two seconds of the gateway's own | Only on real processes, in one run. The cap alone did not help there. |

5aa138dc has all of these. On another machine, it ran the same benchmark alternately with 0.4.0, at up to 0.2% of steal time. No run had a late first response or another violation.

| | 0.4.0, 1.5 times | 5aa138dc | 0.4.0, 3 times | 5aa138dc |
| --- | --- | --- | --- | --- |
| The longest wait for an outcome, s | 1.6, 1.7, 2.0 | 3.7, 5.5, 2.3 | 1.8, 2.6, 1.7 | 1.6, 3.9, 4.0 |
| The light firms' refusals | 147, 51, 1,171 | 0, 0, 0 | 5,451, 6,279, 2,884 | 1,713, 3,977, 4,124 |
| Their p99, s | 0.9, 0.9, 1.7 | 0.5, 0.7, 0.3 | 1.5, 2.1, 1.4 | 0.7, 1.1, 1.6 |
| Accepted, % of the capacity | 95, 105, 91 | 89, 76, 116 | 93, 127, 115 | 118, 104, 105 |
| Elections, of which the kill is one; the second is untraced | 1, 1, 1 | 2, 2, 2 | 1, 1, 1 | 1, 1, 1 |

Before each, 12 s at 150,000 requests/s had a p50 of 2.5 to 3.0 ms and a p99 of 7.0 to 8.9, against 2.7 to 3.1 and 8.1 to 10.5 with 0.4.0.

See also [bug 313](bug-313-flood-sheds-light-firms-elsewhere.md).

**Open:** A held cancel's outcome takes about twice as long as in 0.4.0, because records no longer precede all requests. Light firms still get refusals and late outcomes, for which `OverloadOnsetScenarioTest` has the expected failure.

**Test:** `OverloadOnsetScenarioTest`, which has late first responses without the fix.

**Cost:** A flooding firm's backlog can be two seconds of its gateway's commits instead of one. The status has 8 more bytes. Beside a leader of 0.4.0, the gateway's own commits are the limit.
