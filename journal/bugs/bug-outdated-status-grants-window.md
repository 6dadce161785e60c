# After a short partition, an outdated status let orders precede held cancels

**Found by** a model that reran [an earlier fix](bug-copies-precede-first-status.md) on real processes.

**Symptom.** All gateways lost the matchers for under 2 s. Sells at one gateway then traded with an order whose cancel had its notice at another one.

**Cause.** The links survived, and first delivered the leader's statuses from the partition's start. Those granted the window that the leader
had withdrawn since, and the leader applies whatever it receives.

**Fix.** Each MatcherStatus already echoes the time of the gateway's latest status. A gateway now uses a window only once the recipient has echoed
the last status that was sent while it was not heard. Records do not wait. A limit on every status's age was rejected without a trial, because
it would stop trading on a slow link.

**Test.** `GatewayPartitionScenarioTest.appliesAHeldCancelFirstAlthoughAnOutdatedStatusGrantsAWindow`. On real processes, with proxies that stall the
links for 1.5 s and deliver the first segment 20 ms ahead of the rest, 12 of 12 rounds had fills before the fix, and 0 of 12 after it.

**Cost.** After a matcher's silence of over 250 ms, orders and Logons for it wait for up to one round trip. A failover to a matcher that was
heard throughout does not wait. Orders that were transmitted in the partition's first 250 ms remain in doubt, and can still execute.

**Later changes.** The rule now [covers a gateway's pause](bug-paused-gateway-uses-outdated-window.md), and
[exempts an echo under 750 ms old](bug-bursty-link-refuses-orders.md).
