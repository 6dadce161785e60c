# A Logon with 141=Y on an open connection needed no password

Found by a model that tested the FIX session layer, and by a model that tested limits and security.

**How it showed.** After `sessions rekey`, such a Logon with the old password reset the session.

**Cause.** `LogonService.restartLogon` skipped the authentication.

**Fix.** It is authenticated like any Logon, and closed unanswered if that fails.

**Test.** `LogonServiceTest.closesALoggedOnSessionWhoseResetHasAWrongPassword`.

**Cost.** A broker must send its credentials in that Logon too.
