# Where the time goes

The question for separate machines: with 5 matchers at three sites, 24 gateways and 10,000 sessions, which rate does release 0.4.0 hold
through a leader kill, and in which phase and on which machine does a request wait? One machine cannot answer it, because 29 nodes and their
generators share its 32 cores and its one disk.

The runs are at b91df8d7 on 29 virtual machines of 8 vCPUs, with controls on and 2 million resting orders. The round trip between any two is about 2 ms, through
a user-space tunnel. **They are below the exchange's size** in having 32,000 instruments instead of 50,000, and no learner. Each gateway's brokers run on its machine, and check
their own sessions. Steal time was 12% at the median machine and 47% at the worst. Times are in ms, and *a / b / c* is when half, 90% and the last of the 24 gateways had finished.

| what | measured | limit, and how it is counted | why |
| --- | --- | --- | --- |
| **The job** | | | |
| 300,000/s for five minutes | Not held. 230,000 to 280,000/s were applied, and the run was cut to 70 s. | 300,000/s for this engine: one core, at the 3.3 µs that a request takes on a quiet follower before evictions | The leader's match thread is saturated. |
| 600,000/s for a minute | Not held. After the kill, 60,000 reports/s and waits of over 30 s. | The same | Refusals cost the match thread too. |
| 150,000/s for five minutes | Not held: 14% refused, with three kills and seven pauses | | Evictions begin after 17 million requests and take about 40% of the capacity. Three matchers had 10 to 33% of steal time. |
| Highest rate without a refusal | 200,000/s for 20 s before the evictions; 0.3.0 held 250,000/s | | |
| **A request at 150,000/s,** first 10 s | p50 14, p99 95 | 4.6: two round trips and one log write | |
| Each gateway's p99 | 47 / 123 / 181 | | The gateway's own steal time: 16 to 22 below 10%, and 113 to 181 above 40% |
| Waiting in the gateway for the next batch, the window or a core | 3.3, 23% of a mean of 14.6 | 0 | |
| Sending: gateway to leader and back | 6.4, 44% | 2 | The tunnel, and steal time at either end |
| Sending: leader to a majority and back | 3.0, 21% | 2 | |
| On disk: the log write | 0.55, 4% | 0.55 | |
| Computing, and waiting for the match thread | 1.3, 9% | 0.003 | Over 37 s with snapshots and a slower leader it was 7.6, and the gateways' windows then added 23. |
| **Machines at 150,000/s** | | | |
| The leader | Match thread 61% busy. 4.9 of 8 cores in use, of which 0.9 in its system calls and 1.2 in the tunnel and the kernel. Disk 34% busy, with 84 MB/s. Sends 290 Mbit/s. | | Its other loops spin, waiting for messages. |
| A follower | Match thread 50% busy on a quiet machine, and 85 to 94% with 12 to 20% of steal time. Disk 35 to 53% busy. | | |
| A gateway | Under one core, mostly spinning for the leader's reports. Disk 1% busy. Sends 4 Mbit/s. | | |
| **A leader's kill** at 150,000/s, after 60 s | | | |
| Detection, agreement, vote, first commit | 8, 3, 5, 10 | 8, 0, 2.6, 2.6: the timeout, and twice a round trip and a write | |
| The gateways send to the new leader | 13 / 15 / 21 | 9 | |
| Their requests in doubt are settled | 83 / 132 / 154 | 15 | The new leader works off the backlog with the part of its core that the live load leaves. |
| Worst wait at the brokers | 102 / 152 / 465; without a fault 21 / 53 / 163 | 15 | The last had 51% of steal time. |
| The same for a kill after 160 s | 1,690 / 1,835 / 3,004 | 15 | The election ignores the apply lag, and its winner was a second behind. Another matcher was current. |
| **The killed matcher's return,** s from its start | | | |
| The JVM runs; the snapshot is loaded | 0.9; 2.5 | 0.9; 1.5 | |
| It votes again | 34 after the first kill, 86 after the second, and over 80 after the third | 7: a replay of 20 s of log at four times the live rate | Its snapshot was 45 to 80 s old, because snapshots of 1 to 3.8 GB take 10 to 75 s and queue. It replays at 1.3 to 2 times the live rate, and writes a snapshot meanwhile. |
