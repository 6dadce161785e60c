# The steady order path

## Problem

The first cluster at the venue's size did not hold 150,000 requests/s: waits grew to seconds. The profile showed one
saturated thread, the leader's, with 5 to 6 µs per order in the engine and 30 to 45% of its time in the kernel.

## The machine

A 32-vCPU virtual machine on a shared host, with nested paging and one disk queue.

| operation | cost |
| --- | --- |
| Dependent load from 2 MB / 32 MB / 512 MB | 20–200 / 170–240 / 220–390 ns |
| Independent load | about 25 ns |
| A system call on a link / a write to one of 4,000 broker sockets | about 6 / 10 µs |
| Waking a blocked thread | 35–70 µs |
| 8 KiB write and fdatasync, alone / five writers | 145 / 296 µs |

Latency follows the time that the host steals: the same build gave a p50 of 2.5 ms at 0.2% and 4.2 ms at 5.7%. Single
runs below therefore name their steal time where it was recorded.

## What each change gained

All at 150,000 requests/s with 5 matchers, 12 gateways and 4,000 sessions on the one machine; p50 / p99 in ms.

| change | before | after |
| --- | --- | --- |
| Prefetch across an entry's batches (matching-engine.md), with apply steps of 1 ms under a backlog | not held: 146 / 5,386 | 6.9 / 41 |
| Gateways send at most one batch per 300 µs while one is unanswered | 5.3 / 42 (3.3% steal), 4.0 / 14 (3.9%) | 3.6 / 14 (3.3%), 4.2 / 14 (5.7%), 2.5 / 9.8 (0.2%) |
| Spin for 1 ms instead of blocking | 2.5 / 9.8 (0.2%), 3.6 / 14 (3.3%) | 2.4 / 8.3 (1.5%), 8.9 / 38 (5.0%) |

**Batches.** At 12,500 orders/s a gateway sent each order as its own TCP segment, and the leader paid for every segment
when it read and freed it.

**Spinning** is a real trade-off. With 17 nodes and the generator it keeps 28 vCPUs busy, which helps a little on a quiet
host and starves the hypervisor's disk thread on a busy one (a flush took 170 µs instead of 95). So it is on only with
four cores per node, and only under load; `spin_time_us` overrides that. The price showed in the final comparison on a
quiet machine: the baseline, which spins, had a p50 of 2.0 ms against 2.5 and failovers of 29 ms against 40, for 30% more
CPU. That run changed batch pacing and slices too, and we did not separate the three.

**Overload fed itself.** Once commits took 200 ms, every gateway journaled without pause, 3,800 fsyncs/s each, on the
matchers' disk. The journal now syncs at most every 10 ms.

## The hops

Histograms on each hop gave the first breakdown. To take the host's noise out of a comparison, a build read its settings
from a file, and a driver changed them every 2 s within one run at 150,000/s. Each row is the median of five runs on a
quiet machine, each the median of three intervals; a sixth run, with 2 to 8% of steal time, showed no order among the rows.

| setting | p50 | p99 | replication | one log write | cores in use |
| --- | --- | --- | --- | --- | --- |
| Nothing spins | 2.74 | 5.6 | 1.39 | 0.68 | 16.3 |
| A spinning thread writes to the gateways | 2.43 | 4.4 | 1.36 | 0.63 | 16.8 |
| The same, and another writes to the followers | 2.08 | 4.9 | 1.16 | 0.60 | 19.4 |
| **Matchers spin, with the thread for the gateways** | 1.97 | 4.0 | 1.07 | 0.55 | 19.7 |
| The same, with gateway batches every 100 µs instead of 300 | 2.18 | 4.4 | 1.14 | 0.58 | 19.0 |
| All nodes spin, with that thread | 1.65 | 3.5 | 1.08 | 0.60 | 25.5 |
| All nodes spin, without it | 1.69 | 3.3 | 1.06 | 0.58 | 24.6 |

A profile had shown why the writing thread gained nothing in its first trial, in which all nodes spun: 22% of a leader's time
is the interrupt that wakes a blocked receiver, and a spinning receiver needs none. The bold row is the default. Spinning
gateways are 0.3 ms faster, but leave 7 of 32 cores to everything else, and `spin_time_us = 1000` turns them on.

Replication is over half of the latency, and is two log writes long: an entry waits for the write in progress and then
for its own. One write takes 0.55 ms because five logs and 250 MB/s of reports and zero-filled segments share one
serial device. Alone it takes 0.15 ms.

## What failed

- **Few entries in flight**, so that the five disks write in step. With all nodes spinning, p50 was 1.7–1.9 without a
  limit, 1.8–2.1 with two entries and 2.6–3.3 with one.
- **Lazy syncs on two of five replicas** (every 3 ms): a write fell from 0.54–0.60 to 0.49–0.60 ms, but a commit then
  waits for the slowest of three, and p50 stayed at 1.7–2.1.
- **Scheduling.** A gateway's loop waits 2 to 3.5% of the time for a core while a third of the cores are idle, in stalls
  of about one 4 ms tick. Yielding in idle spins (p99 9.1 before, 8.6–13 after), 200 µs scheduler slices (11) and nice 19
  for all background threads (6.9 before, 16 after) gained nothing. A core of its own for each loop did: p50 2.05 to 1.86,
  p99 6.9 to 5.9, worst wait of a second 16 to 10. It is left to the operator, because two clusters on one machine
  would pick the same cores.
- **Serial GC**, for a heap on huge pages and no barriers, and **no bounds checks**: within the noise.
- **Data on tmpfs**, to find the disk's share: 2.1 / 15 against 7.9 / 35 in a noisy minute. So the disk matters, but
  removing it altogether does not reach the target.

## The leader's snapshot

In three of five two-minute runs on a slow host, waits grew to 1.5 s and more for seconds, at the times of the leader's
snapshots. At 235,000/s that is reproducible: p99 goes from 15 ms to 1.4 s, with rejects. Copying pages is 10 to 14% of the
leader's profile then, and every write to a region that is not yet scanned takes the slow path.

| option | result |
| --- | --- |
| Scan at a sixth of the rate while entries wait | The same collapse, 118,000 rejects against 68,000. Removed. |
| Postpone a busy leader's snapshot | Not built: an empty matcher would then replay the leader's whole log. |
| Always hand over first | Not built: one election per GiB of log, also when the leader has capacity to spare. |
| **Hand over when 60 ms behind during a snapshot, and let the leader snapshot last** | Worst p99 of a second 407 ms, no reject; one run at 235,000/s. |

## A saturated leader

A profile of the leader at 220,000/s showed it writing to the gateways itself. A loop counted as busy, and so used its
writing thread, only with 3,000 iterations per second, and a leader with a backlog has fewer than 1,000. Now a loop
that works for half of the time is busy too.

These are alternating runs of `holdfast bench steady` on an otherwise idle machine, in order, each with its steal time.
A profiler ran for 2 to 3 s of each.

| change | rate | p99 before | p99 after |
| --- | --- | --- | --- |
| Busy by duration | 250,000/s | 3,131 with rejects (15%), 91 with rejects (3%), 105 (1%) | 33 (4%), 30 (2%), 33 (0.5%) |
| The changes of the next table, together | 225,000/s | 24 (13%), 10.3 (2%), 31 (7%) | 13 (5%), 7.9 (0.5%), 10.5 (1%) |

The first change took the gateways' output from 15% of the leader's thread to 3.5%. In the second comparison the new code
had less steal time in every pair, so its p99 proves little. The engine's share of the leader's thread fell from 69, 56 and
64% to 54, 48 and 48%. At similar steal time that is about 15%, from 2.5 to 2.15 µs per order.

| change | its own gain |
| --- | --- |
| Prefetch the subscriptions of a group, and write a frame's prefix in place (not timed apart) | Delivery fell from 6.1–7.0% of the thread to 3.3–5.0%; the lookahead stayed at 19–22% |
| Keep the directory version in a field, instead of walking a tree for each gateway in each iteration | It was 9% of a spinning leader's samples and 2.6% of an idle one's |
| Reads without a fallback call, and the prefetch of a level's last run | About 5% and 2% of the engine (matching-engine.md) |

The first version of that change, which these runs used, counted each 100 µs of work as one more iteration. An idle leader
then used 12.0 to 14.2% of a core, against 11.7 to 12.5% before, so it became the separate rule above. With that, an idle
leader used 12.2% in a quiet run, and 16.8 and 17.2% in two on a very busy host. At 250,000/s the p99 was 23 and 19 against the
first version's 30, 19 and 17. A third run, in which the vCPUs waited twice as long for the host as in any of those three, had
1,423 with rejects.

**An idle leader** uses about 7.5% between the bursts of the sessions' heartbeats. The generator's sessions log on together,
so their heartbeats come together, and the leader spins through each burst: 20 to 27% over those two seconds. Keep-alives,
which a link in use no longer sends, were 1.7% of its samples. Not tried: spinning only after a second of load, and
blocking at once after an iteration in which only sockets had work.

Not built: a thread for the writes to the followers, which take 8 to 10% of a saturated leader's time. Heartbeats would then
depend on two threads, and a catch-up on the writer's 64 KiB ring.

## A gateway's table of open orders

Each session had 64 tables of its own. With about ten orders in each, one or another was always at a new peak and doubled:
16 heap bytes per order. One table per gateway has 512 shards of several hundred orders, and reserves 1,200 orders per
session. `holdfast bench allocation` now gives 1.15 bytes at the venue's size on a busy machine, and 0.7 to 0.9 with two
gateways. An allocation profile shows none of it in the table: it is the sessions' byte queues, which grow in a burst.

Off-heap tables would have met the measure too, but the heap is resident anyway, so they would have added about 30 MB.

## What holds it

**p50** is the shared disk, as above. One matcher alone on the disk gives 0.78 / 3.0 ms over FIX. The log alone, with an echo service, gives 0.9 / 1.5 ms (replicated-log.md).

**The rate** is the leader's engine. At 280,000/s most intervals had a p99 of 20 to 250 ms under every setting above, and the
time between commit and apply grew while replication stayed near 2 ms. Before the changes for a saturated leader, an order cost the
engine 2.9 µs on a follower and 3.3 µs on the leader, against 1.3 µs alone in its benchmark, or 1.45 µs with all branches compiled. The profile has no
hot spot: prefetch reads 14%, report delivery 14%, the rest below 8% each. We attribute the factor of two to 20 busy threads sharing caches and
hardware threads, but this machine has no performance counters to prove it.

Not tried: delivering reports from the followers, which makes any follower's stall a broker's stall; and applying on a
thread of its own, which would free at most the 15% that the leader still spends in system calls.
