# An entry of the leader ended an outage, so new orders overtook held cancels

**Found by** a model that checked its record of requests against the promises.

**Symptom.** All gateways lost the matchers for 3 to 4 s. The first gateway back traded with orders whose cancels the other one held.

**Cause.** The wait for overdue cancels began only while no entry had been applied for 1 s. The leader's own ClientLost, or a new term's
first entry, counted as the outage's end, and the wait had expired when the gateways returned.

**Fix.** It also lasts while no batch of requests has been applied for 1 s.

**Test.** `GatewayPartitionScenarioTest` has fills without it.

**Open lead.** One control round of the finder had fills without a ClientLost, and no log. An election would explain it. So might
a gateway whose copies precede its first status, which was not examined.
