# `history outages` showed a recovery of 35 ms for one of 49 s

Found by a model's stress test.

**Cause.** The gateway's `IncidentRecorder` ended a recovery after 1 s without a late response. In a long outage no request waits, so when
the leader returns, the first one to become late does so after the response deadline of 1.1 s, however large the backlog is.

**Fix.** A recovery ends after 2 s without a late response, by when every request must have had a response, and not while the leader still
admits only records. Both times are now in `Deadlines`.

Reading the recorder showed two more faults, which the same change fixes:

- An outage that began during a recovery left that recovery unrecorded, and took its late responses.
- The late responses of an overload counted towards the next outage.

**Test.** `OutageHistoryScenarioTest` compares the history with the brokers' record. Before the fix, an outage of 12 s had a recovery of 0 for one of 4.8 s.
