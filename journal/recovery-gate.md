# Recovery gate

## Problem

Raft assumes that a disk keeps its promises. An old or empty one has forgotten three kinds: acknowledged entries, votes,
and the term below which it refuses leaders. A node cannot tell that its disk is old.

## Choices

- **The term comes first.** A node that forgot term T could help the leader of T-1 to commit. Any majority that elected
  T overlaps a majority of its peers, so it acknowledges nothing before it has heard that many. Gated peers don't count
  toward it, since they may have forgotten too. It never votes in a term up to the one that it learned.
- **The target is the leader's last index, not its commit index.** An entry that the node acknowledged before its restart
  may commit after it.
- **A new link resets all that the member has said:** its match index, its vote and its status.
- **An empty disk counts as absent** in "all but one". Otherwise an entry on an old, an empty and an absent disk would be
  lost without an operator's decision. Its log is not required of a candidate either: it cannot campaign, so a cluster
  in which it has the longest log would wait forever.
- **A gateway that has seen no commit is no witness.** After a power loss of everything, all gateways would otherwise
  attest to an empty log. At first a recovering matcher's status also counted as a commit seen, which defeated this rule:
  in seed 14378, restarted gateways vouched for three of five matchers, one with an old disk, and 210 entries were lost.
- **"All but one" waits 500 ms.** With three members it means any two, so an old disk and a lagging member could
  otherwise outrun a third that is only slow to connect. Gateways' reports also veto a shorter log.
- **An election without all members skips 16 terms.** An absent member may have won the next term with a forgotten vote,
  and two leaders in one term would give different entries the same index and term.
- **A node whose committed entry conflicts with the leader's stops.** Discarding its data would heal the cluster by itself,
  but could destroy the only copy of confirmed orders.

## What failed

- A gated follower that could not acknowledge still counted toward the leader's majority, so a leader that could commit
  nothing stayed leader. A scenario test found it.
- With the target fixed at the first contact, a replica left the gate about 120,000 entries behind, after a 16 s snapshot
  download. That was safe, but `FOLLOWER` no longer meant caught up. The target now follows the leader.

## Promises that outlive their sender

Three scenarios lost a committed entry with one old disk and a partition. Each now has a test.

| scenario | fix |
| --- | --- |
| Three members: the old disk and a lagging member outwait the cut-off leader. | "All but one" needs both of them to have restarted. Otherwise the gate waits for the gateways or the third member. |
| A candidate holds a forgotten vote. The voter helps the old leader to commit, and then a delayed request reaches a third member. | The request echoes that member's link epoch, which rose when it met the restarted voter. |
| A leader holds a forgotten acknowledgement. Its sender helps to elect another, and then the entry reaches a third member. | That member's acknowledgement carries its link epoch, and a new one voids the leader's other acknowledgements. |

Expiring votes by time was rejected: a slow disk needs a long limit, which every restart would then have to wait for.
Incarnation numbers per member were rejected because random ones have no order, and an old disk cannot count them. The
link epoch costs one more round trip, or one more election, when a link opens at that moment.

What remains needs a majority in which the restarted member has heard nobody else. No protocol among the matchers can
tell that from a crashed leader, and a bare majority is required to serve. docs/replication.md states the cases.

## Does the simulation find bugs?

Failing seeds of 300, with one bug planted: no fdatasync 242; commit on a minority 13; free votes behind the gate 13; a
reader that ignores terms 5; an acknowledgement before the sync 0. The last one now has a scenario test of its own.
