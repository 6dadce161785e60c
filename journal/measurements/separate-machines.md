# What limits a failover on separate machines

All runs are at 150,000 requests/s on virtual machines whose network is a user-space tunnel. Times are in ms.

## Responses after 3.5 s

One run without a fault had responses after 3.5 s on two load machines, and another after 1.7 s on one. If the venue had caused
that, it would break P3. It did not.

| evidence | shows |
| --- | --- |
| The gateways' histograms, from reading a request to writing its answer, had nothing above 524 and 131 in those runs. | The time passed before the read or after the write. |
| In the first run the late sessions that were listed belong to one gateway, whose sessions from four other load machines were prompt. | It was a path between machines. A gateway limits its reading by session, never by host. |
| 1.7 and 3.5 s are 8 and 16 times Linux's lowest retransmission timeout. | TCP's back-off. |
| With counters sampled twice a second, a load machine's tunnel device dropped 918 packets at once, and another had 107 retransmission timeouts. Those runs' worst waits were 337 and 307. | The tunnel loses bursts of packets. Its queue holds 65 ms of a load machine's traffic. |
| Two later runs had waits of 1.6 and 1.8 s on one load machine, and at most 0.3 s on the others. That machine's tunnel device dropped thousands of packets within a second. | The shorter kind again, with its cause on record. |
| Dropping one gateway's packets to two load machines for 1.9 s gave waits of 3.6 and 3.7 s there, at most 76 elsewhere, and nothing above 131 in that gateway's histogram. | The same picture on demand. |

The two original runs had no counters on the brokers' connections, so their packet loss itself was not observed.

## Where the time goes

Three runs of one build on the same machines, minutes apart, had medians of 78, 68 and 63 for a pause, and 58, 55 and 55 for
windows without a fault. The worst wait is the worst of 23 machines, and at any time a few of them have 5 to 20% of steal time.
Which ones changes within minutes, so choosing quiet machines did not help for long. Eight vCPUs for gateways and load, instead of
four, lowered the windows without a fault by about 10.

Pings during the load took 3.5 from a load machine to a gateway, 2.5 from there to a matcher and 2.0 between matchers, with a p99 of
6 to 12 each. So 8 of a steady p50 of 13 to 16 are the network's. A scheduler trace of a gateway and a load machine showed that
spinning does not starve the tunnel: its process waited 0.1 to 0.2 for a core, and at most 1.5.

A trace of 15 pauses, in medians from the start of the campaign, which was 15 after a gateway's last answer:

| event | time |
| --- | --- |
| The vote is won | 3 |
| The first resubmitted requests are proposed | 7 |
| They are committed | 13 |
| They are applied | 16 |
| The backlog is applied | 30 |

Inside a gateway, the answers of the first 20 ms had all waited 27 to 30: those that the old leader had committed, those that the new
one inherited, and those that were resubmitted. That is the steady wait plus the detection plus one round trip. An option that
speeds up one of the three groups cannot shorten the worst wait, which is why overlapping the vote with the first entries was not built.

## Options

Separate runs cannot resolve a few milliseconds, so one run of 73 pauses switched between the options at every pause. Each has 9 to 11.
*In a gateway* is the median over gateways and faults of the worst wait there.

| option | worst wait, median | without a fault | in a gateway | in-doubt orders settled |
| --- | --- | --- | --- | --- |
| None | 77 | 66 | 37 | 44 |
| After 5 ms of silence, a gateway mirrors its requests to the followers | 86 | 66 | 51 | 53 |
| After 5 ms of silence, it also gets its reports from a follower | 97 | 71 | 42 | 50 |
| It resubmits in 3 slices instead of 10 | 92 | 67 | 45 | 43 |
| The timeout is 1.0 times the jitter instead of 1.5 | 76 | 74 | 38 | 44 |
| No [link compression](../decisions/link-compression.md) | 78 | 57 | 40 | 45 |
| Batch and entry intervals twice as long | 86 | 65 | 47 | 58 |

None gained. The first two are `experiments/late-leader-hedge.patch`, with the system properties `holdfast.mirror` and
`holdfast.secondReplica`. They were not put into the simulation, nor measured under packet loss. Mirrored requests are proposed again
when the gateway resubmits, which probably explains their loss.

Switching every 300 ms without faults, the mean wait in a gateway stayed between 9.5 and 10.3, in no repeatable order, for three
compression levels, no compression, either interval halved or doubled, and with or without spinning.

## 48 gateways

With compressed links they carry the peak. Two shared each machine of four vCPUs; one run of 11 pauses a row.

| longest batch interval | slices | p50 | worst wait, median | in a gateway |
| --- | --- | --- | --- | --- |
| 1 | 10 | 26 | 106 | 49 |
| 1 | 10 | 25 | 129 | 53 |
| 4 | 10 | 27 | 147 | 59 |
| 4 | 3 | 26 | 106 | 47 |

In each, one or two of the six generators lagged, so these only rank the options. The interval stays at 1.

## A wrong guess about outages

In separate runs, rejects after a 4 s outage ended within 2.0 to 3.8 s with link compression and 1.5 to 2.8 s without. Switching it
between the outages of one run gave 1.4, 1.8 and 1.4 s with it, and 1.6, 3.1 and 1.5 s without. So the spread has another cause. In one
profile of a recovery the match thread was the busy one.

At f86a9455 the recoveries took 2.3 to 5.7 s, against 1.1 to 3.8 s at 81478ebc on the same machines. Whether the code or the hosts caused
that is not known.

## Runs without a figure

A run of ten minutes and two with power losses filled their storage budgets, at d6d45b92. The checker then failed them. Status answers
were gap-filled in a resend. In the long run, cancels also got a BusinessMessageReject, status requests for open orders got 39=8 or no
outcome, and sessions timed out at the end. They were not repeated on later code.

Nine runs did not test their options, because the JVM kept using an ahead-of-time cache after the jars had been replaced, and so ran the old classes.
