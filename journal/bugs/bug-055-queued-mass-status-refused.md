# A healthy cluster refused queued mass status requests, and then answered them

Found by a model that tested the matching rules.

**How it showed.** Of 50 requests of a session with 40,000 orders, 48 got 380=4, and then all got their answers.

**Cause.** A request has no report until its turn, and after 1.1 s the gateway took that for an outage.

**Fix.** While the leader is linked, a committed mass status or SecurityList request leaves the gateway's queue without a
reject.

**Test.** `FairnessScenarioTest.refusesNoMassStatusRequestThatWaitsForItsTurn`.

**Cost.** Such a request has no time limit for its first report [while the matchers make progress](bug-late-mass-status.md).
