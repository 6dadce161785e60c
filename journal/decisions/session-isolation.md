# One session's work and the others' latency

## Problem

In `bench paths`, 3,600 Logons delayed other sessions by 277 ms, and one session's million orders by 153 ms.

The machine was overloaded during this work, so waits could not be compared. Temporary probes recorded CPU time, stacks of
long iterations, and call counts instead.

## Causes

| operation | evidence | change |
| --- | --- | --- |
| Logon storm | The returning sessions' fills are on disk, and the leader has four readers. Every iteration retried each waiting subscription, uncharged: 95,000 attempts for 100 reads in 250 ms, and 45% of the leader's time. | They wait in a queue of their own, and only its head is tried. A later storm at 80,000 requests/s made 3,400 turns for 1,100 reads, in 14 ms altogether. Others waited up to 43 ms, on a busy machine. |
| Logon storm, takeover | `accept` blocked for 23 and 32 ms with 1 ms of CPU, as Linux does when it doubles a threaded process's descriptor table. | The launcher grows a gateway's table to 8,192 before the JVM starts. |
| One session's orders | Iterations of 109 and 24 ms of CPU in `OrderCache.rebuildShard`, when shards passed 256 KiB. ZGC then commits a 32 MiB page on the allocating thread, from shared memory without huge pages. Alone that takes 20 ms, and none within the initial heap. | A gateway starts with 256 MiB, and collects from 192 MiB. In two later runs the longest iteration of that gateway took 13 ms of CPU. Start-up takes about 130 ms longer. |

A slow reader's output queue also passes 256 KiB, so the heap may explain its 58 ms too. That was not shown. In a full resend
neither its gateway nor a matcher had a long iteration, and nothing was changed for it.

## What failed

- **Blaming the open orders.** Followers serve them, in about 0.1 ms per fetch, and had no apply backlog from it.
- **A shared limit of 8 MiB/s on bulk traffic during an apply backlog.** The retries send no bytes, so it did not touch
  them. It would also have kept a lagging busy session from ever catching up. Removed.

## Fair admission

### Problem

A gateway shared its window among sessions by request count, so one fast session kept that window full. In the simulation
that raised the others' p99 from 2.5 to 23 ms, and to 444 ms with FOK orders. Nothing bounded the refusals that a session
made the matchers store, or the open orders that it put into its gateway's heap.

### Where a fast session waits

| option | result |
| --- | --- |
| A window of work for each session | Not built. Half of the peak flow needs 160 requests in flight at a round trip of 2 ms and 1,000 at 13 ms, and a request that waits for the window runs into its 1.1 s deadline. |
| Priorities in the leader | Impossible: a gateway's requests are applied in the order of their numbers. |
| A rate at the socket | Chosen. An unread request has no deadline, and one that was read is never held back, so a failover's backlog drains as before. Without a leader there is no rate. |

A request's cost is charged when its reports arrive. A maker pays nothing for its fills. Bulk cancels are free, because a
session with a million orders would otherwise not be read for seconds.

### The rate

`bench order-flood` at the venue's size. These are single runs on hosts with different steal time.

| rule | flooder's orders/s | others' p99, usual / flooded | why it failed |
| --- | --- | --- | --- |
| None (10 s) | 166,000 | 11 / 19 | See above. |
| 120,000/s until the leader is 90% busy, and more below 60% (30 s) | 76,000 | 15 / 82 | The peak alone keeps the leader 65 to 70% busy. At 90% its next snapshot forced a handover. |
| The same, within a total of 220,000/s (36 s) | 59,000 | 11 / 422 | After a handover commits were slow. Large entries are cheap to apply, so the leader looked idle and granted up to 420,000/s. |
| What the others leave of 220,000/s, and less above 90% (60 s) | 46,000 | 6.4 / 9.4 | Chosen. |

The chosen rule also had a bad run: on a host with 8% of steal time, the leader's snapshot forced a handover, and the p99
went from 14 to 90 ms. The 220,000 is the venue's rating and not the machine's, so it must rise when the matcher gets faster.
A session may always have a fifth of the flow, which lets many sessions together exceed it.

### Floods of refusals

One allowance covers every message that changes no order, and outlives the connection. In a minute under a limit of 100/s, a
flooder that reconnected 58 times stored 15,708 refusals, and the others' p99 went from 9.2 to 8.7 ms.

Refusing a restricted session's orders with a BusinessMessageReject that is not stored failed in the simulation: a later
cancel committed, the connection was lost before the reject was written, and the order never got an answer. Now an answer is
stored, or the request keeps its MsgSeqNum and the session is logged out. Only the resend of such a request gets an unstored
Reject, because a stock engine could otherwise never reach the cancels behind it.

### The gateway's heap

The order table has 40% of the heap, and the connections' buffers 25%. A session may hold twice as many open orders as the
table still has room for, which stops the heaviest first without ranking them. Above ZGC's soft heap limit of 192 MiB, a
gateway ran 406 collections in 30 s. With a limit that follows the live data it ran 72 in 36 s.

### Half of the flow on one session

The long waits are that session's own. In the two of six runs that showed them, its worst waits were 142 and 388 ms, and
the other brokers' 71 and 57. Afterwards its gateway's window was full for about 100 ms, which is the time to transmit such a
backlog. So the requests had waited before transmission, probably in the socket. What holds them there is still unknown.

| guess | evidence against it |
| --- | --- |
| Its reports were paused, and caught up at 32 per iteration | No pause in the run with 388 ms. That limit was removed all the same. |
| A snapshot | None started in the 10 s before either wait. |
| The generator | Its lag stayed within the limit. |
| A pause of the gateway or the brokers | Pauses of 10 to 60 ms cost it no more than the other sessions. |
| A TCP retransmission timeout of 200 ms | Its socket does drop a few segments. But none of the three runs that sampled the socket had a long wait, nor had a model in C. |
