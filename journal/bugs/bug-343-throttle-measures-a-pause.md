# Bug 343: the quorum's throttle took a follower's pause for its rate

**Found by** a model that traced the refusals after one pause in [the run on separate machines](../measurements/limits-of-0.5.0-on-separate-machines.md).

**Symptom:** In a simulation at 60% of the capacity, the quorum's engine stood still for 1 s. When it resumed, the log almost stopped for 200 ms, the leader reported a backlog of 1.5 s, and requests waited for 283 ms.

**Cause:** The first rate was the bytes of one status over the time since the lag began. A new leader also counted no bytes for the entries of its predecessor that the quorum was still applying.

**Fix:** The measurement starts anew at the first progress after 400 ms without any, and at progress through such entries.

**Test:** `EntryProposerTest.doesNotTakeThePauseOfFastFollowersForTheirRate`.

**Cost:** The throttle starts about 100 ms later after a pause.

**What remains:** That run was not repeated, and this explains only a part of its 3 s. The rest is the design: while the quorum's engine lags, as in a snapshot, the venue admits 80% of that engine's rate.
