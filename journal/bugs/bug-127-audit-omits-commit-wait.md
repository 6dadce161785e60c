# `audit --explain` omitted the wait for the commit

**Found by:** A model that used the release as a venue would.

**Symptom:** With both followers paused, a broker waited 77 ms. The audit's times spanned 0.7 ms.

**Cause:** TransactTime is that of the log entry, which precedes the commit. No replica can put a commit time into a report, because each
learns of the commit at another time.

**Fix:** From cluster version 5, the gateway compares each request's receipt with the time at which it learns of the commit. Those of 20 ms or more
are summarized in one `CommitDelay` for each 250 ms, from which `audit` prints the upper bound `latest_commit_time`.

| other option | why not |
| --- | --- |
| A record for each slow request | It doubles the log's requests exactly when the log is slow. The summary is at most 176 bytes a second for each gateway. |
| A `FailoverDelay` with term 0 | Slow commits would evict the failovers from their ring, and one end time overstates a steady lag by the whole interval. |
| Recording only stalls of the commit position | It misses a steady lag, and time in the gateway's queues. |

**Tests:** `ClusterClientTest.recordsOnlySlowCommitsAndOnlyFromVersion5`, `DelayIndexTest` and
`RecordsTest.explainsTheWaitForACommitAlsoFromTheArchive`.

**Cost:** The gateway reads the receipt of each committed request, and the wall clock once for each commit. That was not measured.

**Not covered:** The time from the commit to the socket, as for a slow reader.

**Seeds and warm-up.** `CommitDelayChecker` requires a record for each slow acknowledgement in a seed's archive. The gateway's warm-up already submits two, after its outage.
