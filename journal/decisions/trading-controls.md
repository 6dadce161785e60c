# Trading controls

## Problem

Orders matched after the close and on weekends, a market order filled at 10 and then at 999,999, and stopping a firm took a
command per session. The options below were compared by reasoning; only the chosen ones were built.

## The calendar

| option | verdict |
| --- | --- |
| The leader proposes each open and close | Orders overtake the command, as they did with the [close of the day](day-close.md). |
| The log holds the next weeks' periods in UTC, which the leader extends | Matchers would need the file, and one with an older copy would undo a holiday when it leads. |
| The log holds the weekly pattern, the dates, and the zone's UTC offsets for 90 years (built) | One row of a change set, of at most 3.9 KB. An entry's timestamp alone decides. |

The close of the day still comes on holidays. Skipping it would keep Thursday as the "previous trading day" over Easter, but a
broker's engine resets its numbers every night, and would be refused after a night on which the venue did not.

A new cluster used to import its definitions under version 2 until every node had connected, which would have opened it
without its controls. It now activates version 3 first if its files use any.

## Status messages

A gateway could answer from a copy of the state, but its messages would need a sequence record each, a subscription would die
with it, and an answer could contradict an earlier refusal. So they are reports, and subscriptions are replicated state.

Halting 1,000 symbols for 4,000 configured sessions is 4 million reports, too many for the commit of a change set. A queue of
changes is drained in the background instead. It does not share the sweep queue, where the last session would hear of the
close only after a million expiries. Each message has the state at its writing, not at the change: otherwise a fresh answer
could be followed by a stale announcement. A SecurityList is a mass status job, and shares its limits.

At first only a change between open and closed was announced. In 15 of 501 seeds no entry fell into a closed period, as in an
outage overnight, so brokers kept a closing time that had passed. The phase's end is now compared too.

## Price bands

Refusing passive orders outside the band too would refuse harmless far bids, and would not spare the check in matching, because
the band moves. The band is fixed when an order arrives: if it followed each fill, one order could walk the book without
bound. For a market order it is only another limit key, so fill-or-kill needed no change.

Wrong guess: that trading cannot leave a buy above the band, because the last price never passes a resting order. Seed
1000000156 had a buy at the top of the band that filled at the bottom, and whose remainder rested above the new band. Its limit
price now becomes the reference. An operator's new reference price can still leave an order there.
Cancelling the incoming order then would block the book until the owner reacts, so the resting order is cancelled.

## Open notional

One order can exceed 64 bits, so the sum has 128. Keeping it for every firm would add a cache line to each order. It is kept
only for firms with a limit, behind a flag in the session's line, and the price is one pass over a firm's orders when it gets
its first limit. That pass is not split into steps. Orders of an unreported bulk cancel are swept before a refusal, by the code
that does so for the limit on open orders.

## Regulatory fields

They follow the routing fields in `attributes`, so an order without them has no further byte. A report's locator has 9 bits for
its length, which leaves 240 bytes: seven parties with a 20-character ID each. More needs a new store format.
At first a longer order got a Reject, but earlier releases accepted it, and the interface promises that. It is now accepted
with the fields that fit, and its records are marked as truncated.

Replacing all attributes with those of the latest request, as for routing fields, would lose the Parties at a replace that
repeats only SecondaryClOrdID. So the engine merges by tag, and Parties are one entry.

## Cancel by OrderID

The engine already finds orders by OrderID for held cancels. A gateway needs that only for a pending notice. A second key for
each order would cost every order a cache miss and a slot, so the gateway builds an index in one pass over its records at the
first such notice, and drops it once later orders have filled it.

## The latest measurement

One run at 0d1bfe7 with `--controls` had a p99 of 8.1 ms, a median pause of 22 ms and a highest rate of 150,000/s. Without the option
they are 4.9, 14 and 310,000. The difference was not profiled.
