# Cancel-on-disconnect did not fire while a read of the gateway's journal hung

**Found by** a model that tested [the loss of a gateway without input](bug-gateway-without-input-is-never-lost.md).

**Symptom.** A gateway's disk hung while it read its journal back after an outage. Its broker disconnected, and that broker's order traded 15 s later.

**Cause.** The closing record waited behind the unread entries. The gateway heard the leader, so no ClientLost followed.

**Fix.** Once a read has taken 1 s, the gateway reports that it hears no matcher. The leader commits a ClientLost if it then commits nothing for
`gateway_lost_timeout_ms`. Stopping the gateway was rejected, because a stall of a shared disk would stop all of them.

**Tests.** `cancelsOrdersIfReadingTheJournalHangs` and `keepsOrdersIfReadingTheJournalStallsForLessThanTheTimeout` in
`UnresponsiveGatewayScenarioTest`. The finder's script holds in 3 of 3 runs on real processes.

**Cost.** A read of about 4 s also cancels the orders of that gateway's connected cancel-on-disconnect sessions. `status` still shows the gateway as `ready`.
