# A failover waited for a follower whose catch-up the leader throttled

Found by a model's stress test.

**How it showed.** With 0 to 20 ms of fsync jitter, two followers that had been paused for 6 s were still 3,000 entries behind 11 s later.
`can-stop` approved the leader's stop, and the next order was accepted 8 to 13.5 s after it.

| cause | fix |
| --- | --- |
| `ReplicationStream` applied the catch-up window to every committed entry, even if no commit was possible without that follower. | `FollowerLagMonitor` tells the leader when the members that are not catching up are no quorum. No stream is throttled then. |
| The window took late commits for a queue in the network. Fsync jitter makes most commits late, so it stayed at 8 KiB. | It uses the Probes' round trip to a majority, which includes no disk. |
| A follower was healthy within 10,000 entries, and these clusters write 900 a second. | It must have fsynced and applied the commit index of 250 to 500 ms ago, and at least the term's first entry. Under a leader of 0.3.0, `can-stop` compares the followers' own statuses. |
| The catch-up filled the new leader's links, and its raised margin ended after 100 ms. It transferred the leadership to a member with idle links, whose links then filled. | The margin stays raised for four times as long as commits have waited. The leader's Probes carry that time, so its followers use it too. |

## Each change's own gain

Simulated, one seed each: five matchers, 10,000 requests/s, two followers paused for 3 s, and the leader killed 20 ms after they resume.

| change | first commit with 0 to 20 ms of disk jitter, ms |
| --- | --- |
| None | 2,875 |
| The window's signal alone | 385 |
| No throttle alone | 95 |
| Both | 90 |

| network, without jitter | first commit, ms | transfers in the next second | with the raised margin |
| --- | --- | --- | --- |
| 50 Mbit/s to each lagging follower | 900 | 1 | 0 |
| 25 Mbit/s to each | 1,810 | 3 | 0 |
| 100 Mbit/s out of each matcher | 700 | 3 | 0 |

## What the new seeds found

`LagSchedule` fails the leader during a catch-up. Of its first 400 seeds, 18 had late responses.

| cause | fix |
| --- | --- |
| A follower that needed a snapshot kept the download's rate limit while the commits waited. | Each Append says whether they wait. The scenario's first commit fell from 745 to 45 ms, at a simulated limit of 1 MiB/s. |
| The paused leader was the download's source, which was given up only after 2 s. | An unreachable source is given up once its silence exceeds the download's time so far. A pause of the follower itself does not count. |
| A download of hundreds of small files took over a second, or jitter or the audit's burst overloaded the small buffers. | None. The schedule now bounds the time to the first commit, instead of forbidding late responses. |

In one trace the download began only after the follower's own snapshot had ended, 0.55 s into the failover. That is unchanged.

The first version took a follower for current once its entries were sent. A short catch-up fits in the socket's buffer, so the margin
stayed low and the leader transferred. It now lasts until their acknowledgement. That alone did not help: on a link of 40 Mbit/s one Append takes 26 ms,
so the follower kept suspecting the leader, and each suspicion restarted the measured wait. A reachable follower now counts, whether or not it follows.

## Not fixed

- In the last row, that second still has seven terms, and had six. No leader transfers, but the backlog's reports share one FIFO queue
  with the heartbeats, and the followers find it silent.
- A leader whose engine is saturated by plain overload still transfers until the margin has doubled enough. Its cost cannot be told from that
  of a leader with a slow CPU, which must be replaced.
- The failover still takes as long as the unthrottled catch-up does. Raft commits nothing on a log with a gap.

**Not built.** Lifting the throttle only for the most advanced follower saves bandwidth, but that one may have the slowest link.

**Tests.** `LaggingFollowerScenarioTest` has one case for each cause. `CanStopCommandTest` covers the leader of 0.3.0.
