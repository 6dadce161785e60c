# The venue's Logout cut the answer to a mass request off

Found by a model that tested stock FIX engines and TLS.

**How it showed.** With 2,000 open orders, a mass status, mass cancel or SecurityList request followed by a Logout got about
256 reports.

**Cause.** A request counted as answered with its first report.

**Fix.** A connection that has sent a mass request asks the leader for the last report of its sweeps, and sends that before
the Logout.

**Test.** `LogoutScenarioTest.sendsAllReportsOfAMassRequestBeforeTheLogout`.

**Cost.** That connection's Logout, and so its cancel-on-disconnect, comes up to 50 ms later, or up to 5 s while reports
remain. A drain or scheduled reset waits 0.5 s at most. SessionState has a new field.
