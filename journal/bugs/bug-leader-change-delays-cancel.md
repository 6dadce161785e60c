# A leader change restarted the timeout of cancel-on-disconnect

**Found by** a model that checked a record of clients' requests against every promise.

**Symptom.** A gateway was paused, and the leader was killed 2.5 s later. The gateway's orders traded until 5.4 s instead of 3 s.

**Cause.** A new leader counted each gateway's silence from its election.

**Fix.** It keeps the silence that the log confirms: the time since it last heard the gateway, applied a batch of it, or saw an outage. A gateway
that has a leader commits four batches a second. The follower's own silence alone would fire for a gateway that only the old leader heard.

**Tests.** In `GatewayLossScenarioTest`: `firesAtTheTimeoutAcrossALeaderChange` and `doesNotFireInALeaderChangeIfOnlyTheOldLeaderHeardTheGateway`.

**Cost.** None.
