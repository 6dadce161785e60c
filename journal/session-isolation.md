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
