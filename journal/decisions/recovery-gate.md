# Recovery gate

## Problem

Raft assumes that a disk keeps its promises. An old or empty one has forgotten three kinds: acknowledged entries, votes,
and the term below which it refuses leaders. A node cannot tell that its disk is old.

## Choices of the first design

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
tell that from a crashed leader, and a bare majority is required to serve. The second design, below, handles it.

## Does the simulation find bugs?

Failing seeds of 300, with one bug planted: no fdatasync 242; commit on a minority 13; free votes behind the gate 13; a
reader that ignores terms 5; an acknowledgement before the sync 0. The last one now has a scenario test of its own.

## Second design: one rule

The first gate had six ways to open, a rule for who votes in each, and a term skip inside the election. Three faults were
known, and each now has a test that fails on it:

| fault | test |
| --- | --- |
| Two restarted members of three went on alone, so one old disk lost an entry. | `RecoveryGateTest.waitsForThirdMemberWhenTwoHaveRestartedWithoutGateways` |
| The gateways' reports missed what a previous gateway process had seen, and what the absent leader delivered afterwards. | `OldDiskScenarioTest` |
| A member did not vote if a majority of its peers had recovered. One of them with a hung disk could not vote either. | `HungDiskTest` |

### The argument

A committed entry was acknowledged by a majority, and a won term was voted for by one. Take the members that the restarted
replica hears on new links and that know of no loss, and remove any k that have restarted. If a majority remains, it shares
a member with each of those majorities, and that member's disk is current as long as at most k are old. So the longest log
heard covers every committed entry, and the highest term heard covers every won term. The link epochs above exclude
majorities that complete later. From then on the replica behaves as an ordinary voter whose log reaches that position.

- "Recovered majority" and "all but one" are both instances of this. With three members "all but one" is not, which was
  the first fault.
- With every member present and intact, k is 0: waiting could produce no further copy.
- k is 2 with seven members, so that seven still survive two old disks.
- The evidence is a fact about the past, so it stays valid when a member leaves. That replaced the flag for a first election.
- The evidence does not depend on the replica's own disk. So a replacement may vote and lead once it has it, its log
  can be required of a candidate, and nobody needs to abstain. That removed the third fault.
- A member whose disk has stalled cannot campaign. Requiring its log would block the election, so it counts if another log
  covers its fsynced end, and as absent otherwise. A log that waits for a repair looks the same and needed no rule.

### The bare majority

Two of three, with one restarted, look the same whether that disk is current or old. The matchers alone must therefore
either wait or risk a loss, yet service has to resume while the gateways run. What must survive is what a client was told,
and the gateways know that, under three conditions:

1. A gateway hears of a commit before its effects. The status that named the entry used to follow the reports, so a cut
   between them left a broker with a fill that no gateway knew of. `CommitPosition` now precedes them: 24 bytes for each
   commit and link. It replaces the longer status after passive fills.
2. A gateway counts only once its own registration is committed, which follows all that its predecessor saw. Before, any
   follower's status qualified it, even that of a follower cut off long ago.
3. Its report is final for the terms below the fence. It discards the reports that follow a later commit of such a term, and closes the link at any other
   message. It used to close it at once, which cost each election during a matcher's recovery a new link to the winner: 55 to 70 ms on separate machines.

The restarted member raises the term itself, before it acknowledges anything, even if a leader is still present. Skipping
terms only in an election was not enough: a paused leader of term t could resume on the old disk's acknowledgements, while
the absent member held an entry of term t+1 that would later win an election and erase them all. The step went from 16 to
1,000. It must exceed the elections that the absent members held with the forgotten disk while no gateway saw a commit.

Condition 2 alone kept a bare majority waiting after a gateway had restarted in the outage, which is just when a held cancel
has to outlive its gateway. Nothing commits then, so the position can be stored for free: after 500 ms the gateway creates
a file that is named after it, and deletes that durably before it accepts a later commit. A name needs no checksum, and a
lost file only makes the cluster wait. The end of such an outage costs one more fsync. The fence is not stored, since a new
process has no session before it has registered.

An operator's confirmation passes no gateway. It waits until a gateway reports the entry or a spare copy exists. Waiting
for a gateway in every case would have added up to two status intervals, 100 ms, to each command.

Rejected:

| option | why not |
| --- | --- |
| No reports from gateways | One dead matcher of three and a restart of another would need an operator. |
| Fencing after the election | The new leader's first entry already outranks the absent log, before anyone knows that it is complete. |
| Fencing at every higher term that a gateway sees | Each handover would close the old leader's links under its last reports. Only a recovering matcher's term fences. |
| A gateway stores every position | It would put an fsync on the order path. |

What no rule can tell apart: a bare majority of empty formatted logs, with no gateway that has seen a commit, is a new
cluster. It is also what remains if one member has never run and another is restored to its state right after `format`.

### What failed

- The fence term is not durable on the matchers. Until they adopted it from the gateways, about 1% of the cluster
  simulation's seeds lost power after a fence, elected below it, and left a gateway without a leader for good.
- A stalled leader first stepped down only if the followers that it heard were a majority without it. In 1 of 4,000 seeds
  it heard one follower of two, and kept it from electing with the other. It now stays only if a majority is known to be stalled.
- Only writes counted as a stall at first. In 4 of 12,000 seeds the member with the longest log won after a restart, and then
  could not read the entries that every follower lacked.
- A member with the longest log, which reached only one member of a healthy majority, blocked that member's vote (1 seed in
  about 26,000). A member that hears no majority is now treated like a stalled one.

## A replacement is not its disk

The second design set k to 0 whenever every member was heard, on the argument that waiting could produce no further copy.
That is false for a member on an empty directory: its volume may only be unmounted. With one such member, one restored and
one lagging, three matchers served without an acknowledged order. A replacement now counts as absent for k, and a forced
recovery always raises the fence, because that volume can come back.

The price is that three matchers with one lost disk now wait after a power loss of everything. That had been the one way to
resume a bare majority without accepting a loss, so `confirm-disks` replaces it. Both simulations now run that command when
`status` advises it beside a replacement, and never when all logs are intact.

A model that had not written this change reviewed that step in the two simulations, `LogRepairTest` and `DamagedLogTest`. It
changes no check of loss, and the cluster simulation keeps its 20 s limit. That simulation confirms a restored disk too, which
can only make a seed fail. One weakness remains: both simulations act on the text of the advice, so a gate that gave it
without cause would pass there. The count "disk confirmations" of `bin/simulate` shows how often it is given.

| option for the statement | outcome |
| --- | --- |
| It sets k to 0 on the matcher that receives it | Rejected. It would also cover a matcher that starts later, on a restored disk. |
| It marks one process's disk, and the mark travels in the status | Chosen. k counts only unmarked members. The 500 ms wait stays, so that gateways can report first. |

## A clean stop

| option | outcome |
| --- | --- |
| A matcher writes a marker at a clean stop | Rejected. A backup is a copy of a cleanly stopped matcher, so it has the marker. |
| The matchers agree on one marker for the whole stop | Rejected. Stop A, B and C, back up B, let B and C serve, restore B, and start A and B. They hold the same marker, just as if B and C had never served. |
| Each gateway writes its witness file at a clean stop | Chosen. It adds no rule to the gate. Every gateway must return, and a restored gateway disk is a second old disk. |

## A fence against a serving leader

On separate machines at peak flow, a restarted leader deposed its successor in 10 of 20 restarts. The first guess was that
its links open one by one. That does it in the simulation if they are 500 ms apart. A second way needs much less: the gate
looks for evidence during the whole catch-up, when its 500 ms have long passed, so a single iteration in which only a bare
majority's statuses were recent raised the fence. Both now have a test in `RecoveryGateTest`.

The timeout's purpose was a leader that needs the restarted member for its majority. The first fix never fenced while a
heard member had a leader, and relied on such a leader to step down. `HungDiskTest` and 1 of 300 Raft seeds then waited for
ever, behind a leader that stayed but committed nothing. So the 500 ms now count from the last entry that a peer applied,
and only while entries wait or there is no leader. Two conditions keep a follower's false suspicion from starting a fence.
A member that has evidence fences only if no log present reaches it. And it fences at once only if no peer hears a member
that it does not.

A member used to infer a fence from a term jump above 500, to elect without waiting. The status now says so. Beside a peer
without that field, or when only a gateway still knows the fence, the election starts one timeout later.

That left a member out for ever if the leader commits with one that it cannot count: one that it is cut off from, or a
replacement whose recovery hangs (seeds 3002237, 3003754 and 5977). The cluster served, but on a faulty member.

| option | verdict |
| --- | --- |
| Trust a leader that commits without this member | Unsafe with five. An absent candidate may hold this member's forgotten vote, and win with that of another member that has no new link to it. |
| Fence after 5 s with a majority present and no evidence | Chosen. It costs one election. A member whose links all open has evidence long before. |
