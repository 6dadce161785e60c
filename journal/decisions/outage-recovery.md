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
