# The answer to a broker's Logout overtook its fills

Found by a model that tested FIX clients.

**How it showed.** An IOC order took 100 resting orders, and a Logout followed it at once. The broker got 5 to 24 fills, and a Logout without a gap. A slow reader
of 6,000 orders got no response to about 2,000. The next Logon recovered the rest.

**Cause.** A request counts as answered with its first report, or with its commit if the broker is behind. [Only mass requests](bug-logout-cuts-mass-answers.md) waited for their last.

**Fix.** The broker's Logout starts that wait after any request.

**Not fixed.** The same model showed that a broker which half-closes after its Logout gets no answer. The gateway sees the same end of stream as after a close. Writing on would
delay cancel-on-disconnect, and count reports as written that a closed socket discards, so that 141=Y would lose them.

**Test.** `BrokerLogoutScenarioTest`.

**Cost.** The answer, and so cancel-on-disconnect, comes up to 50 ms later, up to 1 s without a leader, and up to 5 s while reports remain. Closing the connection ends the wait.
