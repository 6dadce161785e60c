# 1,737 new seeds of release 0.5.0

Three failed. None showed a loss or a wrong answer of the product. The goal of 10,000 was missed: the machine was busy, and gave them one to two cores.
17 seeds needed `confirm-disks`, the [known limit](../../docs/known-issues.md#operators).

| product | checker | first seeds | seeds | failed |
| --- | --- | --- | --- | --- |
| 9c598929 | Its own | 47,091,000,000 | 250 | 1 |
| 9c598929 | [Narrowed](../reviews/wide-checks-of-0.4.0.md) | 92,000,000 into each of 14 ranges, and 9,000,000 | 347 | 0 |
| 8d4903ce | Narrowed | 93,000,000 into each, and 10,000,000 | 152 | 1 |
| a6b12d5d | Narrowed | 94,000,000 into each, and 11,000,000. Also 38,095,000,000 and 40,095,000,000. | 988 | 1 |

The ranges took turns, so each workload had at least 91 seeds. The fixes after a6b12d5d have had no new seeds.

| seed | kind | result |
| --- | --- | --- |
| 47091000004 | Checker | [Bug 350](../bugs/bug-350-checker-refills-within-an-uncross.md). Fixed. |
| 38093000002 | Checker | The first narrowing excused only the quarantined cancel, but every cancel of its order is refused. Fixed: the seed passes on its build. |
| 35094000047 | Late | Three first responses took 2.00 to 2.03 s in an overload, beside two moved sessions, two closes and a gateway's return on an empty disk. It is a known issue, and **not traced to a cause**. |

Two market seeds had failed on 376c158a. Both pass on 9c598929, where their course differs, so they were traced on the earlier commit.

| seed | kind | result |
| --- | --- | --- |
| 40000000212 | Checker | [Bug 351](../bugs/bug-351-checker-ignores-deferred-close.md). Fixed, but not rerun on that commit. |
| 40000000245 | Refusals | A healthy leader's restart left no majority for 1 s, and a suspended firm then logged on with a backlog. 395 of its requests were shed within 0.6 s, at a delivery window of 4 KiB. That began before the pause that the check blames. The check is unchanged. |
