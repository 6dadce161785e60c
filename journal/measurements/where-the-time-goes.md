# Where the time goes

The question for separate machines: with 5 matchers at three sites, 24 gateways and 10,000 sessions, which rate does release 0.4.0 hold
through a leader kill, and in which phase and on which machine does a request wait? One machine cannot answer it, because 29 nodes and their
generators share its 32 cores and its one disk.

The runs are at ddabc5f6 on 29 virtual machines of 8 vCPUs (AMD Zen 3), with controls on, 50,000 instruments and 2 million resting orders. **That is below the exchange's size** in the resting orders, and in
having no learner. The round trip between any two machines is about 2 ms, through a user-space tunnel. Each gateway's brokers run on its machine, and check their own sessions. At 150,000/s, steal time was 3% at the
median machine and 27% at the worst, and 0 to 10% at the matchers. Times are in ms, and *a / b / c* is when half, 90% and the last of the 24 gateways had finished.

| what | measured | limit, and how it is counted | why |
| --- | --- | --- | --- |
| **The job** | | | |
| 300,000/s for five minutes, with a kill | Not held. 20 to 48% were refused at first, and over 75% after the kill. | The engine's, below | The match thread. After the kill it sent 35,000 to 83,000 reports/s beside 40,000 to 50,000 pending notices. |
| Then 600,000/s for a minute, with a kill | Not held: over 80% refused. The checker did not finish. | The same | The same |
| 100,000/s for five minutes, with eight pauses and two kills | 0.02% refused, all after one pause | The same | Two matchers had 43% of steal time. |
| 150,000/s for five minutes, with ten pauses and two kills | No refusal for 100 s, then 1.8% | 260,000/s before the evictions and 165,000/s with them: one core, at a quiet follower's 3.9 and 6 µs a request | Evictions begin after 17 million requests. Snapshots of 2 to 4 GB and steal time take the rest of the core. |
| **A request at 150,000/s,** from 2 to 19 s | p50 15, p99 32 | 4.4: two round trips and one log write | |
| Each gateway's p99 | 32 / 35 / 37 | | The last had 12% of steal time. In an earlier run it was 113 to 181 above 40%. |
| Waiting in the gateway for its next batch | 1.0, 7% of a mean of 14.8 | 0 | |
| Sending from the gateway to the leader and back, and waiting for the next entry | 5.6, 38% | 2 | The tunnel |
| Sending from the leader to a majority and back | 4.4, 29% | 2 | The tunnel |
| On disk: the log write | 0.4, 3% | 0.4 | |
| Waiting for the match thread, and computing | 3.5, 23% | 0.004 | It is 72% busy, and the load doubles for 5 ms in every 100. |
| The same load with evictions, from 100 to 300 s | p50 31, p99 560 | | Of a mean of 76 until 210 s, 30 are waiting for the match thread, and 43 for the gateway's window, which follows it. |
| **The machines at 150,000/s** | | | |
| The leader | Match thread 72% busy, and 90% with evictions. 5.1 of 8 cores: 2.9 in user mode, 0.9 in system calls, 1.3 in the tunnel and the kernel. Disk 24% busy with 87 MB/s. Sends 300 Mbit/s. | | Its other two loops mostly spin, waiting for messages. |
| A follower | Match thread 58 to 71% busy, and 87 to 96% with evictions. 3.6 cores. Disk 22 to 29% busy. | | |
| A gateway | Computes for 25% of its thread, and sends or receives for 18%. Disk under 1%. Sends 5 Mbit/s. | | It waits for the leader. The two shares are from an earlier run without spinning. |
| **The leader's kill** after 60 s | | | |
| Detection, agreement, vote, first commit | 14, 1, 3, 11 | 5, 0, 2.4, 2.4: the timeout, and twice a round trip and a write | The timeout follows the machines' jitter. |
| The gateways send to the new leader | 18 / 19 / 21 | 6 | |
| Their requests in doubt are settled | 65 / 71 / 75 | 12 | Waiting for the match thread: the backlog of 29 ms gets only the part of it that the live load leaves. |
| Worst wait at the brokers | 64 / 74 / 77. Without a fault, 54 / 61 / 63. | 12 | No long tail: all wait for the same thread. |
| The same for four pauses before it | 45 to 59 / 60 to 73 / 66 to 86. Without a fault, 23 to 28 / 24 to 32 / 25 to 37. | 12 | Three times, the last was the gateway with the most steal time. |
| The same for the kill after 170 s | 458 / 575 / 579 | 12 | The venue was already shedding load. |
| **The killed matcher's return,** in s from its start | | | |
| The JVM runs; the snapshot is loaded | 1.4; 3.8. After the second kill, 1.6; 5.9. | 1; 2 | |
| It votes again | 41. After the second kill 158, which was after the load had ended. | 31: it is 23 s behind, and gains 0.73 s a second at 260,000/s | It replayed at about 240,000/s. With evictions it is hardly faster than the live load. |

## What stands in the way

One thread applies every request on every matcher, and it is bound by cache misses. No other resource is half used. Each slow case follows from its lack of headroom: the backlog of a failover, a follower that writes a snapshot,
and the return of a killed matcher. The failover is five times its limit, and the steady request three times, of which the tunnel causes most.

**The gateways limit the load by the leader's backlog alone.** A slower follower therefore falls behind without a bound: by 30 s at the end of this run, with 10% of steal time. In two runs on machines with more, all four followers did.
A kill then cost 1.3 to 3.0 s, because even the least lagging one first had to catch up. The first version of this table blamed the election for that, wrongly. Admitting load by the successor's backlog would trade refusals for a
bounded failover, and was not built.

**The collapse at 300,000/s needs no kill, and a kill does not always cause it.** A second run with one went on at 115,000 to 150,000 reports/s. A third collapsed without one, in 30 s at 600,000/s, and refused 95% of 60,000/s for 40 s afterwards.
[Performance](../../docs/performance.md#separate-machines) has both, and the comparison with release 0.3.0. Why 0.4.0 has the longer tail there was not traced.

## Earlier runs

These are on machines with AVX-512, with 32,000 instruments. Steal time was 4 to 12% at the median machine and up to 50% at the worst. Each row is one run, and the hosts differ too much to attribute a gain.

| build | load | result |
| --- | --- | --- |
| Release 0.3.0 | Steps of 200,000, 250,000 and 300,000/s | 0, 0.004 and 2.7% refused. It keeps every finished order in memory. |
| b91df8d7 | The same steps | 0, 4 and, with evictions, 56% refused |
| b91df8d7 | 150,000/s for five minutes, with three kills | 14% refused. The matchers had up to 55% of steal time. |
| b91df8d7 | 600,000/s with a kill | 60,000 reports/s, and waits of over 30 s that outlasted the overload |
| 0424c31b | Steps of 250,000, 300,000, 400,000 and 600,000/s, the last with a kill | 0.6, 7, 18 and 78% refused, and none from 5 s after the overload. Two gateways missed the 2 s of a response. |
| e5f9c358 with the [takeover's changes](../decisions/takeover-preload.md) | 174,000/s for 70 s, with half of it in one instrument and 15,000/s in one session; a pause and a kill | No refusal. p50 13, p99 59. The worst waits of the faults were 125 and 70. |

| option | outcome |
| --- | --- |
| `spin_time_us = 0` | No gain that could be resolved: p50 17, against 12 to 14 in other runs. |
| A saturated leader hands over to a follower that is up to 70% busy, instead of 30% | One such leader shed 15% for 55 s beside a follower at 65%. The one run with the option did not saturate, so it is unproven and was left out. |
| Keeping the link to a candidate while a matcher recovers ([the fence term](../decisions/recovery-gate.md)) | Kept. Before, such a leader change closed up to all gateways' links to its winner. In this run, those at 73, 81 and 83 s closed none. One at 100,000/s still closed 23, so a message other than a report can still follow the refused commit. |
| Choosing the quietest machines for the matchers | It matters most: with 23 to 37% of steal time on three of them, the same build refused 10%. |
