# Cancel-on-disconnect never fires at a gateway that receives nothing

**Found by:** A model that checked its record of requests against the promises.

**Symptom:** A gateway's disk hung across an outage of 1.3 s. Its broker disconnected, and that broker's order traded 15 s later.

**Cause:** The gateway reads nothing from the matchers until its witness file is deleted, so it could not commit the disconnect. It still sent
statuses, so the leader never committed a ClientLost. A partition of only the matchers' direction had the same effect in the simulation.

**Fix:** A gateway is also lost if it reports that it does not hear the leader, and then commits nothing for `gateway_lost_timeout_ms`.
That time starts again after an outage, so that a stall of a disk that all nodes share cancels nothing.

**Test:** `UnresponsiveGatewayScenarioTest`. The reproduction holds on real processes.

**Cost:** Brokers that are still connected to such a gateway have their orders cancelled too, as at a cut-off one.

**Later finds:** New orders could [resume before the ClientLost](bug-orders-precede-client-lost.md), and
[a hung read of the journal](bug-hung-journal-read-prevents-cancel.md) still prevented it.
