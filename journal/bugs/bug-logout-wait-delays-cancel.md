# The wait for a broker's Logout delayed cancel-on-disconnect

Found by a model that tested the fixes of Logons and resets.

**How it showed.** A busy broker hung after the Logout of a move. With a reconnect timeout of 5 s, its order traded after 25
s.

**Cause.** The [longer wait](bug-008-scheduled-reset-discards-output.md) introduced it. It had no heartbeat timeout, and the
reconnect timeout began at its end.

**Fix.** The wait ends with either timeout, and is deducted from the reconnect timeout.

**Test.** `LogoutScenarioTest.countsTheReconnectTimeoutFromTheLogout` and
`FixSessionMoveTest.disconnectsALaggingReaderThatSendsNoHeartbeats`.

**Cost.** None.
