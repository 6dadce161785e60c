# Bug 182: Some cancels get no response during an outage

**Found by** a model that checked the brokers' records of fault runs. It is open.

**Symptom.** A broker repeats the ClOrdID of a live Day order in an outage, and cancels it. The cancel gets only its outcome, after the outage, and the answer to a Logout can come first.

**Cause.** A notice must have the true OrderID and quantities. If a close was committed just before the gateway lost its links, the second order is valid and the cancel names it; otherwise
it names the first. The gateway has the same input in both runs, so any notice is false in one of them. For an order that it has evicted or not yet loaded, it lacks the state.

**Fix.** None. The first case has none without a reachable matcher. The second needs the evicted orders on the gateway's disk. The Logout could wait for the outcome, but
stock engines disconnect after 2 s, and the wait must not delay an isolation or a stop. A resend recovers the outcome either way.

**Test.** `ReusedClOrdIdNoticeScenarioTest` and `LogonBacklogNoticeScenarioTest` have an expected failure for each case, and for the Logout.
