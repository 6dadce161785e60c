# A Logout during a resend made QuickFIX C++ skip a fill

Found by a model that tested stock FIX engines.

**How it showed.** QuickFIX C++ was recovering 60,000 fills when its gateway was drained. It expected 22684 when the Logout arrived, and asked
the backup from 22685. Its application never got that fill.

**Cause.** That engine [counts every Logout](bug-counted-logout-skips-report.md), and new messages pass a resend after 0.6 s. The answer to its own
Logout, and the Logouts of a stop, an error or a disabled session, did the same.

**Fix.** No Logout precedes a requested resend. A move waits for up to 15 s, while the session still trades, and for 1 s after a Logon reply
above 1. The answer to a Logout and the Logout of an error wait for the resend, as the close of the connection already did. A move that
cannot wait, a stop and a disabled session close the connection without a Logout. Repeating the rest of the gap with 97=Y was rejected: every engine would
get thousands of reports twice. A scheduled reset is unchanged, because it renumbers the undelivered reports.

**Later fixes.** The close without a Logout [refused the orders that crossed it](bug-drain-close-refuses-crossing-orders.md). A
[stop just after a Logon](bug-logout-after-logon-skips-lost-report.md) and a [Reject](bug-reject-ahead-of-gap-skips-report.md) still caused the skip.

**What remains.** A ResendRequest that arrives over 1 s after the reply can cross the Logout. Until it arrives, its broker looks like a silent one, which
`drainsABrokerThatDoesNotAskForItsGap` requires to get its Logout. A longer timeout only moves that limit, so none was tried.

**Test.** The `sendsTheLogout` and `closesWithoutALogout` cases of `CountedLogoutScenarioTest`. `ResenderTest.endsWhenTheSessionIsDisabled` now requires that no
Logout is sent.

**Cost.** A drain can take 15 s longer. A broker that is disconnected in a resend gets no Text with the reason.
