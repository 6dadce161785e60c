# Failure detector

## Problem

The wait across a leader failure should be 25 ms, so detection gets about 10 ms. Heartbeat gaps of 12 to 18 ms occur on
a loaded machine, and there must be no election without a fault. Raft's random timeouts would add half a timeout on
average, and split votes a whole one.

## Choices

- **Statuses are the pre-vote.** A follower that times out broadcasts an offer to vote, with its log's end. Every member
  ranks the offers in the same way, so one campaigns, without a pre-vote round trip or a random delay.
- **Two members can each be the best of a different majority** if the offers arrive apart. So a follower joins another's
  suspicion at three quarters of its own timeout, and the best one waits up to one heartbeat for a missing offer. In 40
  simulated failures of 3, 5 and 7 members, each took one term and under 14 ms.
- **Terms that are unique to a candidate** would rule out split votes, but a late candidate would then depose the winner.
  Rejected without a trial.
- **A stalled follower does not accuse.** It wakes at least every 3 ms and subtracts any lateness from the silence.
- **Two decays.** With one slow decay, the stalls of a warming JVM would slow the first failover; with one fast decay, a
  rare stall would cause an election each time. Observed gaps are forgotten in seconds, false elections in minutes. The
  constants are reasoned, not fitted: the curve of timeout against false elections is not measured.
- **Progress is relative.** Stopping heartbeats on a slow fsync would start an election whenever a shared disk stalls,
  with no gain. A majority of followers commits without the leader's disk, so the leader hands over only after it has
  lagged them for 200 ms. A blocked event loop sends no heartbeats anyway.

## Measured

Five processes on one 32-core machine with other jobs running (load average about 20), 7,500 entries/s, SIGKILL of the
leader, JVMs that had never led. From the old leader's last entry to the new leader's first commit of a proposal: 20, 39,
23, 50, 36 and 37 ms. The two best had detection 10.6, agreement 0.6 to 1.5, vote 1.6 and first commit 5.3 to 5.7 ms. In
the others the timeout had grown to between 13 and 26 ms. That run also had one election without a fault, after a
stall of the leader. At load average 40, the worst of two failures took 80 ms. A quiet machine remains to be measured.

The class-loading log showed the wall clock's class being loaded in the middle of a JVM's first election. The
constructor now reads the clock once.

An idle follower used 7% of a core and the leader 10%, with statuses every 30 ms, 22 s after the start. With statuses
every 20 ms and 7 s after the start, all used 11 to 12%.

## The back-off's base

The back-off was 1.5 times the timeout in force at a false election. On separate machines, one false election in a
cluster's first second, when start-up gaps had raised the timeout above 100 ms, made all 22 failovers of the next four
minutes take 130 to 199 ms instead of about 40. The back-off now starts from the minimum, and the gaps keep their own
half-life of 5 s.

## Leaders that are not silent

The cluster simulation, with a minority that stays faulty, found leaders that sent heartbeats and served nobody.

| finding | rule |
| --- | --- |
| A disk that is slow by tens of milliseconds never lags by 200 ms, because the batches grow. The report store on it fell seconds behind. | The lags of consecutive writes are summed, if each is 10 ms or more. |
| A partly cut-off leader needed a follower that could not catch up, and won each election again. | It steps down if a member that does not follow it is running, and ranks last in the next election. |
| At a 50 ms timeout, 20 timeouts to a handover, or 16 to a step-down, outlasted the gateway's 1.1 s. | Those delays stop growing at 400 ms. |

## A quantile instead of the largest gap

The rules of the two sections above are gone: handover-rule.md replaces the last, and this one the back-off.

Twice the largest gap let one stall of 30 ms lengthen every failover of the next seconds, and each follower had its own value,
so the election waited for the slowest of a majority. The timeout is now 1.5 times the third-longest of the longest gaps of 64
periods of 100 ms, at the value that a majority reports. Ranking periods makes it independent of the message rate.

| separate machines, 150,000/s, medians of one run, ms | detection | agreement |
| --- | --- | --- |
| e4be452 | 16.5 | 5.3 |
| The shared quantile, with the same minimum of 10 ms | 10.5 | 0.8 |

A minimum below 10 ms needs more heartbeats than an idle leader can afford. So each Append says whether the leader is busy, and
only then promises the shorter interval.

| minimum, ms | detection | median worst wait of ten pauses | without a fault |
| --- | --- | --- | --- |
| 10 | 10.0 | 25.9 | 18.0 |
| 5 | 7.4 | 20.9 | 18.8 |
| 2 | 8.3 | 24.5 | 20.4 |

That is one run each on one machine, before the matcher had three threads; the run at 3 ms was invalid. The jitter decides
below 5 ms, so that is the default.

## A minimum of 8 ms

The choice assumed that a crash is [detected without the timeout](crash-detection.md), which did not hold under load. These are single runs at 150,000
requests/s on one machine, of different commits, so they are an indication only.

| minimum, ms | steal time, % | elections for silence without a fault | in, s | detection of a pause, ms |
| --- | --- | --- | --- | --- |
| 3 | 3.2 | 3 | 30 | |
| 3 | 2.3 | 14 | 124 | 7.5 |
| 8 | 1.2 | 1 | 30 | |
| 8 | 1.4 | 0 | 30 | |
| 8 | 0.5 | 4 | 42 | |
| 8 | 1.6 | 0 | 27 | |
| 8 | 0.2 | 2 | 73 | 7.7 |

That is 6.6 a minute against 2.1. The jitter had already kept the timeout near 8 ms on the noisier host; on a quiet one, detection took 5.5.

In three alternating runs against 0.3.0, the further elections fell from 14 in 59 s to 7 in 106 s, and the median of 12 pauses and partitions rose from 16 to 19 ms.
Other changes are in that comparison too.

### An earlier curve

`steady failover --share-cluster --fault-kinds pause --faults 4 --duration 20 --failure-timeout MS` ran once for each setting,
at 6e0df75, whose threads had no cores of their own. The row of 5 is from three runs on a quieter host.

| `min_failure_timeout_ms` | steal time, % | steady p99 | p99.9 | maximum | leader changes in 20 s | detection | median pause |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 2.0 | 51 | 104 | 183 | 8 | 7.1 | 27 |
| 5 | Under 0.2 | 6.3 | 13 | 30 | 1 | 8.6 | 22 |
| 10 | 0.9 | 8.6 | 18 | 34 | 0 | 10 | 48 |
| 50 | 2.6 | 12 | 19 | 34 | 1 | 50 | 75 |

## Back to 5 ms

At 8 ms the timeout was a third to a half of a pause's wait, and the jitter never raised it. These are runs at the venue's size on one machine, with at most 0.3% of steal time, and with gateways that block on cores of their own.
Elections before snapshots are counted too.

| minimum, ms | runs | first 150 ms of a pause or partition, median | elections without a fault, a minute |
| --- | --- | --- | --- |
| 8, with only 7 or 8 cores for the gateways | 2 | 23 | 0 |
| 5 | 2 | 15 | 6 |
| 4 | 3 | 18 | 12 |

No value meets both 15 ms and one election in ten minutes. An election without a fault costs about what a pause does, and the leader's snapshots cause up to three a minute at any value. So the shorter wait decided.
