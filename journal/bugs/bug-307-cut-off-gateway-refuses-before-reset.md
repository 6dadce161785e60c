# Bug 307: an order at a cut-off gateway got no outcome after a reset

**Found by** a model that tested the fix of bug 139.

**Symptom.** The broker sends an order and a replace to a gateway that is cut off, closes, and logs on at its backup with 141=Y. After the partition, only its cancels got outcomes. Nothing executed.

**Cause.** `LateResponder` refused them with 380=4, although their connection was closed. The reset fenced that record, and the gateway's queue was empty when it learned of the reset.

**Fix.** From cluster version 6, unless a leader commits promptly, an order or replace of a closed connection is held as expired, like one that a matcher may have seen.
The matchers refuse it once, also after a reset or the gateway's restart.

**Test.** `FencedRequestScenarioTest.answersTheUntransmittedRequestsOfAClosedConnection`.

**What remains, and why.** A 380=4 that was written to an open connection, which the broker never reads. The cut-off gateway has the same input whether or not the broker reads it.
Holding every unconfirmed refusal would give a broker that has read it a second outcome. That 150=8 would use up a ClOrdID that must stay free, or arrive after the broker has
sent the order again under it, and so seem to reject a live order. The interface lets a reject that was never committed be gap-filled.
`answersOnTheNewConnectionAnOrderThatACutOffGatewayRefuses` is the expected failure.

**Cost.** Such a request gets a pending notice and 150=8 or an OrderCancelReject in place of 380=4, so its ClOrdID is used up. It adds one held request to the record stream.
