# Restarting a whole cluster

## Problem

A cluster must serve within 15 s of a restart with a full day's data. Measured with 3 matchers and 3 gateways on one busy
32-vCPU machine, after 8 million requests (9.3 million reports, 2 million resting orders), SIGKILL and `holdfast local up`.

| stage | time |
| --- | --- |
| Launcher and JVM start | 2 s |
| Scanning 1.2 GB of log, and the election | 1 to 2 s |
| Loading a 570 MB image | about 2.3 s |
| Replay | 2.5 to 3.5 us per request: 3 to 24 s |

So reading the log twice is not what matters; the length of the replay is.

## Changes

| finding | change | effect |
| --- | --- | --- |
| The election ignores snapshots. In one run the winner served after 14 s and a follower was ready after 8 s; in another, 28 s and 9 s. | A leader that is still replaying hands over to a follower that has finished. | The cluster serves about 1 s after its first member is ready. |
| With large batches a day is only 1.1 GB of log, so two of three members had no snapshot. | The first snapshot comes at half the threshold. | A full day always has one. |
| The threshold grew with the report segments, which a snapshot does not rewrite. | It follows the image alone. | 1 GiB instead of 1.5 to 1.8 GB after one day. |
| The replay waited for one 128 KiB read after another. | It reads 1 MiB at a time. | A whole-day replay took 21 s instead of 24 to 26 s, in one run each. |
| `local up` waited for the slowest follower. | It waits at most 10 s in all once orders can be accepted. | |

With all changes, at a load average of 67 from other work, `local up` returned after 11.6 s, with one handover.

A lower threshold would bound the replay further, but all members may share one disk with the log's fsync. An operator
who needs a faster restart can lower `snapshot_threshold_mib`.
