# A refused reset on an open connection skipped the inbound gap

Found by a model that tested the fixes of Logons and resets.

**How it showed.** After a Logon with 141=Y and no password, a missing MsgSeqNum was never requested again.

**Cause.** The [answers to requests behind a gap](bug-requests-behind-gap-unanswered.md) introduced it: they preceded the
authentication.

**Fix.** The gap is skipped only if the Logon has the session's credentials. It stays skipped if that Logon then meets an
outage.

**Test.** `SequenceResetScenarioTest.keepsTheInboundGapIfAResetOnTheConnectionIsRefused`.

**Cost.** None.
