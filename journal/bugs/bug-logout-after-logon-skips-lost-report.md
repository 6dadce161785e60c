# A stop just after a Logon made QuickFIX C++ skip a fill

Found by a model that tested [the fix of the Logout ahead of a gap](bug-logout-ahead-of-gap-skips-report.md).

**How it showed.** A failed connection lost three fills. QuickFIX C++ logged on again, and its gateway was stopped before the ResendRequest arrived.
The application got two fills. Disabling the session did the same.

**Cause.** The fills had been written, so the gateway knew of no gap. Only a drain allowed for that.

**Fix.** One predicate serves every Logout: after a Logon reply above 1, the broker may have a gap until its first message, or for 1 s.

**What remains.** A ResendRequest that takes over 1 s is still overtaken, as a run with a delay of 1.7 s confirmed. The gateway cannot tell that broker from
an idle one, which must get the Logout of a drain. A TestRequest could tell them apart, and was not tried.

**Test.** `CountedLogoutScenarioTest.sendsNoLogoutAheadOfTheResendOfAFailedConnection`. `sendsNoLogoutAheadOfAResendRequestThatIsDelayedByOverASecond` is
expected to fail.

**Cost.** A broker that is stopped or disabled within that second gets no Text with the reason.
