# New orders resumed just before cancel-on-disconnect fired

**Found by** a model that tested [the loss of a gateway without input](bug-gateway-without-input-is-never-lost.md).

**Symptom.** A gateway's disk hung across an outage, and its broker disconnected. In 4 of 14 rounds, trading resumed 0.1 s before the ClientLost,
and that broker's order traded. A higher `gateway_lost_timeout_ms` widened the gap.

**Cause.** Two timers raced: the wait for a gateway that commits nothing ended after 3.3 s, whatever that setting was.

**Fix.** That wait is longer by `gateway_lost_timeout_ms` while the gateway serves a cancel-on-disconnect session, which its ClientLost ends.
It does not depend on the reported input loss, which pauses on each new link.

**Tests.** `UnresponsiveGatewayScenarioTest.cancelsOrdersBeforeTradingResumesIfALaterReadOfTheJournalHangs` and
`OverdueCancelTrackerTest.boundsTheWaitForAClientLostThatIsNeverCommitted`. On real processes, the finder's script had fills in 7 of 16 rounds before the fix,
in 0 of 16 after it, and in 0 of 4 with a timeout of 6 s.

**Cost.** With such a gateway, trading resumes 0.3 s after its ClientLost, and at most `gateway_lost_timeout_ms` later than before.
