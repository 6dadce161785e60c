# After an outage, new orders traded with orders whose cancellation was waiting

**Found by** a model that tested the fix of [a gateway's loss in an outage](bug-108-gateway-lost-in-an-outage.md).

**Symptom.** Sells arrived at one gateway across the end of an outage. They traded with an order whose held cancel had copies on running
nodes, whose gateway had restarted, or whose broker had disconnected with cancel-on-disconnect.

**Cause.** Each gateway resumed as soon as its own records were out. Copies, a registration and a long journal came later.

**Fix.** After an outage, the leader first grants a window for records only. That lasts while a reachable gateway reports an uncommitted
registration, held request or closing record, while copies are being committed, and for 0.3 s if a gateway is silent.

**Still open.** It ends after 1 s, so that one gateway's backlog cannot stop the venue. Later cancels still race with new orders.

**Tests.** `OverdueCancelScenarioTest`. Its case with a backlog of more than a second is expected to fail.

**Cost.** Orders resume up to 1 s later after an outage. A field in `GatewayStatus`. From cluster version 4.
