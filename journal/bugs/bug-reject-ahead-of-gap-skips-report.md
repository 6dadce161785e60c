# A Reject during a resend made QuickFIX C++ skip a fill

Found by a model that tested stock FIX engines.

**How it showed.** QuickFIX C++ sent an order with 21=4 while it recovered 100,000 fills. Its application never got the fill with CumQty 33480.

**Cause.** New messages pass a resend after 0.6 s. That engine raises its expected MsgSeqNum for a Reject (3) whose number is too high, as it does for
[a Logout](bug-logout-ahead-of-gap-skips-report.md). By its `Session.cpp`, it counts no other session message ahead of a gap.

**Fix.** A Reject gets its number only once no requested resend is unfinished. The answers to later TestRequests stay behind it. Keeping a numbered Reject in the output
was rejected: it would hold back every report and Heartbeat, for a whole outage if that stalls the resend.

**Not covered.** By the same source, an application thread that does not wait for `onLogon` can send between the engine's handling of the Logon reply and its
ResendRequest. A Reject of that message is not deferred. This was not reproduced.

**Test.** `sendsTheRejectsAfterTheResend`, `answersAValidOrderWhileARejectIsDeferred` and `sendsTheRejectOfAFatalErrorBetweenTheResendAndTheLogout` of
`CountedLogoutScenarioTest`.

**Cost.** A Reject is as late as the resend, and is lost, like any session message, if the connection ends first. With 256 deferred answers, the gateway reads no more from
that session until the resend ends. That bound [was raised later](bug-deferred-rejects-block-cancel.md).
