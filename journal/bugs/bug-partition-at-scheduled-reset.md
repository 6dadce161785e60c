# A short partition at a scheduled reset lost a fill and a cancel

Found by a model that tested stock FIX engines.

**How it showed.** A broker's packets were dropped for 3 s around the close. It never got a fill and a 150=C, and its cancel
had no outcome.

**Cause.** The gateway closed the connection 1 s after its Logout, and the reset waived what it had written. Unlike with 141=Y,
the broker had no chance to ask for a resend first.

**Fix.** At a scheduled reset the gateway waits for the broker's Logout until the heartbeat timeout. On such a session, output
counts as delivered only once the broker sends any message three intervals later, or
[confirms it at the Logout](bug-crossing-logout-confirms-reports.md).

**Test.** `SequenceResetScenarioTest.repeatsTheUnconfirmedReportsUnlessTheTestRequestOfAScheduledResetIsAnswered` and
`appliesACancelThatCrossesTheLogoutOfAScheduledReset`.

**Cost.** If such a session ends without the broker's Logout, the reports of its last three to four intervals repeat after the
reset, with 97=Y.
