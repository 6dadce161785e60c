# One handover rule

## Problem

A leader that was slow but not silent kept leading. Separate rules covered a lagging disk, a slow disk, a stalled engine, a
lagging engine, a snapshot, missing gateways and a blocked majority. Each waited 200 ms to 1 s, and none covered the network.

All runs below are at 150,000/s on separate virtual machines, one run each. Their worst wait in 0.7 s without a fault is
about 44 ms.

## What was built

Each member measures its cost and sends it in a `Probe`, whose reply times the round trip. Gateways time their own round
trips, because only they see both directions, and report them in their status.

| departure from the design | why |
| --- | --- |
| The cost must exceed *twice* the other's by the margin. | Two members sample a shared stall at different times. With a plain difference, a gateway that is silent to all makes the leader's fresh 110 ms lose to a follower's older 100 ms. |
| The margin is 10 ms, not the failure timeout. | A leader that degrades slowly raises the adaptive timeout, and would raise its own margin with it. |
| Reach counts apart from time. | The age of an unreachable gateway grows for ever on every member, and would hide all other terms. |
| A stalled leader still steps down. | After a restart all followers are gated, so none can take a handover. Those that wait for the leader's hung reads lag, do not find themselves cheaper, and offer no vote (Raft seed 22). |

## What went wrong first

**Only followers replaced a leader with a slow network.** A member took its round trip to a peer as a lower bound of that
peer's cost, so a distant leader found everybody as slow as itself. The bound now leaves out the member's own majority term.

**A hung follower made leadership circulate.** Its full cache stops it reading the leader's link, so whoever led reached one
member fewer. A stalled member no longer counts, and the delay for missing members has its own back-off, since a follower
capped at 300 kbit/s does the same.

**Most handovers were useless.** With "the larger of the median and the age of the oldest operation", any backlog of 20 ms
triggered one, just as it was about to end. Those also kept the margin at 15 to 50 ms, which delayed the real ones. Now the
age counts only while nothing moves, and the median spans 200 ms.

| worst wait in ms, median / max of 4 faults | age of the oldest | time without progress |
| --- | --- | --- |
| The leader receives nothing | 94 / 124 | 78 / 97 |
| It is cut off from all gateways | 100 / 113 | 93 / 109 |
| It is cut off from three of twelve | 104 / 129 | 91 / 114 |
| It shares one core with two busy loops | 77 / 103 | 110 / 130 |

The last row is the price: that leader makes progress, so it is replaced 100 ms later.

**A gateway's backlog looked like the leader's.** A gateway that stalls reads the echo late on the leader's link, where
reports are queued, and promptly on the others. One stall caused three handovers. A gateway now discards its measurement
when one iteration brings more than 48 KiB.

**The backlog of an outage** caused five handovers in 2.5 s, since an idle follower always looks cheaper. The margin now stays
at its maximum for as long as the outage lasted.

**A returning follower slowed the leader.** Its catch-up at full speed filled the leader's network, the majority term rose
from 3 to between 42 and 66 ms, and brokers waited up to 179 ms: more than for the failover itself. With 128 KiB per round trip
on top of the live entries, the run's p99.9 went from 93 to 60 ms.

## The transfer before a snapshot stays

Images are now bounded, so the leader might have written its own, which would remove a rule and three leader changes a minute. Both ran at 150,000 requests/s
on one machine, once each. The variant ignores the rule in `SnapshotTurns.awaitTransfer`, and scans 128 pages a step instead of 512.

| the leader's snapshot | order history | worst wait around it, ms | refusals |
| --- | --- | --- | --- |
| After a transfer, on a host that had released the core sets | Off | 74 | 0 |
| In place, likewise; the process's first | Off | 191 | 0 |
| In place, with the core sets | On | 567 | 193,085 in that run, some at its end without a snapshot |
| A follower's snapshot in that run, for comparison | On | 12 to 55 | |

The flight recorder showed the time between commit and apply, and no single long step. Copy-on-write adds to an engine that the bursts of 300,000
requests/s already saturate. So ten quiet minutes keep about one transfer per snapshot cycle. Only a leader that adopts a follower's image would
remove them, and that was not built.

For the same reason a member that writes a snapshot now ranks as unfit in an election. Before, the successor won for up to 50 ms after it had started one.
Among due followers the oldest snapshot is now first. While releases are mixed, the two orders can make two followers wait for each other, for at most the usual 60 s.

## Saturated links

If every matcher's egress is saturated, the leadership still moves several times a second. By the code, which was not traced in a run: the gateways' admission
window sees only the time from commit to apply, so requests queue in the leader's network until the delay passes even the largest margin. The first transfer is
right, since one capped leader looks the same. The later ones would end if admission also bounded the time from append to commit.

## Tests that changed

Four cases of `ElectionTest` asserted the old policy: a lower bound of 200 ms or 1 s before a handover, no handover by a
leader that is cut off from a follower, and no second false election. failover-review.md has their review.
