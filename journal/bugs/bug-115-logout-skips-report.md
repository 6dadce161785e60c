# A Logout or Reject ahead of a gap made QuickFIX C++ skip a fill

Found by models that tested stock engines, and left open in release 0.3.0.

**How it showed.** A connection failed with fills unread, and the next Logon was refused. Or the ResendRequest took over 1 s, and a drain's Logout
overtook it. Or a malformed order left just ahead of the ResendRequest. The engine counted the Logout or Reject, and asked from one number later.

**Cause.** A written report counted as received, no report could repeat at the same gateway, and 1 s of silence or any first message counted as
"no gap".

**Fix.** See [the decision](../decisions/refused-logons.md). It also ends the repeats after a standby with a fast clock, and a takeover's reuse of
a Logout's number.

**Test.** In `CountedLogoutScenarioTest`: `repeatsAFillThatTheBrokerDidNotReadBeforeItsConnectionEnded`, `deliversTheFillsFromBeforeARestartAfterARefusal`,
`sendsNoLogoutAheadOfAResendRequestThatIsDelayedByOverASecond` and `defersTheRejectOfAnOrderThatMayPrecedeTheResendRequest`.

**What remains.** A ResendRequest that arrives over 250 ms after a request that overtook it. A TestRequest before each first Reject would end that,
but would change what every reconnected broker sees.
