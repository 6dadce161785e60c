# A committed mass status got no response within 2 s

Found by a model that [made the checks strict](../decisions/strict-checks.md).

**How it showed.** In seed 20000463, a slow link delayed the reports and then the only matcher died. The requests around the
mass status got their notices, and it had nothing after 2.4 s. On real processes, none of 1,000 queued requests got a response
once the matcher was paused.

**Cause.** A committed mass status or SecurityList request may wait for its turn. It left the gateway's queue at its deadline,
or with a later request's answer, and was forgotten.

**Fix.** It moves to `WaitingMassQueries` until its first report, and gets a BusinessMessageReject after 1.1 s without progress.
Progress is a report of a mass query, or a SessionState which shows that the gateway has all of the session's reports. A
reject at the plain deadline would bring back the refusals by a healthy cluster. A model that tested outages got them from
the first version by pausing the gateway for 1.1 s, so the timeout now omits [the gateway's own delay](bug-104-cold-gateway-refuses-orders.md).

**Test.** `MassStatusTimeoutScenarioTest`, and `LateResponderTest` for the pause.

**Cost.** A waiting session queries the leader four times a second, or up to twenty behind a backlog. While the matchers work
through the same session's earlier requests, the first report still has no time limit.
