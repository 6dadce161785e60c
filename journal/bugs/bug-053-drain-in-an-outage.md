# A drain in an outage ended before the matchers knew of it

**Found by** a model that tested outages, held cancels and drains.

**Symptom.** `drain-gateway` exited with 0 without a majority. After the runbook's restart, cancel-on-disconnect fired at
once.

**Cause.** The command waited for the sockets to close. The reconnect timeouts were only in the journal, and the new
process's registration precedes their replay.

**Fix.** A draining gateway counts each session in its status until the closing record is committed. So `drain-gateway` waits
for the majority, and exits with 3 after a minute. A gateway that stops before its drain has finished counts as failed, as
before.

**Tests.** `GatewayLossScenarioTest.finishesADrainOnlyOnceItsReconnectTimeoutsAreCommitted`.

**Cost.** A drain cannot finish without a majority.
