# Held cancels

## Problem

A cancel with a pending notice was an `OrderRequest` in its gateway's journal. A Logon elsewhere raised the session's
epoch, and the state machine then ignored it. Without a reset the broker was asked to resend it; with 141=Y it vanished,
and the order filled. It also died with the gateway's disk.

## Applying it once

A cancel can now arrive as the original, from the journal, from any node's copy, and as the broker's own resend.

| option | verdict |
| --- | --- |
| Deduplicate by the cancel's ClOrdID | ClOrdIDs are free again after the close, so a node that returns a day later repeats every outcome. |
| One inbound watermark for each ended epoch | A node that was down for part of an outage has only later copies. They would raise the watermark past the earlier ones. |
| Keep every node's copies complete, from the journal | The newest copy would wait behind gigabytes, and the notice with it. |
| Ranges of unsettled inbound numbers | Chosen. Each held request names the number after its predecessor, so copies that arrive in order leave no range, and the order path is unchanged. |

A range also has the last OrderID at its creation, which keeps a cancel or mass cancel from later orders. It is keyed by the
Logon's ID, because a forced recovery can give an epoch number out again.

The broker's resend has a new epoch. If it comes second, a bitmap of the applied inbound numbers identifies it. If the copy
comes second, its ClOrdID is in use, or a close may have freed it; the copy then has its effect, and no reject. A range notes the
lowest number that the broker has resent, so a request below it is still answered after a close. A broker that resends some
requests and gap-fills a later cancel may miss that cancel's OrderCancelReject.

## Wrong guesses

- **A copy may raise `nextInboundSeqNum`, as the journal's does.** The journal also holds the rejects between the cancels,
  and a copy does not. An order whose reject was lost would have had no answer and no ResendRequest. The next Logon now
  takes the number back to the last recorded one.
- **Copies may apply in any order.** After a restart of all matchers, one that had only the newest copies proposed them
  before the living gateway sent the older ones: 18 of 400 seeds had answers out of order. Making a copy with a missing
  predecessor wait until its gateway had been silent for 1 s still failed after longer partitions. A node that links later
  now gets the earlier copies too, up to 1 MiB. The wait remains for larger gaps and for damage, at 10 s, because a lost
  predecessor must not block a cancel for ever.
- **The ClOrdID identifies a resend that follows its copy.** After a close the resend got a second outcome, and an unseen
  order with a reused ClOrdID got none: 4 of 3,000 seeds.
- **Every held request should outlive its epoch.** If the broker has left before the notice, it may gap-fill the cancel and
  trust a status answer. Such a cancel stays bound to its epoch.
- **One failure count serves all disk work.** On real processes, a node that could not write for 14 s then skipped two
  intact blocks as unreadable.

## Where the copies go

| option | verdict |
| --- | --- |
| Matchers only | No copy exists when all matchers are down, or the gateway is cut off from them. |
| Other gateways put copies in their own record streams | Little code, but each cancel enters the log 12 times, ahead of every gateway's orders. |
| One file for each gateway on every node, sent to the leader only if that gateway makes no progress | Chosen. The leader also skips what is applied. It needs links between gateways, which carry four keep-alives a second. |

Copies leave every 50 ms, because each batch is an fsync on every node. The options were compared by reasoning, not by
measurement. In a 14 s outage at 9,000 requests/s on three matchers and three gateways, a copy took 124 bytes.

## A cancel of a rejected replace

No matcher sees a replace Y that gets BusinessMessageReject 380=4, so a cancel of Y would find no order. The gateway
remembers such replaces for 30 to 60 s and rewrites the cancel's OrigClOrdID. Keeping them for ten minutes grew the heap by
356 KB in `MajorityLossScenarioTest`, which allows 100 KB.
