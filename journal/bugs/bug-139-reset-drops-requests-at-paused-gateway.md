# Bug 139: A scheduled reset dropped the requests at a paused gateway

**Found by** a model that reviewed the documented limits, and seen in fault runs with stock engines.

**Symptom.** A cancel and an order were in a paused gateway's socket when the broker logged on at its backup after the close. They got no outcome, and the GTC order stayed open.

**Cause.** A fenced gateway dropped its requests, since the new owner asks for them. After a reset it cannot.

**Fix.** If the later epoch began with a scheduled reset, the gateway reads its socket and submits the requests as held ones. The matchers already admit
those once, as overtaken requests: a cancel reaches only an order from before that Logon, and an order or replace is refused.

**Test.** `SequenceRepairScenarioTest.answersARequestThatAPausedGatewayHasNotReadAtAScheduledReset`.

**What failed.** The first fix waited for the later epoch. A model showed that after a short pause the request for a handover comes first, which closed the socket unread.

**What remains.** A gateway that crashes, input beyond one read of the socket, and a reset by 141=Y. The state of a later epoch does not tell that from an
operator's lower number.

**Cost.** None outside that case.
