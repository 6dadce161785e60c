# 19,713 new seeds of release 0.4.0

33 seeds failed. Two showed a loss: one is fixed for every retention above 0, and the other is a known issue. Two showed a wrong outcome, and both causes are fixed.
Of the 9,740 seeds that ran after the last fix, 12 failed. None of those showed a loss or a wrong outcome, but in one a fill had 39=1 where the manual promised 39=E.

## Method

Twenty ranges took turns, each counting up from a seed that no earlier run had used. A seed took 1.7 s of CPU on average, on a busy virtual machine with AMD EPYC cores.
132 seeds needed `confirm-disks`, the [known limit](../../docs/known-issues.md#operators).

| first seeds | adds | seeds | failed |
| --- | --- | --- | --- |
| 7,700,000 | | 986 | 0 |
| 77,000,000 | Gateway operations | 986 | 0 |
| 1,077,000,000 | Controls | 986 | 1 |
| 3,077,000,000 | Long fields | 986 | 0 |
| 5,077,000,000 | Storage shortages | 986 | 2 |
| 5,177,000,000 and 5,178,000,000 | Replacements | 1,971 | 1 |
| 5,277,000,000 | Lagging followers, fsync jitter | 986 | 0 |
| 6,077,000,000 and 6,078,000,000 | Logon features | 1,972 | 1 |
| 7,077,000,000 and 7,078,000,000 | Learners | 1,972 | 2 |
| 8,077,000,000 and 8,078,000,000 | Sites | 1,972 | 5 |
| 35,077,000,000 | Overload | 985 | 16 |
| 36,077,000,000 | Boot IDs | 985 | 1 |
| 38,077,000,000 | Quarantine | 985 | 0 |
| 40,077,000,000, 40,078,000,000 and 40,079,000,000 | Market | 2,955 | 4 |

The builds followed the development. Most were a commit with the fixes below on top, before their rebase, so their hashes are not in the history.

| build | base | seeds | failed |
| --- | --- | --- | --- |
| b91df8d7 | The same | 734 | 5 |
| 3411bacd | b91df8d7 | 1,349 | 2 |
| 312ed782 | 70fce484 | 4,842 | 7 |
| c39d073a | e5f9c358 | 1,837 | 6 |
| 224f144c | c59f79c8 | 1,211 | 1 |
| 9b9f3777, the first with every fix | ad9be0fb | 911 | 2 |
| c4b357dc | 5a29b926 | 733 | 2 |
| e517ac99 | The same | 1,437 | 1 |
| d9fd6c8f | f40b4fad | 2,312 | 0 |
| 4bd6b9ac | The same | 4,347 | 7 |

## Faults of the product

| seed | kind | result |
| --- | --- | --- |
| 6077000165 | Loss | [A close reclaimed unread reports](../bugs/bug-close-reclaims-unread-report.md). Fixed, except for the seed's own retention of 0. |
| 35077000370 | Wrong answer | [A copy overtook a shed replace](../bugs/bug-copy-overtakes-shed-replace.md). Fixed. |
| 5177000433 | Wrong answer | [Cancel-on-disconnect fired early](../bugs/bug-stale-loss-report-cancels-early.md). Fixed. |
| 8078000024 | Delay | [Two successors split every vote](../bugs/bug-two-successors-split-every-vote.md). Fixed. |
| 5077000109 | Delay | [A delayed follower blocked a download](../bugs/bug-delayed-follower-blocks-download.md). Fixed. |
| 1077000272 | Documented loss | Held cancels got no outcome. Two matchers were off, the third had an empty disk and accepted no link yet, and the only gateway then lost its disk. So no node had a copy, which is the first known issue. The checker counts such a matcher as healthy. |
| 8077000591 | Delay | Known issue. The site was lost 0.2 s after the start, which counts as an outage. In the pause at its gateways' timeout, a session closed with an untransmitted cancel, and the leader waited 1.4 s for that cancel's record. `GatewayLossScenarioTest` has the expected failure. |
| 35077000957 | OrdStatus | A resent replace got 150=E, and the next fill had 39=1. The gateway leaves such a replace out on purpose, since it may have had its outcome long ago, and it never executes late. It is a known issue, and the checker is unchanged. |
| 35077000034 | Late | [Fixed](../decisions/load-shedding.md#failed-seeds). |
| 35077000007, 35077000406, 35077000527, 36077000790, 7077000489 | Late | A cancel had no notice. That matches the known issue of cancels that name a pending or refused request while a session's orders load. The gateway's cache was not inspected. |
| 35077000520, 35077000544 | Late | **Not traced to a cause.** Resent requests of an overloaded session waited 2.5 and 2.9 s, while followers paused and leaders failed. |
| 35077000079 | Late | **Not traced.** A duplicate order had no response after 2.004 s, on a build before the last changes to load shedding. |
| 35077000930 | Late | **Not traced.** A cancel had its first response after 3.0 s. |
| 8078000890 | Late | **Not traced to a cause.** A surviving gateway counted a notice or a reject after a site's loss. |
| 35077000775 | Disconnect | Two sessions used up a lease of 256 in 0.5 s without a leader, which is the documented limit. Why the checker did not allow it was not traced. |
| 40079000355 | Refusals | **Not traced to a cause.** Orders were shed beside a faulty minority, with a window of 4 KiB and fsync jitter, while another session got 1,500 repeats. |

## Faults of the checker or the harness

A model that did not make these judgements [reviewed](../reviews/remaining-test-changes-of-0.4.0.md) the changes to the checker, and the verdicts on 5077000223, 1077000272 and 35077000298.

| seed | cause | result |
| --- | --- | --- |
| 7078000101, 8077000254, 8078000254, 40077000380 | A report waited above a gap, and a gap fill or a disconnect dropped it. The checker delivered it ahead of the repeats of earlier reports. | `EngineQueue` orders it as an engine does. Each seed passes on its build with only the new checker. |
| 40078000018 | A scheduled auction uncrossed after the brokers' Logouts. | The seeds wait for the last auction. It passes on its build with only that wait. |
| 35077000022 | [A discarded ResendRequest](../decisions/load-shedding.md#failed-seeds) | Checker corrected |
| 5077000223, 35077000436 | A notice called an order unknown that a close had removed, and so did the outcome. The broker had not yet got the order's last report. A print confirmed that for the first. | The notice is true. The checker is unchanged. |
| 35077000847 | A reject of a replace repeated across two resets. A later order had the same ClOrdID and the same MsgSeqNum, so the broker linked the repeat to that order. It had first arrived before the order was sent. | Unchanged. A review confirmed it. |
| 40078000878 | A drop copy got the refusal of an order in a halted instrument. The checker dates it by its link to a request, which means nothing on a drop copy. The owner's copy passed. | Unchanged. A review confirmed it. |
| 35077000298, 35077000550 | The archive of 37.7 MB took 24 s at its pace, and the harness waits 20 s. The first passes with a longer wait; the second has the same message, and was not traced. | Unchanged |

Two seeds outside this run:

- 3000000090, of `LongFieldsSimulationTest`, failed on e517ac99. A Logon that its broker had abandoned was refused 4 s later, so reports repeated. The checker now allows that once for each such Logon.
- 9100000270 once gave `SESSION_TIMED_OUT`, on a commit that was not recorded. It passes on d18686aa, 8f345843, 39ec95f9 and b91df8d7, so its cause is unknown.
