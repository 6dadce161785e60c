# Open: a committed mass status gets no response within 2 s

Found by a model that [made the checks strict](strict-checks.md).

**How it showed.** In the simulation only. In seed 20000463, a slow link delayed the reports and then the only matcher died. The
requests around the mass status got their notices, and it had nothing after 2.4 s.

**Cause.** `LateResponder.isReportOverdue` lets a committed mass status wait for its turn. It leaves the queue, so a later
outage cannot answer it either. A SecurityListRequest takes the same branch.

**Fix.** None was tried. The gateway could remember such a request until its first report, and reject it if the leader is lost.

**Test.** `MassStatusTimeoutScenarioTest`, expected to fail.
