# A burst of late responses disconnected a session of a healthy cluster

Found by the simulation's seeds 3030003303 and 3030006298.

**How it showed.** A broker sent about 1,900 status requests at once. The seeds' small windows and buffers deliver about 1,000 reports a
second, so hundreds became late together. Their rejects exhausted a lease of 256, and the session was disconnected.

**Cause.** A gateway stops reading at 15/16 of the lease, but it answered the requests that it had already read without that limit. The
2 MiB of a session's requests fit in the last sixteenth of the default lease, but not of a small one.

**Fix.** While there is a leader, late responses stop at 15/16 too, and go on as the earlier ones are committed. Without a leader,
the documented disconnect remains.

**What remains.** The requests are still late, so they get 380=4 with a healthy majority. That is the response which is due within
2 s. Seed 3030006298 blamed such rejects on a slow disk of the minority, 1.5 s earlier. It now passes only because they
fall outside that window, so another seed may fail in that way. The first seed had the same rate without a fault of a matcher.

**Test.** `LateReportScenarioTest.keepsTheSessionIfItsLateRequestsOutnumberTheLease`. Both seeds pass. It was not shown on real processes.

**Cost.** With a small lease, such responses wait for a commit.
