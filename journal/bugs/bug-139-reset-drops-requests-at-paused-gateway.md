# Bug 139: A scheduled reset dropped the requests at a paused gateway

**Found by** a model that reviewed the documented limits, and seen in fault runs with stock engines.

**Symptom.** A cancel and an order were in a paused gateway's socket when the broker logged on at its backup after the close. They got no outcome, and the GTC order stayed open.

**Cause.** A fenced gateway dropped its requests, since the new owner asks for them. After a reset it cannot.

**Fix.** The SessionState names the last epoch whose inbound numbers a reset has ended, by 141=Y, a schedule or an operator. A fenced gateway then reads its socket to the end, and
submits the requests as held ones. The matchers already admit those once, as overtaken requests: a cancel reaches only an order from before that Logon, and an order or replace is refused.
Such a request is marked as having had no notice, and so is a late one of a closed connection. The matchers drop it if the next Logon was no reset. After 141=Y they reject a cancel too.

**Test.** `FencedRequestScenarioTest` and `SequenceRepairScenarioTest.answersARequestThatAPausedGatewayHasNotReadAtAScheduledReset`.

**What failed.** The first fix waited for the later epoch. A model showed that after a short pause the request for a handover comes first, which closed the socket unread.
A fix in the gateway alone missed one that was cut off: the broker had closed the connection, so the requests were already in the record stream as originals.
To treat every fenced original as held came next. It cancelled an order that the broker had seen open after its 141=Y (`LateRequestScenarioTest`), and the matchers cannot tell whether an original has had a notice.

**What remains, and why.** A request whose only copy is in a crashed gateway's memory or socket, or on a failed connection, when the broker resets. Compare two runs: in one the broker sends
request R and the gateway crashes before it has passed R on; in the other the broker sends nothing. Every surviving node and disk is the same in both, and so is the next Logon, because a reset
hides the old MsgSeqNum and forbids a resend. The venue therefore acts the same in both, and an outcome with R's ClOrdID is impossible in the second. An fsync before each
transmission would only shorten that window, since the kernel acknowledges bytes before the process reads them. `answersTheRequestsInTheSocketOfACrashedGateway` is the expected failure.

A pause of over `sending_time_tolerance_ms` makes the waiting requests invalid. The first gets a Reject and a Logout on its own connection, which the broker has left. That could be changed, and has no test.

**Cost.** None outside that case.
