# Measurements of earlier commits

These one-machine figures predate the matcher's three threads and the 5 ms timeout, except the cold start.
[Performance](../../docs/performance.md) has the current ones and the current targets.

Latency runs from an order's intended send time to its definitive answer at the broker's socket, under open-loop load
with the [checker](../../docs/load-testing.md) on. Times are in ms unless stated.

Unless stated, a figure is for the venue's size with default settings: 5 matchers, 12 gateways, 4,000 sessions, 1,000
symbols, 2 million resting orders and 150,000 requests/s, in bursts of twice that. All 17 nodes and the load generator
share one 32-vCPU AMD EPYC virtual machine and its one disk. Unless a section names another, *current* is commit **9d469f4**, and the
baseline is commit **229a4c1**.

Such a machine's host is shared, and latency follows the time that it steals. So there are two sets of runs: on a *quiet*
host, with under 1% of steal time in all but five runs (3 to 5%), and on a *busy* one, with up to 13%.

## Failover with repair, checksums and admission

Six alternating runs a side of `holdfast bench failover --warm-up 8 --faults 4`, with no violation and no false election. The
later code was slower in every pair. Most of the difference arises after the gateways have re-pointed.

| commit | median of 24 faults | range of the runs' medians | maximum |
| --- | --- | --- | --- |
| e4be452, without them | 24 | 22–27 | 44 |
| ace6440 and 173fc33, three runs each | 27 | 26–34 | 49 |

## Against the targets

`holdfast bench SCENARIO` reproduces a row. Where a cell has several values, each is a run, and the two commits ran
alternately. A baseline figure with † was measured at another time.

| measure | scenario | host | target | baseline | current | |
| --- | --- | --- | --- | --- | --- | --- |
| Worst wait, leader killed: median / max | `failover` | quiet | 25 / 50 | 36 / 117 of 10 | 24 / 52 of 15 | one fault missed |
| | | busy | | 47 / 152 of 8 | 34 / 59 of 12 | missed |
| The same, leader paused | `failover` | quiet | 25 / 50 | 48 / 149 of 10 | 28 / 46 of 15 | median missed |
| | | busy | | 70 / 139 of 8 | 39 / 70 of 12 | missed |
| First failover of a new cluster | `failover` | quiet | 50 | 35, 117 | 32, 38, 40 | met |
| | | busy | | 151, 152 | 49, 58, 59 | missed |
| A failover after ten quiet minutes | `quiet-failover` | quiet | 50 | 599 † | 32 | met |
| Handover by command or SIGTERM: median / max | `handover` | quiet | 10 | 27 / 154 † | 15 / 18 of 4 | missed |
| | | busy | | 37 / 133 of 12 | 27 / 71 of 12 | missed |
| A follower's death | `follower` | quiet | 20 | 35 to 58 † | 37, 38 | missed |
| Its catch-up on its own / an empty disk | `follower` | quiet | 20 | 18 to 72 † | 24 / 75, 21 / 30 | missed |
| A snapshot of each matcher | `follower` | quiet | 20 | 112 to 150 † | 26, 44 | missed |
| The old leader's restart and catch-up | `failover` | quiet | 20 | 82, 1,268 | 61, 82, 100 | missed |
| Elections without a fault, 10 minutes at peak | `soak` | quiet | none | 1 | 0 | met |
| Steady p50, six runs of 100 s | `soak` | quiet | 0.7 | 1.6 to 2.1 | 1.8 to 1.9 | missed |
| Steady p99 | `soak` | quiet | 1.8 | 12, 18, 19, 31, 55 | 4.3, 4.9, 5.0, 5.4, 6.2, 20 | missed |
| Steady p99.9 | `soak` | quiet | 5 | 54 to 132 | 9.2 to 13, and 69 | missed |
| Steady p50, 20 s | `steady` | busy | 0.7 | 2.4, 6.6, 13 | 2.3, 2.9, 5.7 | missed |
| Steady p99 | `steady` | busy | 1.8 | 10, 45, 398 | 6.6, 8.3, 15 | missed |
| Steady p99.9 | `steady` | busy | 5 | 29, 53, 1,261 | 9.7, 11, 19 | missed |
| Highest rate with p99 under 10 ms, thousand/s, 6 s steps | `max-rate` | quiet | 1,600 | 169, 188, 188 | 225, 225, 263 | missed |
| Heap bytes per order, matcher / gateway | `allocation` | quiet | none | 0.5 / 39 † | 0.4 / 1.1 | gateway missed |
| Resident memory with 10 million ClOrdIDs, matcher / gateway | `memory` | quiet | 3 GB / 512 MB | 1.7 GB / 317 MB † | 2.2 GB / 443 MB | met |
| Idle CPU of the busiest matcher, all sessions logged on | `idle` | both | 10% | 7.9, 8.5, 8.7% | 8.6, 8.7, 11.4% | missed once |
| The same of a gateway | `idle` | both | 10% | 1.9, 2.1, 2.4% | 2.0, 2.2, 2.6% | met |
| A crashed gateway's sessions gap-free, median / max of 3 | `gateway-restart` | quiet | 3 s | | 1.4 / 1.7 s | met |
| The same at the backup gateway | `gateway-takeover` | quiet | 1 s | | 0.55 / 0.55 s | met |
| An empty matcher caught up under load | `follower` | quiet | 30 s | 16 to 26 s † | 21, 20 s | met |
| Whole cluster serving after a restart, 14 million reports, warm page cache | `cluster-restart` | quiet | 15 s | | 14.5 s | met |

- A fault's figure is the worst wait of the 2 s after it. Without any fault, the worst wait of 20 s is 19 to 61 ms, so the
  rows with a target of 10 or 20 ms mostly measure the machine's stalls.
- Two runs of the baseline have no latency figure: a `failover` whose load ended too early, and a `soak` with rejects.
- The soak is six clusters of 100 s, because the disk holds no more. A matcher's memory then peaks at 3.1 GB, with 2.6 GB in
  the baseline. The difference is the 512 MiB of reports that it keeps in memory.
- Beside a test suite, an idle leader used 16%.
- A killed leader needs 12 to 44 s to catch up on its own disk, longer as the day grows. Its replay and the snapshots in
  that time share the disk with all five logs, and raise the waits to 30 to 100 ms for up to a second at a time.
- **At 30 to 40% of steal time the machine does not carry this load**, with either commit. The current one had a p50 of
  110 ms, needed 4.6 s for a gateway restart and 2.8 s for a takeover, and sent rejects. In `cluster-restart`, 21,000
  responses were later than 2 s. The baseline's p50 was 2.2 s.
- What a gateway still allocates is the growth of its sessions' byte queues in a burst.

### Ten times the day

Five matchers with ten days of data exceed that machine's disk, so these runs have one matcher:
`holdfast bench steady --matchers 1` and `large-day --matchers 1 --day-reports 5900000`.

| | p50 / p99 / p99.9 | matcher's memory | its disk | gateway's memory |
| --- | --- | --- | --- | --- |
| 2 million resting orders | 0.93 / 4.0 / 11, beside a test suite | 2.0 GB | 3.3 GB at 12 million reports | 516 MB |
| 20 million resting orders, 101 million reports | 0.90 / 2.7 / 4.4 | 9.1 GB | 27 GB | 725 MB |
| The same, baseline † | 0.70 / 3.0 / 4.7 | 8.5 GB | 26 GB | 726 MB |

## Against the peer and the roofline

The peer is a tuned Aeron Cluster with an echo service, so it parses no FIX and matches nothing. The echo columns are three
alternating runs of [`bin/bench-peers`](../../benchmarks/README.md) at 150,000 requests/s on the same machine and quiet host,
and one search for the rate. Cells are median (range).

| | Holdfast over FIX | our log, echo | Aeron Cluster, echo | roofline |
| --- | --- | --- | --- | --- |
| Failover wait, leader killed | 24 (16–52) | 23 (18–23) | 304 (287–364) | about 12 |
| Steady p50 | 1.8 (1.8–1.9) | 1.2 (1.1–1.3) | 2.5 (2.5–2.6) | about 0.55 |
| Steady p99 | 5.2 (4.3–20) | 2.1 (2.0–2.4) | 3.6 (3.5–4.0) | |
| Highest rate, million/s | 0.23 (0.23–0.26) | 4.8 | 0.60 | about 0.8 |

So a failover is twelve times shorter than the peer's, but the p99 and the highest rate over FIX are worse than its echo's.

The failover roofline is the 10 ms timeout, two fsyncs for the vote and the first entry, and one commit. The latency
roofline is one and a half fsyncs of five writers on one disk (0.3 ms each) and six loopback hops. The rate's is the
engine alone, at 1.3 µs per request.

## Where the time goes

| phase of a failover | median of a run, quiet host | busy host |
| --- | --- | --- |
| Detection | 10.0 | 10.0–10.6 |
| Agreement on the candidate | 0.2–0.3 | 0.2–0.9 |
| Vote | 0.9–2.6 | 1.2–1.7 |
| First commit | 1.1–2.6 | 2.0–3.2 |
| Last gateway re-pointed, from its last answer | 13–18 | 15–20 |
| All in-doubt orders settled, from the same instant | 24–38 | 34–43 |

The last step is about 2,000 queued orders. The oldest are answered first, so the worst wait ends before it does.

| mean of a steady order's hop | five matchers on one disk | one matcher |
| --- | --- | --- |
| In the gateway, before its batch is sent | 0.33 | 0.27 |
| To the leader and back | 0.38 | 0.17 |
| Replication and fsync | 1.00 | 0.37 |
| Matching | 0.19 | 0.10 |
| From arrival at the gateway to the report | 1.90 | 0.91 |
| (One write of the log) | 0.54 | 0.23 |

**The shared disk holds the p50.** An entry waits for the write in progress and then for its own, and five logs and the
report stores make each write two to three times as slow.

**The leader's one thread holds the rate.** The engine takes about 2.2 µs per order there, mostly in cache misses, with no
hot spot in the profile, and the writes to the followers take a tenth of the thread. At 300,000/s the p99 is 11 to 13 ms, where the baseline falls seconds behind.
While the leader writes a snapshot it loses about a third of its capacity. If it then falls 60 ms behind, it hands over.

**An idle leader** uses 7.5% of a core, and 20 to 27% while the sessions' heartbeats arrive together.

### Detection timeout and false elections

A false election needs a majority of the matchers to see a silence of the leader as long as the timeout. `soak` counts
such silences. The timeout also adapts upwards, to twice the recent gaps.

| steal time | load | silences over 2 ms | over 4 ms | over 8 ms | over 16 ms | elections |
| --- | --- | --- | --- | --- | --- | --- |
| Under 0.2% | 600 s | 370 | 3 | 0 | 0 | 0 |
| 1 to 4% | 40 s | 90 | 1 | 0 | 0 | 0 |
| 8% | 20 s | 509 | 20 | 0 | 0 | 0 |
| 30% | 8 s | 1,140 | 537 | 112 | 18 | 0 |

The first row is the soak, and the others are `steady`. At an earlier commit, 100 s at 15% of steal time had two elections.

The count of elections includes any handover during the leader's snapshot.

Detection takes as long as the timeout: with `min_failure_timeout_ms` at 5, 7 and 10 it took 5.1–6.3, 7.0–9.4 and 10.0–10.5 ms.
At 3 it took 6.0–7.6, because of the adaptation. Those four settings were measured at an earlier commit.

## Other operations

One run each of `paths --duration 10 --warm-up 5` and `mass-operations`, under the full load on the quiet host. The
four rows on placing and cancelling a million orders predate the pacing of sessions and of background reports, which
stretches each to about 20 s under this load (calculated).

| operation | duration | worst wait of the other brokers |
| --- | --- | --- |
| Logon, median of 100 | 3.4 ms | 17 |
| Status request | 1.7 ms | 17 |
| Cancel in a level of 1 million orders | 1.5 ms | 19 |
| Resend of 100 messages | 2.2 ms | 19 |
| Resend of 1 million reports | 5.9 s | 15 |
| One session places 1 million orders at full speed | 12 s | 27 |
| 3,600 Logons at once, each loading its open orders and missed reports | 0.9 s | 73, in a run that is invalid because the generator lagged by 12 ms |
| Ten slow and ten non-reading brokers | | 21 |
| Mass cancel of 1 million orders | 5.2 s | 11 |
| End of day, 1 million orders | 4.8 s | 22 |
| A lost gateway's 1 million cancels, with 3 s of detection | 7.8 s | 109 |
| Start of a new cluster | 2.8 s | |

With half the flow on one symbol, p50 / p99 is 1.7 / 6.9.

**A cluster that has just reported ready** takes the peak without a reject, but misses a p99 of 10 ms: in one run of
`holdfast bench cold-start` on a busy host, the p99 was 347 ms in the first second and 17 ms in the sixth. The generator lagged,
so that run is not valid. The gateways' [warm-up](../../docs/replication.md#warm-up) makes the start take 16 s on this machine.

**TLS**, on the FIX ports and all links, holds 150,000 requests/s: `holdfast bench steady --tls --duration 15`. The load
generator encrypts on the same machine. p50 / p99 / p99.9 was 2.5 / 16 / 36, and a gateway's resident memory 499 MB.

## One misbehaving session

`holdfast bench floods` runs [these scenarios](../../docs/load-testing.md#floods). The figures are the other brokers', from one run each.
They had no reject and no logout in any run. The target is a p99 within twice the usual one; a single sweep may cost the
time of its reports.

| scenario | usual p99 | p99 | usual worst wait | worst wait |
| --- | --- | --- | --- | --- |
| `fok-flood` | 21 | 7.8 | 59 | 34 |
| `mass-status-flood` | 8.1 | 7.8 | 32 | 59 |
| `order-flood` | 5.6 | 5.7 | 28 | 50 |
| `throttled-flood` | 5.9 | 6.6 | 30 | 44 |
| `sweep` | 6.3 | 37 | 37 | 442 |
| `self-trade-sweep` | 14 | 24 | 28 | 291 |
| `mass-cancel-flood` | 11 | 14 | 21 | 50 |
| `busy-session` | 5.2 | 4.9 | 23 | 40 |

- Each flood lasts a minute, and the usual figures are of the 30 s before it. The commit is a97038f, and cb8dab5 for
  `self-trade-sweep` and `mass-cancel-flood`.
- The sweep writes a million fills, at 0.44 µs each.
- `self-trade-sweep` had one election. A 6 s run of an earlier commit had a worst wait of 89.
- `mass-cancel-flood` does not always meet the target: in a 26 s run of an earlier commit, the p99 rose from 11 to 36. The long
  waits come when an order crosses 100,000 cancelled price levels.
- The busy session's own p99 was 145 and its worst wait 220. The cause is not known.
- On a host with 8% of steal time, the leader's snapshot forced a handover during `order-flood`, and the p99 rose from 14 to 90.

## The first fixes of cluster version 4

This table compares 0.2.0 (0fc5799f) with ffd6a95, which has most of the
fixes of 0.3.0. Each ran three times, alternately:

```sh
holdfast bench steady failover outage --share-cluster --duration 10 --warm-up 6 --faults 2 --fault-kinds kill,pause \
    --idle-restart --outage-time 4
```

The first run of each is invalid, because the host was short of CPU.

| measure | 0.2.0, run 2 | 0.2.0, run 3 | ffd6a95, run 2 | ffd6a95, run 3 |
| --- | --- | --- | --- | --- |
| Steady p50 | 2.2 | 4.1 | 1.7 | 2.2 |
| Steady p99 | 10.9 | 27.2 | 3.4 | 8.7 |
| One leader kill | 24 | 41 | 50 | 74 |
| One leader pause | 25 | 16 | 14 | 19 |
| CPU seconds of the whole run | 2,166 | 2,159 | 2,178 | 2,229 |

Two faults of a kind cannot tell a cost from noise. The outage has no figure: in each of these runs, 65 to 93 first responses took over 2 s.

## Releases 0.2.0 and 0.3.0

The column *now* is 0.2.0 or a commit just before it. Its first rows are the medians of three runs of
`steady failover --share-cluster --duration 12 --warm-up 6 --faults 12 --idle-restart` at 3651b97, alternating with 0.1.1, with at most 1% of steal time.

### Latency, rate and restarts

| measure | scenario | target | 0.1.1 | now | result |
| --- | --- | --- | --- | --- | --- |
| p50 | `steady` | 1.2 | 2.3 | 1.8 | missed |
| p99 | `steady` | 2.5 | 6.2 | 4.9 | missed |
| p99.9 | `steady` | 5 | 11.9 | 10.5 | missed |
| Leader changes in 12 s | `steady` | | 0 | 2 | |
| The gateways' CPU time per request, µs | `steady` | | | 80 | |
| The five matchers' CPU time per request, µs | `steady` | | | 66 | |
| A matcher's peak memory, MB | `steady` | 3,000 | 1,880 | 2,188 | met |
| A gateway's peak memory, MB | `steady` | 512 | 463 | 489 | met |
| Latency with HeartBtInt=1 | `steady --heartbeat 1` | As above | | | not measured |
| The busiest idle matcher, % of a core | `idle` | 10 | | 19 | missed |
| The busiest idle gateway, % of a core | `idle` | 10 | | 3.6 | met |
| The matchers' highest rate with p99 under 10 ms for 2 s, requests/s, at f86a945 | `matcher-rate` | 1,200,000 | | 500,000 | missed |
| The highest rate over FIX that held for 8 s, requests/s, at b50af05 | `max-rate` | 450,000 | | 310,000 | missed |
| The same with 200 sessions † | `max-rate` | 800,000 | | None from 234,000 | missed |
| The whole cluster serves again after a full day, s † | `cluster-restart` | 6 | | 14 | missed |
| Rejects of a new cluster under the full peak † | `cold-start` | 0 | | 0 | met |
| The p99 of its worst second † | `cold-start` | 10 | | 36 | missed |

- † is one run on a development machine whose other jobs were suspended.
- On a host that is shared with other work, try `spin_time_us = 0`. Before the gateways spun, `busy-host` had a p99 of 27.
- **The matchers do not sustain 500,000/s.** Repeated for 4 s, that rate overloaded them.
- Of three `max-rate` runs, one passed no rate under steal time, and one passed 366,000/s but did not hold it.
- A matcher's memory reached 4 GB after 23 million requests without a close.
- `idle` measured the 12 s that began 6 s after a load.
- CPU time includes spinning.

#### A matcher's restart

One run each of `restarts --faults 1`, `lagging-matcher --day-reports 6000000` and `long-day`, with at most 1.6% of steal time and no
violation. The build had the snapshot code of 169ba563, so it lacks today's faster log catch-up and load, and the lower disk estimate.
0.1.1 has none of these scenarios. Times include the JVM's start, and the journal (`journal/decisions/restarts.md`) has the profiles.

| measure | target | measured | result |
| --- | --- | --- | --- |
| A killed matcher counts towards the majority, s | 2 | 6.0 | missed |
| It can lead, s | 8 | 9.1 | missed |
| An empty matcher can lead, s | 12 | 18.1 | missed |
| The worst second's p99 during a catch-up, in steady p99s of 7.8 ms | 1.5 | 5.5 | missed |
| The same during snapshots | 1.5 | 5.9 | missed |
| The median second's p99 during snapshots, likewise | | 0.7 | |
| A lagging matcher on a disk of which the state needs 85% can lead, s | It catches up | 17.6 | met |
| Orders refused in 33 million requests, on 16.9 GB a matcher | 0 on 16 GB | 159 | missed |

#### Operator jobs and trading controls

One run each at 0d1bfe7, and two of `backup` at 371691f. None had a violation or a refusal.

| measure | scenario | target | measured | result |
| --- | --- | --- | --- | --- |
| Worst wait while 12 gateways are drained in turn; the brokers reconnect after 121 | `gateway-drain` | 221 | 148 | met |
| The same while the sessions move back | `gateway-drain` | 221 | 375 | missed |
| p99 during a backup of 68 s, in usual p99s | `backup` | 1.5 | 1.3 | met |
| p99 at the gateway of a venue-wide drop copy, likewise | `venue-drop-copy` | 1.5 | 1.2 | met |
| Steady p99 with all controls and regulatory fields on | `steady --controls` | | 8.1 | |
| Median of 6 pauses, likewise | `failover --controls` | | 22 | |
| Highest rate, likewise, requests/s | `max-rate --controls` | | 150,000 | |

### Partial partitions and slow leaders

The next targets are set for separate machines. Here the faults are injected on one, at 6e0df75. No request was refused. 0.1.1 lacks
these scenarios.

| measure | scenario | faults | target | now | result |
| --- | --- | --- | --- | --- | --- |
| Leader cannot send, maximum | `one-way-partition` | 4 | 100 | 68 | met |
| Leader cannot receive, maximum | `one-way-partition` | 4 | 100 | 66 | met |
| Leader cut off from all gateways, maximum | `gateway-partition` | 4 | 100 | 85 | met |
| Leader cut off from a quarter of them, maximum | `gateway-partition` | 4 | 100 | 59 | met |
| Leader short of CPU, maximum | `slow-leader` | 2 | 100 | 55 | met |
| Time to replace a leader with a sudden network delay | `slow-leader` | 2 | 300 | 22 | met |
| The same with a sudden fsync delay | `slow-leader` | 2 | 300 | 22 | met |
| The same with a cap of 300 Mbit/s | `slow-leader` | 2 | 300 | 13 | met |
| The same with a network delay that reaches 20 ms after 900 ms | `slow-leader` | 2 | 1,200 | 405 | met |
| The same with such an fsync delay | `slow-leader` | 2 | 1,200 | 930 | met |
| Worst wait in those five kinds | `slow-leader` | 10 | | 44 | |
| Time that a matcher 30 ms away leads | `distant-matcher` | 6 | 1,000 | 0 | met |

The targets ask for ten faults of a kind, so these maxima may be too low.

### The cost of cluster version 4

This table compares 0.2.0 with 0.3.0 (76f53def). Each ran three times,
alternately, and no run had a violation or a refusal during its faults:

```sh
holdfast bench steady failover --share-cluster --duration 12 --warm-up 6 --faults 12 --idle-restart
```

| measure | 0.2.0, run 1 | run 2 | run 3 | 0.3.0, run 1 | run 2 | run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Steady p50 | 3.7 | 1.6 | 1.5 | 2.1 | 1.6 | 1.6 |
| Steady p99 | 13.1 | 3.4 | 3.7 | 6.8 | 3.3 | 3.8 |
| Steady p99.9 | 18 | 7.2 | 15 | 18 | 4.8 | 30 |
| Median of 12 leader faults | 22 | 22 | 14 | 18 | 23 | 15 |
| Worst of 4 kills | 37 | 23 | 19 | 33 | 24 | 27 |
| Worst of 4 pauses | 27 | 26 | 23 | 57 | 54 | 12 |
| Worst of 4 partitions | 26 | 25 | 27 | 40 | 33 | 26 |
| A matcher's peak memory, MB | 2,228 | 2,209 | 2,196 | 2,332 | 2,300 | 2,304 |
| A gateway's peak memory, MB | 492 | 482 | 486 | 509 | 504 | 507 |
| CPU time of the whole run, s | 2,134 | 1,981 | 1,967 | 2,195 | 2,065 | 2,066 |
| Time that the vCPUs waited for the host, s | 63 | 1.2 | 0.4 | 31 | 1.3 | 0.5 |

The fixes cost about 4% of memory and of a run's CPU time. The steady latency and the median failover differ by less than the runs do.
The two worst pauses of 0.3.0 took twice as long as any of 0.2.0, for an unknown cause.
