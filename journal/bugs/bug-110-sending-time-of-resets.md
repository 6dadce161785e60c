# SendingTime alone decided whether a reset was stale

Found by a model that read the journal and the documented limits.

**How it showed.** After its clock stepped back by 60 s, each of a broker's Logons with 141=Y was closed. A Logon with 141=Y
that had waited 2 s in a paused gateway reset the session, because its SendingTime equalled that of the live connection.

**Cause.** One SendingTime cannot tell a delayed message from a clock that is behind.

**Fix.** `BrokerClocks` adds log time. Older Logons that arrive as far apart as they were sent, and at least 0.5 s, show a
clock step. A Logon at another gateway with the accepted one's SendingTime is stale if it arrives over 250 ms later. With
whole seconds, these are 2.5 s and 1.25 s.

**Test.** `RefusedLogonScenarioTest.acceptsTheSecondResetOfABrokerWhoseClockHasSteppedBack` and
`refusesADelayedResetWithTheSendingTimeOfTheAcceptedLogon`.

**Cost.** The first attempt after a step is still closed. New state from cluster version 4.
