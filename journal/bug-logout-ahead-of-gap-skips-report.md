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

**What remains.** A model that tested this fix found two limits, and each has an expected failure in that class. A stop or a disabled session still sends its
Logout within a round trip of a Logon, if the missing messages had been written; omitting every such Logout was not tried, for lack of time. The close without a
Logout is a regression: 35 to 40 orders that crossed it were refused at the backup. It was kept, because a refusal is better than a lost fill. Shutting down only the
output, and reading on, would remove it, and was not built.

**Test.** The `sendsTheLogout` and `closesWithoutALogout` cases of `CountedLogoutScenarioTest`. `ResenderTest.endsWhenTheSessionIsDisabled` now requires that no
Logout is sent.

**Cost.** A drain can take 15 s longer. A broker that is disconnected in a resend gets no Text with the reason.
