# After an outage, a sequence of disconnects kept the venue refusing orders

Found by a model that tested [the wait for an outage's cancels](bug-orders-precede-overdue-cancels.md), whose fix had caused it.

**How it showed.** Every 0.25 s, a broker of one gateway sent an order and closed its socket. After an outage of 1.5 s, the other gateway
refused every order for 19 s, until the last of them had left.

**Cause.** The gateway's first round began only when no session was settling. While the leader waits for records, an order is not transmitted, so its
session settles only at its deadline of 1.1 s. By then the next one had disconnected.

**Fix.** The first round waits only for the sessions that were settling when the leader began to wait.

**Test.** `DisconnectSequenceScenarioTest`.

**Cost.** A connection that ends during that wait is awaited only while the gateway's backlog shrinks.
