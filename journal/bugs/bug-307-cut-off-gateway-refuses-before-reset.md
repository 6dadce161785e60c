# Bug 307: an order at a cut-off gateway got no outcome after a reset

**Found by** a model that tested the fix of bug 139.

**Symptom.** The broker sends an order and a replace to a gateway that is cut off, closes, and logs on at its backup with 141=Y. After the partition, only its cancels got outcomes. Nothing executed.

**Cause.** `LateResponder` refused them with 380=4, although their connection was closed. The reset fenced that record, and the gateway's queue was empty when it learned of the reset.

**Fix.** From cluster version 6, unless a leader commits promptly, the reject of a closed connection's order or replace is recorded beside a held request.
The matchers refuse that with a report only if a reset has fenced the reject, also after the gateway's restart.

**What failed.** Holding the request in place of the reject. It then got 150=8 instead of 380=4 after any outage (`SequenceResetScenarioTest.sendsUnwrittenRejectsAndNoticesInTheirOrder`).
Then a model and seed 6000000065 showed two outcomes: a restarted gateway copied the held request, which overtook the reject. Such a request now has no copies, and a new order's is dropped unless it is fenced.

**Test.** `FencedRequestScenarioTest.answersTheUntransmittedRequestsOfAClosedConnection`.

**What remains, and why.** A 380=4 that was written to an open connection, which the broker never reads. The cut-off gateway has the same input whether or not the broker reads it.
Holding every unconfirmed refusal would give a broker that has read it a second outcome. That 150=8 would use up a ClOrdID that must stay free, or arrive after the broker has
sent the order again under it, and so seem to reject a live order. The interface lets a reject that was never committed be gap-filled.
`answersOnTheNewConnectionAnOrderThatACutOffGatewayRefuses` is the expected failure.

**Cost.** Each such reject has a record of its own and a held request. After a fenced one, the ClOrdID is used up. A reset that is committed between a replace's two adjacent entries still loses its reject.
