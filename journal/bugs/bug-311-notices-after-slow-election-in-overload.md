# Bug 311: a new leader took light firms for heavy ones in an overload

**Found by:** `OverloadScenarioTest.keepsSheddingThroughALeaderFailure` on b5bc8234.

**Symptom:** The three lightest firms got 8 to 36 refusals after an election of 0.4 s at twice the capacity. The first report took the failed assertion for the one on pending notices, but no run had any.

**Cause:** Only a leader counted the firms' requests, so a new one named the heavy firms from its first 150 ms. In those the gateways transmit the election's backlog, in equal turns of 16 requests, while
the records of their refusals take half of the engine. A light firm then had 32 requests, against an equal share of 26 to 30. So it was heavy for 1.2 s, lost its weight in the queue, and was shed.

**Fix:** Followers count too, and counts are halved every 500 ms also between the leader's intervals. A successor therefore starts with what its predecessor knew.

| seeds of that test that fail | before | after |
| --- | --- | --- |
| Followers at 60% of the leader's cost | 2 of 16 | not run |
| Followers at the leader's cost | 7 of 12 | 0 of 32 |

**Rejected:** A longer first interval after an election. The gateways' names would expire meanwhile, and a light firm's backlog would still be over half of a share.

**Test:** That test, whose followers now have the leader's costs, and `OverloadMonitorTest.namesNoLightFirmForItsBacklogAfterAnElection`.

**Cost:** A follower adds to one array element for each request, as the leader does under a backlog. It was not timed.
