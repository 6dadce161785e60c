# A session that was disabled during its Logon stayed logged on

Found by a model that tested limits and security.

**How it showed.** A drop copy that logged on in a loop stayed connected after `sessions disable`, and got its firm's
reports.

**Cause.** The definition arrived before the Logon's outcome, when there was no session to log out.

**Fix.** `LogonService` authenticates the Logon again before it starts the session.

**Test.** `LogonServiceTest.refusesALogonWhoseSessionIsDisabledBeforeTheOutcomeArrives`.

**Cost.** None.
