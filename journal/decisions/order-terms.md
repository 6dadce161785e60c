# Post-only, MinQty, icebergs and the MiFID II fields

A model's trial of release 0.3.0 as a venue found all of these refused. The 64-byte order record is full, and plain limit orders must not pay for them.
The options below were compared by reading the code, not by building each.

## How a term travels

| option | cost |
| --- | --- |
| New fields in OrderRequest, Report and PendingNotice | 9 bytes in every request and report, and a second layout for cluster version 4 |
| Entries of the request's attributes (chosen) | Nothing for a plain order. Reports, notices, drop copies, resends, the history and the exports already carry attributes. |

The terms directly follow the separator, so an order with regulatory fields pays one comparison. The engine keeps a parsed copy in the side table.

## Rules that the interface leaves open

| question | choice | why |
| --- | --- | --- |
| May a replace add or change a term? | No | Release 0.3.0 refused that too, and a changed MaxFloor would need its own priority rule. |
| How many refills? | 1,000 for each order | `111=1` on 2,147,483,647 would let two requests stall the engine for minutes. |
| An iceberg in an uncross | One order, hidden part first | Trading slice by slice multiplies the trades of a close. Taking the visible part first leaves an order with nothing visible between two entries, which every listing would have to know. |
| A refill's ID in the feed | The same OrderID | A refill follows its trade within one batch, so a new ID would hide nothing, and the builder would need a second map. |

## A trap: FOK and self-trade prevention

An iceberg of 100 with 10 visible rests before the taker's own order. Counting its hidden quantity passes a FOK order of 50, but the refill goes behind
the own order, where the taker is cancelled after a fill of 10. So hidden quantity counts only once its level has ended without such an order. The depth index
cannot tell hidden from visible quantity, so its verdict at the level of the firm's first order is confirmed by counting.

## MiFID II fields and stock dictionaries

The interface promises that every message passes a stock QuickFIX/J dictionary, and those of FIX 4.4 and 5.0 SP2 lack 447=P, 452=122, 1724, 2376 and 2593.
An engine validates only what it receives, so having sent a field does not show that it accepts it. Always echoing would make it reject its own fills. The echo is therefore
a column of the session, and the records always have the fields.
