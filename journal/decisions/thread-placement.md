# Cores for the threads that an order waits for

## Problem

On one machine a failover took 20 ms, and equally long windows without a fault 17. So the protocol could gain little until the
ordinary tail was explained. All figures are at 150,000 requests/s on one 32-vCPU virtual machine, and in ms.

`perf record -e sched:sched_switch,sched:sched_waking` ran for 3 s, while 8.5 cores were idle:

| threads | waits for a core of over 1 ms | longest | mostly behind |
| --- | --- | --- | --- |
| The 12 gateway loops, which blocked | 172 | 17 | The generator's spinning threads, and each other |
| The 5 log writers | 83 | 8.8 | The thread that touches new pages, and the loops |
| The 7 matcher loops, which spun | 1 | 4.2 | |

A spinning thread is never woken, so it is never queued behind another. The first touch of a huge page stops its virtual core
for milliseconds while the host backs it, and this kernel does not preempt a page fault.

## Options

A script changed the threads' affinity and policy every 1.25 s within one run, five times for each option. The figure is the
median over periods of 10 ms of the period's worst wait.

| option | first run | second run |
| --- | --- | --- |
| Nothing | 7.9 | 8.7 |
| Slices of 0.1 ms and nice -15 for gateways and log writers | 7.4 | |
| Short slices for all threads | 7.3 | |
| SCHED_FIFO for gateways and log writers; it starves the generator | 37 | |
| Background threads on four cores of their own | 6.4 | |
| A set of cores for each kind of thread | 4.5 | |
| One fixed core for each gateway and generator thread | 3.0 | 3.3 |
| The same, with the generator free | | 4.7 |
| Gateways spin | | 6.2 |
| **Gateways spin; sets for loops, log writers and the rest; the generator free** | | 3.3 |
| Gateways spin on fixed cores | | 3.4 |

Sets need no agreement between processes. Two clusters or containers on one machine choose the same sets, and the kernel
spreads their threads, whereas two spinning threads on one fixed core would each lose half of the time.

Spinning needs 12 cores for the gateways instead of 7. So a gateway stops when its loop waits in a run queue for a tenth of
2 s. The first version counted idle nodes too and waited only 1 s, and the compilers of a starting cluster then switched it off for 20 s.
It also missed `busy-host`, whose p99 rose from 27 to 152: the gateways kept their cores, and the log writers and the generator waited.
So the host's count of runnable threads is now a second signal. With it the p99 was 79, in a run that is still invalid.
The first 2 s and each retry run with the core sets, and the generator stays on the loop cores; which of these matters was not examined.

## The follower's shared thread

Timestamps inside the nodes showed that a follower stopped spinning after 1 ms of the leader's silence. It woke the threads
of consensus and I/O just before the election, and one candidate's status reached the gateways 4.2 ms after it was queued. The
shared thread now spins through 30 ms of silence, and returns a loop only once that loop's own thread runs.

That left the new leader on one thread while it applied the inherited entries, at 5 to 7 µs an order with their socket writes.
So the successor now keeps three threads, which costs two more cores. The setting alternated over 23 pauses of one run:

| the successor | median pause | median first commit | worst wait of the next 100 ms |
| --- | --- | --- | --- |
| Shares one thread | 15.3 | 3.4 | 23 |
| **Has three threads** | 12.4 | 1.7 | 10 |

A watchdog in that run printed the stack of every loop that stalled for 2.5 ms. Safepoints took under 0.6 ms, which had been the
first guess. The generator's threads stalled for up to 16 ms whenever Linux put one on a log writers' core, so `holdfast bench`
keeps them on the loop cores. The matchers' stalls were at random instructions, mostly on cores that had just been idle, and
are probably the host's.

## Result

Three alternating runs of `holdfast bench steady failover --share-cluster --fault-kinds pause --faults 8`. The new code also has a
minimum timeout of 3 ms instead of 5, and a generator with five threads instead of eight. The first pair had steal time.

| | a292225 | 4c6d3ad |
| --- | --- | --- |
| p99 | 21, 13, 8.8 | 17, 3.0, 4.6 |
| Median window without a fault | 18, 16, 14 | 5.4, 4.1, 4.9 |
| Median pause | 25, 21, 18 | 16, 13, 12 |

## A snapshot looked like contention

The flight recorder showed the leader's loops waiting 8 to 16 ms for a core, and four matchers had logged that the host was short of CPU. The count of
runnable threads includes those that queue on the three background cores, where the compressors run, and now also the 17 recorders. Over 42 s its
10th, 50th and 90th percentiles were 0.97, 1.28 and 1.88 per core, while 2.2, 3.1 and 4.3 cores were idle. So that signal now also needs under half an idle core.

| one run each at 150,000 requests/s | nodes that released the sets | p50 | steal time, % |
| --- | --- | --- | --- |
| Before, twice, with the order history off | 4 of 5 matchers | 4.0 and 3.3 | 1.2 and 1.4 |
| After, with it on | None | 2.5 | 0.5 |

With the sets kept, the background cores stay saturated, so two kinds of thread left them. Neither change was timed alone.

- **The JVM's safepoint thread.** In 27 s the gateways had 47 safepoints over 2 ms, with a median of 6. In a log of a loaded machine the operation took 0.04 ms, and
  the rest was reaching and leaving the safepoint. That thread now shares the log writers' cores.
- **A recovering matcher,** whose compiler and loader would otherwise queue there.

## What is left

A block trace showed the one disk busy for 85% of the time. About 38 requests a second took 1 to 5 ms, of every kind in
proportion to its share, so the host probably did not run the device's thread then. One discard in eight took over 1 ms.

## Three background cores are too few

Release 0.4.0 adds a core of compression, and its warm-up is longer. Three alternating runs of `steady failover --share-cluster --duration 12 --warm-up 6 --faults 3` at d4513026,
with under 0.4% of steal time except for 3% in 0.3.0's first, showed the result. The figures of 0.3.0 may leave out the return, as its driver does.

| | p50 / p99 | kill / pause / partition | return, s |
| --- | --- | --- | --- |
| 0.3.0 | 1.99 / 9.0, 1.82 / 4.4, 1.85 / 5.8 | 66 / 10 / 16, 29 / 9 / 17, 48 / 136 / 16 | 14 to 16 |
| d4513026 | 2.22 / 9.2, 2.13 / 6.3, 2.22 / 7.8 | 107 / 15 / 50, 45 / 17 / 25, 63 / 25 / 129 | 22 to 31 |
| The same, releasing the sets during snapshots again | Not measured | 67 / 21 / 26, 49 / 24 / 25, 34 / 19 / 23 | 16 to 21 |

Every run of the second row refused 3,000 to 19,000 status requests of the final audit, which was a fault of the load shedding.

Then each layout ran once with `failover --faults 5`: four pauses and partitions and a kill, in 21 to 56 s. None took a snapshot during the replay, except the first. The second series also
[compresses from memory](segment-compression.md#from-memory), and has a timeout of 4 ms instead of 8. Steal time was at most 0.3%, but 3 and 1.2% in the rows with †. Several runs had the audit's refusals.

| layout | series | p99 | whole kill | worst other fault | return, s | a snapshot, s |
| --- | --- | --- | --- | --- | --- | --- |
| The sets are released when threads queue † | 1 | 24 | 58 | 55 | 23 | 2 to 7 |
| The same | 1 | 23 | 49 | 40 | 11 | 2 to 4 |
| The same, with the warm-up after the recovery | 1 | 13 | 37 | 33 | 13 | 2 to 13 |
| The sets are released when threads queue † | 2 | 46 | 93 | 51 | 21 | 2 to 6 |
| The same | 2 | 14 | 47 | 35 | 10 | 2 to 3 |
| The sets are kept, with 3 background cores | 1 | 78 | 373 | 59 | 22 | 4 to 9 |
| The same | 2 | 22 | 52 | 65 | 38 | 5 to 11 |
| 7 background cores, and gateways block on 8 | 1 | 11 | 27 | 25 | 15 | 2 to 3 |
| 8 and 7, with the warm-up after the recovery | 1 | 16 | 44 | 43 | 8.5 | 1 to 3 |
| **5 and 10** | 2 | 21 | 25 | 81 | 16 | 2 to 6 |
| 5 and 10, and uncompressed segments are never deleted | 2 | 48 | 70 | 80 | 10 | 2 to 5 |
| 4 and 10, and 3 for the log writers | 2 | 19 | 31 | 30 | 15 | 3 to 6 |

- With the sets released, a recovering matcher's threads share cores with the leader's loops and the log writers.
- With them kept, the compressors wait 2.5 times as long as they run. Snapshots then never end, and their writers lag.
- With fewer than ten cores, gateways queue for 10 ms in every burst.
- The faults of 70 to 81 ms have other causes. One fell into the first warm-up, which the benchmark now waits for. Two fell into 4 s in which every log write took 20 to 60 ms, beside
  a snapshot. Such periods came with every layout.

The choice has the lowest worst wait, which is the product's measure. It costs 0.8 ms at the median against spinning gateways, and a return is slower than with released sets.
[The table of times](../measurements/where-the-time-goes-on-one-machine.md) has the result. A host with 36 cores needs none of it.

| not built | reason |
| --- | --- |
| Gateways spin, and block only while a matcher of their host recovers | It should give the better median too. But snapshots alone fill three cores, and the nodes would have to agree on the state. |
| `SCHED_IDLE` for background threads, on the gateways' cores | A process without privileges cannot undo it, and a busy host would starve a thread that a safepoint waits for. |
| The warm-up after the recovery | It shortens the return by making a cold matcher electable. Its log writes then stalled for 30 to 70 ms. |
