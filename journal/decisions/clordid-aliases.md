# Every ClOrdID of an order leads to it

## Problem

Two wrong answers on fbf729a had one cause: the knowledge that a ClOrdID belongs to an order expired.

- Replace Y of order X got 380=4. Only its connection knew that, for 30 to 60 s. A cancel of Y that came later, or after a
  reconnect, got "Unknown order", and X filled. A status request on Y never worked.
- A gateway kept a superseded ClOrdID for 2 s, followed at most 256 of them, and loaded none at a Logon. The pending notice
  of a cancel that named one had 37=NONE and 151=0.

## Telling the matchers about a refusal

The options were compared by reasoning, not by measurement.

| option | verdict |
| --- | --- |
| Keep the gateway's table longer, and across connections | Lost by a restart or a move. |
| Submit the replace as an expired request | It would get a second answer and use up its ClOrdID, and cost as much as serving it. |
| Add OrigClOrdID to the reject's sequence record | The matchers ignore the records of an ended epoch, which are those that a move leaves behind. |
| A `RefusedReplace` record | Chosen. It takes 38 bytes and two ClOrdIDs in the journal and the log, and causes no report. |

The broker may use the ClOrdID again, so the matchers index it under its hash with the top bit inverted. The duplicate
check does not find it, and a lookup of OrigClOrdID reads it from the same bucket, only after a miss.

The record can arrive after later requests: after a move, or after another node's copy of a held cancel. Its OrigClOrdID may
name another order by then. So it carries the OrderID that the gateway knew, and applies to no other. If the gateway knew no
such order, it applies neither through the ClOrdID of a held request (seed 1007) nor after the next Logon (3001199).

The gateway still rewrites OrigClOrdID where the record cannot help: before cluster version 3, and for a cancel without an
OrderID, whose copy may overtake the record. That table has no timer, and is dropped when the records are committed.

## Listing an order's ClOrdIDs

| option | verdict |
| --- | --- |
| A larger ring for each session | Any size is wrong for some session. |
| A list outside the replicated state, rebuilt after a restart | Its order would differ between replicas, and a gateway's pages come from any of them. |
| A circular list through the ClOrdID texts | Chosen. It needs no head and no allocation, and adds a quarter to the texts' memory. A background scan links what was stored before version 3. |

A finished order's backward link was unused, and now chains the day's finished orders. A Logon stops after the page with
the 128th of their ClOrdIDs. A whole day's would be several times the open orders, and would delay a takeover by as much.
What the longer listing adds to a takeover has not been measured.

## The gateway's table

A superseded ClOrdID pointed to the next one, so a lookup took one step for each replace. Now it points to an entry for the
OrderID, which points to the last accepted ClOrdID. An alias has no lifetime of its own: a rebuild keeps it while it leads
to an order. It holds its target's serial number, which changes when that ClOrdID passes to another order after a close.
That matters because a held cancel takes effect on the OrderID of its notice.

`OrderAliasTest` adds ten minutes of a gateway's peak replaces, 937,500, and as many pending cancels to 170,000 open orders.
The table then takes 103 MB, against 50 MB reserved for 512 sessions.

## Wrong guesses

- **The record alone replaces the rewriting.** In 4 of 80 seeds a held cancel found no order. In the two that were traced, its
  notice was right and its outcome was not. The OrderID in the copy cured all four.
- **Only a known order needs the rewriting.** In seed 1606 the order had finished two connections earlier. Keeping every
  replace of an unknown order grew the heap by 136 KB in `MajorityLossScenarioTest`, which allows 100 KB, so a
  connection keeps the last 256.
- **The matchers can tell whether the refused ClOrdID was a duplicate.** In seed 1719 a close freed it before the record
  arrived. The gateway now writes no record for the ClOrdID of an open order.
- **A closed connection needs no aliases.** Its notices are resent later. In seed 2577 a committed replace left the queue
  untracked, and the notice of the cancel behind it had 151=0.

A gateway does not learn of a close. So a pending or refused request takes over the ClOrdID of a finished order, which is
right after a close, and is what the broker meant before one.

## Revision: a refusal is a held request

The `RefusedReplace` record and the copies of held cancels took different paths, and each failing seed added a rule that
dated one against the other. The rewriting could even lead a cancel to another order (seed 6001039).

Now a refused replace is a `HeldRequest` with the refusal `BUSINESS_REJECTED`. It is copied and ordered like a cancel, gets
no report, and does not count as the answer to a resend. The record and the rewriting under version 3 are
gone. It costs a whole request in the journal, the copies and the log, which has not been measured. A replace that gets 380=0
at the storage limit is sent as an ordinary request with that refusal.

The leader's status now has the start and the scheduled end of the day, so a cancel or a refused replace no longer takes over
the ClOrdID of an order that finished today. A pending order or replace still hides that order, and the matchers resolve what
names it: they may have accepted it after a close that the gateway has missed.

The table keeps 980,000 entries in 79 MB, and loads the older finished orders after the Logon reply. `bench gateway-takeover`
with 2 gateways, 666 sessions, 333,000 resting orders and 25,000 requests/s ran on 32 cores at a load average of 28 to 69,
so its times are only indicative:

| version | median takeover of three runs, s | highest resident memory, MiB |
| --- | --- | --- |
| fbf729a | 1.89, 1.36, 1.42 | 478 |
| Aliases and 128 finished ClOrdIDs before the reply | 2.53, 1.97, 1.87 | 490 |
| This revision, with other changes made meanwhile | 2.26, 1.56, 1.11 | 493 |

## Revision: one lookup, in the session's request order

Seeds 8100391, 9128711 and 6103535 had one cause. A gateway that had missed a close bound a request to the OrderID that its 41
had before. The matchers had meanwhile accepted a reuse of that ClOrdID and forgotten the order, so they answered "unknown
order". The guess in the previous revision, that a pending order or replace hides a finished one, gave wrong notices when
there was no close: 15 of the seeds 1 to 2,500 failed once the checker's two exceptions were deleted.

Now a ClOrdID means what the session's earlier requests made it. `RequestHandler.findNamedOrder` serves cancels, replaces,
refusals and status requests:

- It skips a ClOrdID that was sent after the request. One position, of epoch and MsgSeqNum, replaces the barrier for each ClOrdID,
  the held flag, and the separate conditions for refusals, status requests and earlier days. A resent cancel had had no condition.
- The notice's OrderID decides as long as the matchers know that order. It yields only to a finished order that has the ClOrdID,
  which the gateway may have lacked, and that cancels nothing.
- If a close has removed the notice's order, the request follows a reuse that the matchers received without delay.

| wrong guess | what showed it |
| --- | --- |
| After a close, the request may follow any reuse | The script of seed 10401919. A held duplicate that is applied after the close is no duplicate any more, and led a replace to another order. A position now marks such a ClOrdID. |
| A late cancel must stay with the order of its notice | Seed 6103535, by reading its trace: the notice was lost, and the broker had named the new order. |
| TransactTime tells the day on which an order finished | Seed 9506930: log time had stepped back to before the start of the day. A report after the Logon now counts for at least the day that the leader has reported. |

### A gateway's doubt

A gateway cannot tell a duplicate from a reuse after a close that it has missed. These options were compared by reasoning:

| option | verdict |
| --- | --- |
| Take it as a reuse | Wrong notices whenever there was no close. |
| Send no OrderID | A late copy loses its order if the refusal that it names is missing. |
| Load the session again after the outage | The replica may not have the refusal yet, and a second outage can come first. |
| Take it as a duplicate, and let later aliases refer to a redirect that its outcome can move | Chosen. It needs no timer and no limit. |

### The table

The table held 980,000 entries, and a gateway's day after a takeover can need 1.84 million: one for each of 1.5 million
reports, and 340,000 open orders. A key of 16 bytes now refers to an order's record of 40, in place of entries of 48 bytes
with serial numbers, alias hops and an extra entry for each replaced order.

| | before | now |
| --- | --- | --- |
| Reserved for 333 sessions, MB | 79 | 101 |
| ClOrdIDs of open and finished orders that always fit | 980,000 | 2,000,000 |
| Notice for an evicted or unloaded finished order | 37=NONE | None |

`OrderAliasTest` fills it with an earlier day and then with that worst case, and finds every ClOrdID. `holdfast bench memory outage
--share-cluster` with one matcher, one gateway, 666 sessions, 333,000 resting orders and 25,000 requests/s gave 492 MB resident after
2.0 million reports and 1.66 million ClOrdIDs. The outage after it had 27,950 notices and no violation. That is one run on a
busy machine, and the memory was read before the outage.

A Logon reply waited for 128 finished ClOrdIDs, and now waits for all of them until the load has taken 250 ms. Waiting for a
whole day's would load several times the open orders, against a takeover target of 1 s. The takeover has not been measured again.

### What remains

While a connection lacks some of the day's ClOrdIDs, a request with an unknown 41 gets its outcome but no notice. A duplicate of
a missing ClOrdID then counts as a first use, so a notice can describe the duplicate's order. Withholding the notice of every
request that names a pending one would be exact, but would make responses late for brokers that send no duplicates.

## Revision: the first committed use keeps a ClOrdID

"The latest refusal decides" caused [bug 117](../bugs/bug-117-clordid-reused-after-business-reject.md). A fix would need the position of every use, and
would still be wrong while a record is unreachable. So a replace with 380=4 now uses up its ClOrdID. The inverted hash remains for replays and for an earlier day's held requests.

Two cases need more than that rule:

- The broker's resend of that same replace is no duplicate. Its position shows that.
- A refusal without an order that is committed after a close would take a ClOrdID from the new day. The gateway's receive time drops it.

### A close that the gateway may have missed

The gateway has the same input with and without the close, so a notice is wrong in one case or late in both.

| option | verdict |
| --- | --- |
| Withhold every notice through a repeated ClOrdID | Late also for a plain retry of a replace. Not built. |
| Bind the cancel to the order of its notice, and send no OrderID without a notice | Built and undone. A held duplicate that was applied after a close then led a later request to its own order (`leadsALateRefusalToNoOrderThroughAPendingDuplicate`). |
| Withhold it only if a close would free the ClOrdID, and its second use could have a live order afterwards | Chosen. It takes one bit of the order's record. Two open orders with the same TimeInForce keep their notice. |

A wrong guess: only a repeated ClOrdID needs a reload. Seed 19 of `OutageOutcomePropertyTest` failed until a refusal across a missed close caused one too, and
until that reload also took the ClOrdIDs without an order.
