# Recovery from an outage

## Problem

After all matchers were paused for 4 s at 150,000 requests/s, refusals went on for 13 to over 30 s under a healthy leader.
On separate machines they lasted until the load stopped.

A gateway transmits no order until its whole record stream is out. Meanwhile each new request becomes late, and adds its
refusal or its notice and held cancel to that stream. So a backlog of B seconds takes `B * R / (C - R)` to drain, where R is
the request rate and C the rate at which the records of late requests commit. The targets need C above 2.6 R for 4 s, and
above 4 R for a minute. Any stage that holds C near R makes the outage permanent.

## What limited C

| cause | why it feeds itself | change |
| --- | --- | --- |
| The journal was read one chunk at a time, and only between two writes. | A chunk is what one write wrote. Once a write takes as long as the 10 ms between writes, reads and writes alternate, and C equals R. | A second worker reads 512 KiB ahead, beside the writes. |
| Every gateway had the same window of 238 KiB per commit. | The busiest gateway has twice the backlog and twice the R of the others. | The record window is 1/32 of the backlog, from 64 to 512 KiB. |
| Every holder forwarded its copies. | See [held-cancels.md](held-cancels.md). | |
| The engine applied a held cancel without a prefetch, in cold code. | It took 4.5 µs, and a sequence record 0.7 µs: 2.1 µs for the mean late request. | See [matching-engine.md](matching-engine.md). |

The first two were measured one by one in the simulation: two gateways, 40,000 requests/s, a 4 s outage, a round trip of 5 ms
and links of 60 MB/s. The figures are the seconds from the first answer to the last refusal, from one seed.

| change | disks of 4 ms | disks of 2 ms, and a saturated leader |
| --- | --- | --- |
| None | 3.10 | 2.49 |
| The window alone | 3.10 | 2.45 |
| Read-ahead alone | 0.41 | 3.52 |
| Both | 0.05 | 2.69 |
| Both, and transmitting the oldest request first | 0.05 | 2.40 |

A saturated leader is bound by its own CPU, and no change at the gateway helps. Why read-ahead alone was slower there was
not examined.

## At the venue's size

All figures are the seconds from the end of the outage to the last refusal or notice, at 150,000 requests/s.

On one 32-core machine, three alternating runs took 7.2, 5.5 and 3.8 s before the read-ahead, and 5.4, 4.2 and 4.1 s with it.
The engine was the limit there, and the leader handed over about once a second because of its own backlog. One run with
all the changes below still took 3.8 s, on a host with about 5% of steal time. Its cause was not examined.

On separate virtual machines, with a round trip of about 5 ms:

| build | outage | recovery | responses after more than 2 s |
| --- | --- | --- | --- |
| The four changes above, with 56 to 668 sessions per gateway | 4 s | 11.1 | Over 60,000 |
| The same with 333 sessions on each, and a profiler on the gateways | 4 s | 2.3 | 96 |
| Compressed entries, no limit on held messages, and the matcher's three threads; a cluster's first outage | 4 s | 2.7 | 0 |
| Its second outage | 4 s | 1.6 | 0 |
| Its third outage | 4 s | 1.9 | 0 |
| The same build | 60 s | 16.8 | 0 |

- **The first row** was a fault of the experiment: the brokers started before the cluster had a majority, and many moved to
  their backups. It still shows a limit. A gateway on four virtual cores that carries twice its share, about 30,000
  requests/s, is saturated, and misses the response deadline in an outage.
- **In the second row** each follower received 60 to 67 MB/s, which is all that a link carries. The backlog was 85 MB and
  grew by 27 MB/s, so a minute's outage would have needed about 50 s. The leader now compresses entries with Zstandard while
  more than 1 MiB is unapplied. It does so once per entry; compressing on each link would cost four times as much. The gain
  of compression was not measured apart from the threads.
- **The 96 late responses** were of a busy session, which probably reached the limit of 1,024 held messages while its gateway
  waited 300 ms for the paused holders. Its input was then suspended, and the deadline restarted. The limit is gone, because
  the 1 MiB of output bounds the same memory.
- **A first outage** misses the 2 s. It had two elections after 0.7 s, and its gateways had not finished their warm-up.

## Not kept

- **Oldest request first**, in place of round-robin among the sessions, gained a tenth with a saturated leader. It would let
  a session that floods during an election delay its neighbours afterwards.
- **Orders ahead of the refusals' records** was not built. An order raises its session's next inbound number, so a crash
  could leave an earlier request with no answer and no resend.

## No Logout for a valid message

The allowance for messages that change no order was charged after the work, and a session that passed it was logged out.
Three honest brokers did so: one that retried its cancels through an outage, whose refusals all arrived at once; a slow
reader whose successful cancels counted as refused; and one that asked for finished orders, whose status carries the reason
for which they ended.

Now the gateway stops reading a session whose allowance could not pay a refusal of each of its unanswered requests. Charges
beyond the allowance do not accumulate, which removes the Logon that waited 156 s. A slow reader's unseen answers are free
up to the number of its open orders. Garbled and invalid input has an allowance of its own, and still ends in a Logout.

Slow reading had one surprise: a message can wait in the socket for more than the 120 s that SendingTime tolerates, which was
again a Logout. The check now adds the length of the current period of back pressure.

## Two invalid runs on one machine

`holdfast bench outage` ran twice at 6e0df75 at the venue's size. Neither run had a violation or a logout. Both are invalid,
because the generator's lag had a p99 of 44 and 24 ms, at 7.3 and 3.5% of steal time. Their rejects ended 6.9 and 4.3 s after
the pause of 4 s, with 6 and 4 elections, so the target of 2 s is probably missed on one machine.

## On one machine

A profile showed the machine itself saturated in the recovery: the generator wanted 8 cores, the gateways took 8.5, the matchers'
compilers up to 5, and journals and copies 3. Each row is one run at the venue's size, with the changes of the rows above it.

| change | generator's lag p99, ms | rejects end, s | elections |
| --- | --- | --- | --- |
| None | 23, invalid | 4.7 | 4 |
| The first three below, and a generator that sleeps | 19, invalid | 3.3 | 2 |
| Five spinning generator threads instead | 13, invalid | 3.3 | 5 |
| [No late subclass](warm-up.md#a-late-subclass), and the generator's record on huge pages | Valid | 3.9 | 1 |
| 9daf99f, with [core sets](thread-placement.md) in effect and cheaper snapshots | Valid | 2.9 | 1 |

| cause | change | its own gain |
| --- | --- | --- |
| A session with held output had a turn in every iteration. | It waits in a queue ordered by stream position. | In the outage the gateways' loops took 5.8 cores instead of 8. Serving the same flow takes 6.5. |
| Each journal made two fsyncs every 10 ms, and each write parsed the mount table. | Every 40 ms, which the copies' 50 ms hide; the file store is looked up once. | The journals took under 0.4 cores instead of 1.1. |
| A matcher's warm-up had no real outage. | See [warm-up.md](warm-up.md). | Its compilers took 5.5 core-seconds in the recovery instead of 11. |

The limit that remains is the engine. In the second run it spent 45 to 70% of the time on late requests, about 2.3 µs for each, and
was off its core for another 10 to 40%. In the benchmark a snapshot is also in progress throughout. That makes C about 2 R, where 2 s need 2.6 R.

## Runs of responses, and what limits C now

[Runs](response-runs.md) removed most of the records, but not the held requests, which are 37.5% of the benchmark's flow. One profile covers 3 s of the recovery from
an outage of 16 s at the venue's size, on one machine. Every matcher's engine thread ran for 75 to 89% of the time and waited for a core for the rest. One of the two sampled
gateways was saturated too. The engine applied about 150,000 held requests a second, where the same machine's matchers take 320,000 ordinary requests.

| part of the leader's engine thread | samples of 321 | change |
| --- | --- | --- |
| Held cancels and refused replaces | 137 | The position of the named ClOrdID is prefetched, and a refused replace looks up no symbol and no book. Not measured apart. |
| Decoding and prefetching | 56 | |
| The wait for held cancels, which scanned all sessions for each gateway every 10 ms | 49 | It scans only once a timeout has passed. |
| Sequence records | 33 | |
| Copying pages for a running snapshot, within the other rows | 34 | None |

A held request takes a ClOrdID and, for a cancel, an order and a report, so it cannot cost much less than an ordinary one. The 3.4 million of a minute's outage
then need over 10 s on this machine, and the 225,000 of 4 s need 0.7 s. The targets of 6 and 0.5 s need faster matchers, or a refused replace that the engine need not apply.

Single runs of `holdfast bench outage` on that machine follow. Those of 4 s are invalid, because the generator's lag had a p99 of 13 to 27 ms, so they only
indicate each gain. No run has the removal of the scan or the deferral, and none alternated with 11ad1b87.

| build | outage, s | orders admitted after, s | rejects end, s | elections |
| --- | --- | --- | --- | --- |
| Runs alone | 4 | | 5.9 | 4 |
| And the shorter wait, runs during the recovery, smaller blocks and the prefetch | 4 | 2.2 | 3.3 | 3 |
| The same after 20 s of warm-up instead of 10 | 4 | 1.6 | 2.4 | 2 |
| The same | 60 | 19.9 | Over 15.9, when the load ended | 2 |

The 0.2 s that a busy gateway waits for a run may cost in a long outage: the generator then cancels and replaces orders that are about to be refused, and those requests are held. That was not measured.

### A shorter wait at a busy gateway

The wait for a leader fell by an eighth of the outage's length, so a request was 0.7 s old at the end of 4 s, and became late 0.4 s into the recovery. At a busy
gateway it now falls by a third, to the 0.2 s of a run. That refuses hardly any request that would have executed, and moves work out of the recovery.

A deadline of 1.5 s during the recovery was not built. It would leave 0.5 s for the copies and the journal on gateways that are saturated, and the recovery would still outlast it.

### Futile cancels

One session that repeats its cancels through an outage can queue millions, and the whole venue waited for them.

| option | verdict |
| --- | --- |
| The leader waits only until the last cancel that may end a live order | It frees the other gateways, but not the sessions behind the same stream, nor anybody if such a cancel of another session follows. |
| The gateway rejects a futile cancel itself | The interface gives every cancel a notice and an outcome from the matchers. |
| A live cancel overtakes its session's futile ones | Their outcomes would be out of order, and each gap takes one of the session's 256 unsettled ranges. |
| A second cursor passes the futile end of a session's records | Chosen. Each session's entries keep their order, the journal's format stays, and without such a session nothing changes. |

It does not help where futile and live cancels alternate, and it does not shorten the benchmark's recovery, whose last refusal is that of the busiest session.
A repeat is futile only if the first cancel had a free ClOrdID and the same OrigClOrdID, OrderID, symbol and side, because a rejected cancel cancels nothing.

The ordinary seeds almost never defer a session, because their backlogs fit in the window. `DeferredRecordsPropertyTest` does in every seed; 50 of them passed.

### The wait for a silent gateway

Each leader change restarted it, so changes more often than every 300 ms kept all orders out for as long as they lasted. They now extend it only for 3 s
after anything was last known to be committing.

### The simulated recovery with slow disks

With disks of 50 ms, the recovery from 4 s had grown from 2.4 to over 5 s since 11ad1b87. The cause was not bisected. With runs it took 0.35 s.
