# A deferred Reject was lost, and many of them blocked a cancel

Found by models that tested [the deferral of Rejects](bug-reject-ahead-of-gap-skips-report.md) and [its first correction](bug-deferred-rejects-block-cancel.md).

**How it showed.** A malformed order during a long resend got no answer on any connection after a drain. In an outage, a cancel behind 5,000 malformed orders got no notice.
By reading, about 250 such sessions would exhaust a gateway's buffer budget, without which no resend continues.

**Cause.** A Reject may neither pass the broker's gap nor be resent, so it could only wait in memory, and the bound on that memory suspended the input.

**Fix.** A BusinessMessageReject has neither restriction. A request gets one, with 380=0, if its Reject does not fit or its connection ends, so the input is never suspended.
A duplicate, or a message ahead of a gap, gets none, because another message decides that request's outcome. Deferred answers take from the buffer budget only while half of it is free.
An invalid message counts towards the Logout for flooding when it arrives, as it did before the deferral.

**Test.** `answersTheRequestOfADeferredRejectOnTheNextConnection` and `holdsACancelBeyondTheLimitOfTheDeferredRejects` of `CountedLogoutScenarioTest`, `DeferredAnswersTest`, and
`FloodTranscriptTest.leavesPartOfTheBufferBudgetFreeOfDeferredRejects`. The drain, and the outage with 9,000 malformed orders, were rerun on real processes. The 250 sessions were not.

**Cost.** The BusinessMessageReject does not name the field at fault. The Reject of a message that is no request is dropped in both cases, and a gateway's failure loses all deferred ones,
like any other session message.
