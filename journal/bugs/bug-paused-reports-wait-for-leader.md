# A slow reader's committed orders had no response for a whole outage

Found by a model that tested the clients.

**How it showed.** A broker sent 6,000 orders without reading, and two of three matchers were paused. The broker then emptied its socket.
About 2,000 orders had no response until the outage ended, although the third matcher had their reports.

**Cause.** A committed request of a broker that is behind leaves the gateway's queue without a notice, and the paused report stream resumed only at a leader or candidate.

**Fix.** After 250 ms without a leader, `ReportSubscription` resumes a stream that was ever paused at the replicas, in turn. Every replica already serves subscriptions.

A model that tested this fix found that two sessions, which shared the gateway's rotation, each kept one of two replicas, also a lagging one.
Each now keeps a replica that makes progress, and otherwise tries all of them (`sendsTheReportsOfTwoSessionsBesideALaggingMatcher`).

**Still open.** With no such replica the request has no response. Keeping it queued for a notice would stop the input of every slow reader at 2 MiB, cancels included.

**Test.** `PausedReportsScenarioTest.sendsTheReportsFromTheOnlyRunningMatcher`; `respondsWhileNoMatcherRuns` is expected to fail. The finder's script holds on real processes.
