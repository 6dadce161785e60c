# A healthy cluster gave late responses to requests that crossed a Logout

Found by a model that tested the fixes of Logons and resets.

**How it showed.** While a drain waited for a lagging reader, its orders got 150=A and its status requests 380=4.

**Cause.** The [longer wait](bug-008-scheduled-reset-discards-output.md) introduced it. No report follows the Logout, so
committed requests reached their deadline.

**Fix.** After the Logout, a committed request gets only its report, on the next connection.

**Test.** `SequenceResetScenarioTest.givesNoLateResponseToCommittedRequestsThatCrossTheLogout`.

**Cost.** None.
