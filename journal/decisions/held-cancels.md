# Held cancels

## Problem

A cancel with a pending notice must survive a move, a reset and the loss of its gateway's disk. So it can reach the
matchers as the original, from the journal, as a copy from another node, and in the broker's resend.

Cluster version 2 knew only the lowest number that a broker had resent. For a later copy it had to guess whether the
resend had been answered, and so gave such copies their own rules: the effect without an answer. On real processes, a
cancel got 102=6 and then cancelled its order, a gap-filled duplicate got no outcome, and a cancel took effect after a
later replace. The log in `fbf729a-crash.zip` holds these results, and a replay must still give them.

## One identity

The identity is the session, the inbound MsgSeqNum, and the numbering between two resets.

| option | verdict |
| --- | --- |
| The ClOrdID | A close frees it, and a broker may reuse it. |
| One inbound watermark for each ended connection | A node that was down for part of an outage has only later copies, which would raise it past the earlier ones. |
| Ranges of undecided numbers, which every resend splits | Each gap-filled heartbeat leaves a fragment, and the limit of 256 ranges then evicts live ones. |
| A hash set of decided identities | Nothing says when an entry may go, so a broker could grow it with resends. |
| A new table with one bitmap for each connection | Exact, but a replay needs the old table beside it, and a migration between them. |
| The ranges of version 2, each with a bitmap of the numbers that another connection brought first | Chosen. Exact, and the order path is unchanged. |

Each held request names the number after its predecessor, so copies that arrive in order leave no range. A range is keyed by
the Logon's ID, because a forced recovery can give an epoch number out again. A resend can be held too, so a first arrival
marks every range of its numbering, and a new range inherits the session's own bitmap.

The first arrival takes the path of any other request in `RequestHandler`. The old rules run only in a replay, and for a
number that may have been resent before version 3 was activated.

The aim of less code was missed. The rules for a late copy became simpler, but the old ones stay for replays, and the wait
at a Logon and the lookup by OrderID are new: about 600 lines more in all.

A copy that is applied before the Logon reply is answered before the broker resends it. If the majority is lost again at that
moment, the resend must get no notice, because no outcome would follow. So the gateway must know the answered numbers of the
Logon's gap.

| source | verdict |
| --- | --- |
| The reports that follow the Logon reply | Kept. Alone they missed an overtaken copy, whose report had no number. |
| That report names the request's number | The gateway would take all lower numbers as answered too. |
| It names the negated number | Chosen. The stored report keeps its layout. |
| The `SessionState` has the session's bitmap | Chosen too, for answers that an earlier connection has delivered. It covers the gap's first 262,144 numbers. |

## Which order, and what came later

| question | answer | rejected |
| --- | --- | --- |
| Which order does the cancel name? | The OrderID of its notice. | Only checking the OrderID of the order that 41 leads to. 41 may be a replace whose refusal is on the dead gateway. |
| How is an order found by OrderID? | An array of 4 bytes for each of today's orders. For older ones, a cache of the session's orders that are open or have finished today. | A hash index costs every order a cache miss. Open orders alone gave 37=NONE for a finished order in 17 of 2,000 seeds. |
| Did a replace overtake it? Was its ClOrdID in use when it was sent? | The overtaking Logon allocates an OrderID as a barrier, and each later ClOrdID of an older order stores its request's [position](clordid-aliases.md). | One barrier for each order. It cannot date a superseded ClOrdID, so a duplicate was accepted after a close. |
| Is it from an earlier day? | Yes, if the day closed after the last committed message of its connection. Its ClOrdID then stays free. | Comparing the close with the Logon, which misses the usual case: a crash, the close, and a Logon next morning. |

## Before the Logon reply

| option | verdict |
| --- | --- |
| The leader delays the Logon | It is part of the gateway's ordered batch, so every session of that gateway would wait. |
| A fixed delay | Too long after most crashes, and too short after a long outage. |
| Holders announce their copies periodically | An announcement may be older than the notice. |
| The Logon's gateway asks every node | Chosen. Only a Logon after an unclosed connection asks, and all Logons that wait for one gateway share the queries. |

A dead or paused matcher adds 250 ms to such a Logon. A holder that commits nothing for 1 s counts as unreachable, so a hung
disk cannot lock a session out.

## Where the copies go, and what they cost

| option | verdict |
| --- | --- |
| Matchers only | No copy exists when all matchers are down, or the gateway is cut off from them. |
| Every node, as in version 2 | 16 fsyncs for each batch at the venue's size, and 12 GB on each gateway for ten minutes of cancels. |
| The matchers and the next gateway | A session that has moved to its backup has no copy at its other address. |
| The matchers and both neighbouring gateways | Chosen: 7 fsyncs, and 2 GB. |

Copies leave every 50 ms, because each batch is an fsync on every holder. `HeldCostScenarioTest` holds 12,000 cancels and
kills their gateway. These runs had six holders. The times are simulated, from the end of the partition, on one seed:

| version | cancels in the log | ms until all are applied |
| --- | --- | --- |
| fbf729a | 20,092 | 340 |
| Holders wait 150 ms after a leader appears | 31,008 | 525 |
| And one gateway has one batch of copies in flight | 12,000 | 525 |
| And no pause of 5 ms after a committed batch | 12,000 | 220 |

The wait lets a living gateway submit its records first, which keeps a refused replace ahead of the cancel that names it. A
waiting Logon ends it.

Found by reading: a full batch of copies always said that its gateway had no leader. Above 2,500 cancels a second every
batch is full, so under overload all holders forwarded what the gateway was submitting itself.

## Leads that were tried

| lead | result on real processes |
| --- | --- |
| An invalid message crosses a drain's Logout | The valid order behind it executes. |
| A resend of a report from just before an outage | It waits for the majority, because its number is not committed, and is then complete. |

A cancel that is held across a close and committed in order uses its ClOrdID for the new day: in simulation, an order with it was refused.
That stays, because the cancel executes on that day, and freeing the ClOrdID would let it execute twice in one day's record.

## Wrong guesses

- **A copy may raise `nextInboundSeqNum`, as the journal's does.** The journal also holds the rejects between the cancels,
  and a copy does not. An order whose reject was lost would have had no answer and no ResendRequest. The next Logon
  takes the number back to the last recorded one.
- **Copies may apply in any order.** After a restart of all matchers, one that had only the newest copies proposed them
  before the living gateway sent the older ones: 18 of 400 seeds had answers out of order. A wait of 1 s for the
  predecessor still failed after longer partitions. A node that links later gets the earlier copies too, up to 1 MiB. The
  wait remains for larger gaps and for damage, at 10 s, because a lost predecessor must not block a cancel for ever.
- **The ClOrdID identifies a resend that follows its copy.** After a close the resend got a second outcome, and an unseen
  order with a reused ClOrdID got none: 4 of 3,000 seeds.
- **Every held request should outlive its epoch.** If the broker has left before the notice, it may gap-fill the cancel and
  trust a status answer. Such a cancel stays bound to its epoch.
- **Every copy stands for a notice.** A gateway can fail after it has sent a copy and before its journal has the request. The
  broker gap-filled such a cancel, and the copy overtook later orders (seeds 3000121, 5002439). A Logon after the replay of an
  intact journal now ends all copies of the earlier connection.
- **One failure count serves all disk work.** On real processes, a node that could not write for 14 s then skipped two
  intact blocks as unreadable.
- **A damaged journal may replay what is left at once.** The cancels after the damage overtook the copies of the destroyed
  ones (seed 9519830). The replay now waits at the damage, as a Logon does, until the reachable copies are committed.
