# A ResendRequest that crossed the Logout of a scheduled reset was ignored

Suspected by a model that tested the FIX session layer, and reproduced by the model that fixed it.

**How it showed.** The request got no response. FIX lets an engine fill its gap before it answers a Logout.

**Cause.** After its Logout the venue left every gap to the next connection, which after a reset has other numbers.

**Fix.** Before a scheduled reset, `FixSession` serves the request. The resend ends before the venue's TestRequest and Logout, so that
no gap fill skips them.

**Test.** `FixSessionMoveTest.servesAResendRequestThatCrossesTheLogoutOfAScheduledReset`.

**Cost.** Undelivered reports of that resend also follow the reset, with 97=Y.
