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
