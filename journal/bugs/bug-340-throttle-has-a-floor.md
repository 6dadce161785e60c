# Bug 340: the quorum's throttle could not pace below ten full entries a second

**Found by** a model that checked the clients' record under faults, with followers whose engines were interpreted.

**Symptom:** Followers that applied 7,000 requests/s under a load of 20,000 fell behind without a bound. The leader admitted about 16,000/s, and its kill after 12 s stopped trading for 21.7 s.

**Cause:** The pause after an entry is at most 100 ms, and the commands that arrived meanwhile filled the next entry to 256 KiB. That also emptied the leader's queue just before the commit, so by reading
the gateways saw no backlog at the end of their rounds.

**Fix:** A paced entry holds at most what the paced log takes in 100 ms, and at least one command.

**Test:** `EntryProposerTest.limitsTheLagOfFollowersThatApplyAFullEntrySlowerThanTheLongestPause`.

**Cost:** One comparison for each entry. Above 2.6 MB/s the throttle is unchanged.

**What remains:** Two runs of that case on a host with five to seven runnable threads for each core had failovers of 0.7 and 3.3 s, but a light firm got 15 and 264 refusals, and outcomes after up to 0.9 and 6.3 s.
The lag is now an overload, with pending notices, in which the cancels alone probably exceeded those followers' rate. It was not repeated on a quiet host. A follower that needs over 400 ms for one entry counts as hung, and limits nothing.
