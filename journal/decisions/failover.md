# Shortening a failover

## Problem

The first end-to-end failovers took 100 to 280 ms at the broker's socket, although the new leader had committed its
first entry 20 to 30 ms after the fault. The matchers' election lines and the gateways' failover lines showed that the
rest went between the re-point and the last in-doubt order's commit: a follower has never run a leader's code.

All runs were on shared virtual machines, where the host's other tenants change a result by a factor of two. Most steps
below have one run of four to six faults a side, so read the gains as indications.

## What each change gained

| change | setting | before | after |
| --- | --- | --- | --- |
| Compile branches not yet taken (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`) | 8 cores, 3 matchers, 2 gateways, 50,000/s, a saturated generator; six faults | median 147 ms, max 280 | median 51 ms, max 79 |
| Load every class at start-up | the same, without those options | median 111 ms | median 147 ms, on another machine. No gain by itself. It stays because C2 traps at a class that is not loaded, whatever the options; with both, the JVM's log showed one deoptimization and no class load in a new leader. |
| A new leader sends reports unasked, instead of first handling 4,000 Subscribes | the venue's size with 1 million resting orders; three alternating runs, together with a faster engine and spinning | pause 44, 57, 60 ms; kill 61, 64, 131 ms | pause 37, 39, 53 ms; kill 83, 103, 148 ms |
| No collection triggered by compiled code, paced batches (order-path.md) and no spinning, together | 300,000 resting orders, four pauses | one kill: 70 ms until settled | 28, 34, 34, 37 ms |
| Resubmit in ten slices | the same | 28, 34, 34, 37 ms | 21, 25, 27, 27 ms |

**Deoptimization.** On a follower the branch that delivers a report is never taken, so C2 replaces it with a trap, inside
the method into which the engine is inlined. The first report as leader threw that code away. Compiling all branches cost
nothing measurable in the steady state.

**The collector.** A profile of the first 50 ms of a term showed a ZGC cycle, started by the new compilations, with 8% of
the leader's samples in method entry barriers. Only allocation starts a cycle now.

**Slices.** Each gateway used to resubmit its backlog in one batch, so the oldest order of the last gateway waited for
the whole backlog of the others. The work is the same in slices, but the orders that have waited longest go first.

**Overload.** The rule "hand over when the state machine lags a follower's" made a saturated cluster elect twice a
second, since any leader lags its followers. It now tells a stuck leader from a busy one. The gateways' windows share one
bound of 2 MiB, because a new leader must apply all of it before it serves; with 512 KiB each, first commits took up to
188 ms.

## Warming up a leader

Ten handovers around a ring of five matchers showed what cold code costs. The last gateway settled after 10 to 18 ms in
the first round and after 6 to 11 ms in the second.

| option | why not, or result |
| --- | --- |
| Followers deliver to a discarding link | It warms the code per report but not per batch, and costs every follower 0.6 µs per order. |
| A throwaway cluster on loopback and disk | It needs ports outside the cluster's range, and files. |
| The simulator, with the engine on the heap | The JIT keeps the profile, and the heap's slow path would be the hot one for good. |
| **The simulator, with the engine off the heap in small pages, and a venue's mix of requests** | 30 leader changes and 18,000 reports in 1 to 2 s of a background thread. |

With and without it, alternately, three runs of four cold handovers and two pauses each, at 150,000/s with 500,000 resting
orders; the time until the last gateway had settled, in ms:

| | handovers, median (range) | pauses |
| --- | --- | --- |
| Without | 17 (8.8–59) | 22, 26, 26, 30, 38, 39 |
| With | 12 (8.9–18) | 19, 22, 22, 29, 31, 32 |

The first run without it had a busy host; leaving that out gives 16 (8.8–21) for the handovers. So the gain is about 4 ms.

## What failed

- **An ahead-of-time cache with a leader's profiles** (`-XX:+AOTCompileEagerly`, trained by an in-process cluster with
  many handovers): 25, 26, 37 and 61 ms against 28, 34, 34 and 37 ms without, more elections during start-up, and a longer
  first build. Removed.
- **Lower thresholds for the first compilation:** median 52 ms against 51.
- **Serial or G1 instead of ZGC:** 130 ms and 203 ms, though the generator's own pauses are in both figures.
- **Subscribing at every matcher in advance** was only thought through. A follower cannot know which reports the old
  leader delivered, so the gateway would still have had to tell it, per session.

## What is left

The waits of one warm pause by arrival time: the orders of the first 3 ms waited 14 to 18 ms, and each later group about
2 ms less, until the backlog was gone 20 ms later. Of those 16 ms, detection is 10, the election and first commit 2 to 3,
and one commit of the resubmitted orders the rest. The benchmark takes the worst wait of the 2 s after a fault, so on
this machine it often reports an unrelated stall of the disk or a core instead.

A new leader could accept requests before its first entry commits, since request numbers make that safe. It would save
1 to 2 ms, and was not built.

## What storage repair, checksums and admission cost

Against e4be452, the median of 24 faults rose from 23.7 to 27.2 ms, and the later code lost all six alternating pairs. An
earlier comparison of nine faults a side had shown no difference, which was too few. By the medians of the runs, the
gateways re-point about 0.5 ms later, and the in-doubt orders settle about 3.5 ms later. So the backlog drains more slowly.

Nothing has been profiled or tried yet. The engine alone is 4 to 6% slower, 2% of it in `MessageLayout`. Other candidates
are the leader's validation of each request before it proposes, a CRC per report frame, the gateways' admission
accounting, the refill of reused log segments, and new code that the leader's warm-up does not reach.

## Making a leader change cheap

Separate virtual machines at 150,000/s with 2 million resting orders, one run of 8 to 12 pauses a row. These machines are
noisy, so each row has the median worst wait of equally long windows without a fault. In the first two tables the load began
before the gateways were ready, which left their shares of the sessions uneven.

| change, cumulative | median / max, ms | without a fault | gateways re-pointed | in-doubt orders settled |
| --- | --- | --- | --- | --- |
| The handover rule, the successor and the quantile timeout | 104 / 155 | 56 | 26 | 53 |
| Gateways resubmit to the candidate, which delivers inherited reports | 68 / 82 | 53 | 17 | 44 |
| A returning follower's catch-up is paced | 59 / 70 | 44 | 14 | 35 |

The second run had rejects during its preload, as had some below, so they rank the options and are no figures of the product.

Resubmitting to a candidate had two faults at first. A candidate of the previous release drops the requests, and nothing
sent them again once it led, so a gateway stalled during a rolling upgrade. And a candidate whose vote never became durable
kept the gateways from a healthy leader.

| tried on one thread, without a gain | median / max | without a fault | p50 of the run |
| --- | --- | --- | --- |
| Nothing | 65 / 125 | 58 | 14.6 |
| CUBIC instead of BBR | 60 / 96 | 45 | 16.3 |
| Batches every 1 ms | 61 / 104 | 45 | 13.6 |
| Batches and entries every 1 ms | 60 / 75 | 43 | 14.9 |
| The same, and gateways that do not spin | 63 / 101 | 42 | 13.1 |
| Both intervals, and a minimum timeout of 3 ms | 67 / 81 | 48 | 15.1 |

A lower minimum changed nothing there, because the jitter holds the timeout at 11 to 14 ms.

**Three threads first made it worse.** The one thread had paced itself by being busy. Without that, the leader sent more
and smaller segments into a network whose cost is per segment.

| three threads | median / max | without a fault | p50 of the run |
| --- | --- | --- | --- |
| Entries every 0.2 ms, batches every 0.3 ms | 90 / 109 | 59 | 18.3 |
| Entries every 0.7 ms, batches every 0.8 ms | 65 / 79 | 46 | 15.6 |
| No interval for entries, and 128 KiB of padding a second on every link | 72 / 100 | 51 | 18.6 |

So both intervals now follow the commit latency.

**Warm links were not kept.** `experiments/link-padding.patch` is the padding above. Its run has no control of the same build,
and lies between its neighbours. The sockets show why little can be gained on that network: with its 60,000-byte segments the
congestion windows were above 1 MB, and the receive window had limited a sampled link for at most 12 ms of a whole run. A
cluster's first failover, on links that had never carried orders, was no slower than the later ones. A network with 1,500-byte
segments and a long round trip might differ.

**48 gateways** saturate the leader's tunnel at 150,000/s, on this code and on e4be452. With batches of up to 4 ms instead of 1,
the p50 of quiet seconds was about 25 ms, but the run left no result, so the limit stays.

[separate-machines.md](../measurements/separate-machines.md) has the later trials: mirroring requests, reports from a second replica, and 48 gateways
on compressed links.
