# Deferred Rejects blocked a cancel for a whole outage

Found by a model that tested [the fix of the Reject ahead of a gap](bug-reject-ahead-of-gap-skips-report.md), of which it is a regression.

**How it showed.** An outage stalled a resend. After 256 malformed orders, a cancel got no notice, and its order traded when the majority returned.
After one malformed order, a TestRequest got no answer during the outage.

**Cause.** The deferred answers leave only at the end of the resend, and 256 of them suspended the session's input.

**Fix.** The bound is 1 MiB, like that of the output, and counts against the gateway's buffer budget. After 1 s of an outage, Heartbeats pass the Rejects.
Sending the Rejects too was rejected: QuickFIX C++ would silently skip one message for each.

**Later fix.** About 4,000 Rejects still suspended the input, and a deferred Reject [was lost with its connection](bug-deferred-reject-is-lost.md).

**Test.** `holdsACancelBehindRejectsThatAnOutageDefers` and `answersATestRequestWhileAnOutageDefersAReject` of `CountedLogoutScenarioTest`.

**Cost.** In an outage, the answer to a TestRequest does not prove that all earlier Rejects have arrived.
