# Review of two findings of the record checker

A checker outside this repository replays a record of brokers' messages against a model. A model that wrote neither it nor
the fixes reviewed two of its findings against the interface specification. In both, the checker is wrong.

## A refused replace's ClOrdID leads nowhere after its reuse (O9)

Replace K gets 380=4. The broker reuses K for a new order that gets 380=4 too, or for a request that names no known order.
A cancel or status request for K then gets "Unknown order". The checker expects the first replace's order.

The specification says: "The ClOrdID of a refused cancel or replace still leads to its order, also after 380=4". It names no
exception for reuse, so that sentence alone supports the checker, and this verdict is an interpretation. The specification does not say
whether 380=4 uses a ClOrdID up. Holdfast and the checker both take it as free, and
[the FIX specification](../../docs/fix-spec.md) gives it to the request that reuses it. The checker does so only if that
request has an order. Its expectation is the [bug](../bugs/bug-045-refused-order-keeps-alias.md) in which the cancel of a refused order
cancelled another one.

The correction is to forget the refused replace's order at such a reuse.

## A gap after a reset (B7)

After the reply to a Logon with 141=Y, undelivered pending notices and BusinessMessageRejects follow with 43=Y, 122 and 97=Y.
On the connection examined they had MsgSeqNums 2 to 11, and the next report had 12. No number is missing: the checker does not
advance its expected number for any message with 43=Y, whereas a FIX engine does if the number is the expected one.

The specification lets these messages repeat "across a sequence reset" under a new number with 97=Y. It neither requires nor forbids
43=Y on them. The correction is to count a message with 43=Y and 97=Y if it has exactly the expected number.

## Evidence

The record that first showed the O9 findings was not kept. In a new one with its seed, 9101, and 32,314 requests, the checker
reported 3 gaps, 13 O9 findings and 7 other "Unknown order" answers. With both corrections it reported none.
