# `audit --order-id` and `--cl-ord-id` printed the messages of other orders

**Found by:** A model that checked a record of brokers' messages.

**Symptom:** With ClOrdIDs that restart each day, a filled order's trail ended with the next day's 380=4 and 150=A. After a mass status
request with 584=1, `--cl-ord-id 1` printed every open order.

**Cause:** The selector kept one set of ClOrdIDs, which no close emptied and any unselected message with such an ID shrank. A query's
report stores tag 790 or 584 in the field of OrigClOrdID, and the selector took that for one.

**Fix:** `OrderResolver` follows the engine's rule: a ClOrdID leads to its order until the first close after the order's end, a refused
one until its next use, and a duplicate or a query changes nothing. It tracks only the ClOrdIDs that a response without an OrderID names.

The first version bound a ClOrdID only at an event that assigns it, so a GTC order of an earlier date lost its refused replaces. A model that
tested the fix found that. The first report that names such an order now binds its ClOrdID from the start of the trail.

That version also [estimated the time of a close](bug-audit-estimates-close-time.md).

**Test:** `OrderSelectorTest`. Both reproductions hold on real processes.

**Cost:** If the trail has such a response, `--order-id` reads it once more, and `--cl-ord-id` twice.
