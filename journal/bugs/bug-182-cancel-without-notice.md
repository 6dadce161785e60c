# Bug 182: Some cancels get no response during an outage

**Found by** a model that checked the brokers' records of fault runs. The missing notice is open.

**Symptom.** A broker repeats the ClOrdID of a live Day order in an outage, and cancels it. The cancel gets only its outcome, after the outage. The answer to a Logout came first.

**Cause.** A notice must have the true OrderID and quantities. If a close was committed just before the gateway lost its links, the second order is valid and the cancel names it; otherwise
it names the first. The gateway has the same input in both runs, so any notice is false in one of them. For an order that it has evicted or not yet loaded, it lacks the state.
Such a cancel left the session's queue when it was held, so the Logout took it for answered.

**Fix.** The answer to a broker's Logout waits up to 5 s for that outcome. The gateway then closes the connection without a Logout, and a resend recovers the outcome.
The venue's own Logout does not wait, because it carries the cause of an isolation or a stop.

The notice has no fix in the first case without a reachable matcher. The second needs the evicted orders on the gateway's disk.

**Rejected.** The gateway could mark the second order as a duplicate before it transmits it. That costs every order a lookup, and refuses a valid order whenever the gateway's reports lag behind a close.

**Test.** `sendsNoLogoutBeforeTheResponseToACancelWithoutANotice` and `closesWithoutALogoutIfACancelWithoutANoticeStaysUnanswered` of `ReusedClOrdIdNoticeScenarioTest`.
That class, `RefusedReplaceNoticeScenarioTest` and `LogonBacklogNoticeScenarioTest` have the expected failures for the notice.

**Cost.** Such a broker's Logout ends in its engine's timeout if the outage lasts.
