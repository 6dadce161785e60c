# After an outage, new orders traded with orders whose cancellation was waiting

**Found by** a model that tested the fix of [a gateway's loss in an outage](bug-108-gateway-lost-in-an-outage.md).

**Symptom.** Sells arrived at one gateway across the end of an outage. They traded with an order whose held cancel had copies on running
nodes, whose gateway had restarted, or whose broker had disconnected with cancel-on-disconnect.

**Cause.** Each gateway resumed as soon as its own records were out. Copies, a registration and a long journal came later.

**Fix.** After an outage, the leader first grants a window for records only. That lasts while a reachable gateway reports an uncommitted
registration, held request or closing record, while copies are being committed, and for 0.3 s if a gateway is silent.

That wait first ended after 1 s, so later cancels still raced with new orders. It now lasts while the backlog makes progress:

- Requests that become late meanwhile extend a gateway's backlog, so it drains in rounds. The gateway stops asking once a round is not a
  tenth smaller than the previous one. One that commits nothing for 3 s is no longer awaited.
- Copies are awaited while those of requests from before the end of that wait keep being applied. Every replica sees this in the log, so it
  outlasts a leader change.
- A disconnected session whose requests are still settling counts too. A model that checked the brokers' record also found that case.

**Still open.** A cancel behind a backlog that no longer shrinks loses against later orders at other gateways. Such a backlog need never
end, so waiting for it would let one broker stop the venue. If the gateway stopped reading until it had caught up, the wait would end, but the
cancel would lose from the broker's socket instead. It cannot go first either, because a session's requests take effect in order.
The cancels of an unreachable gateway are unknown to the matchers, which cannot tell it from one that never returns.

**Tests.** `OverdueCancelScenarioTest`. Its `appliesACancelBehindAGrowingBacklogFirst` is expected to fail.

**Cost.** After an outage, all orders and Logons resume only once the slowest gateway has drained its backlog. A field in `GatewayStatus`. From
cluster version 4.
