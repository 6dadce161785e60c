# After a gateway's pause, an outdated status let orders precede held cancels

**Found by** a model that tested [the fix for partitions](bug-outdated-status-grants-window.md) on real processes.

**Symptom.** A gateway was paused just before an outage, and resumed just before its end. A sell that it received then traded with an order
whose cancel had its notice at another gateway.

**Cause.** The statuses that had waited in the socket counted as just heard. The gateway had sent no status during a silence, so it had no
echo to wait for, and used a window that was 1.8 s old.

**Fix.** The first GatewayStatus after 250 ms without one must be echoed too. The check reads the clock, because a pause can begin inside an
iteration of the event loop.

**Test.** `GatewayPartitionScenarioTest.appliesAHeldCancelFirstAlthoughTheSellersGatewayWasPaused`. On real processes, 12 of 12 rounds had
fills before the fix, and 0 of 12 after it.

**Cost.** After a gateway's pause of about 750 ms or more, its orders and Logons wait for one round trip.
