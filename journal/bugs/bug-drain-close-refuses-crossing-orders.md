# A drain that closed without a Logout refused the orders that crossed the close

Found by a model that tested [the fix of the Logout ahead of a gap](bug-logout-ahead-of-gap-skips-report.md), of which it is a regression.

**How it showed.** A broker traded during a resend of over 15 s while its gateway was drained. The 35 to 50 orders that it sent before it had read
the end of the stream did not execute.

**Cause.** The gateway stopped reading when it gave up the resend. After a Logout it reads on.

**Fix.** A half-close replaces the Logout, and the session then behaves as after any Logout. Messages that are numbered later stay unwritten, and the
next connection gets them. With TLS, the closing alert precedes the half-close. On real processes, every order executed, with QuickFIX C++ on plain TCP
and with a script on TLS 1.2 and 1.3.

**Test.** `CountedLogoutScenarioTest.executesARequestThatCrossesTheEndOfADrainInALongResend` and `deliversTheAnswersFromAfterTheHalfCloseOnTheNextConnection`;
`readsAfterAHalfClose` of `EventLoopTest` and `TlsNetworkTest`.

**Cost.** Such a drain waits for the broker's close as it does for the answer to a Logout, up to 40 s.
