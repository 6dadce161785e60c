# An engine that logged out at the close never got its expiries

Found by a model that tested the fixes of scheduled resets.

**How it showed.** QuickFIX C++ with its EndTime at the venue's close got 0 of 20 reports with 150=C.

**Cause.** At the first message after its EndTime, the engine sends a Logout and closes without reading. The gateway took
[any Logout](bug-partition-at-scheduled-reset.md) as proof that all output was read.

**Fix.** A TestRequest precedes the Logout of a scheduled reset, and its answer is the proof. A Logout that precedes the venue's confirms
only what was written 2 s earlier.

**Test.** `SequenceResetScenarioTest.repeatsTheUnconfirmedReportsUnlessTheTestRequestOfAScheduledResetIsAnswered` and
`repeatsAtAScheduledResetOnlyTheReportsThatTheBrokersLogoutMayHaveCrossed`.

**Cost.** One more message. Unconfirmed reports follow the next Logon with 97=Y.
