# The backup closed an invalid Logon without a Logout

Suspected by a model that tested stock FIX engines, and reproduced on real processes by the model that fixed it.

**How it showed.** While the session's gateway was paused or dead, Logons with 108=121 at the backup got no answer for 20 s.

**Cause.** The gateway passed on an invalid Logon with a SendingTime of 0. The state machine took it for a delayed one, which gets no answer while the session
is open at another gateway.

**Fix.** It passes on the SendingTime, or its own time if that field is the problem.

**Test.** `CountedLogoutScenarioTest.answersAnInvalidLogonAtTheBackupWhileThePrimaryIsPaused`.

**Cost.** None.
