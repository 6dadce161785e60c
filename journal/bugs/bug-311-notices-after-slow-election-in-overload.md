# Bug 311: a slow election during an overload can cause pending notices

**Found by:** `OverloadScenarioTest.keepsSheddingThroughALeaderFailure` on b5bc8234. **Open and untraced.**

**Symptom:** 34 pending notices at twice the capacity, where one leader failure must cause none. The test also has 12 if the followers apply as slowly as the leader.

**State:** That commit differs from its neighbours by one region of the state, which changes only the simulation's timing. The test is unchanged and passes without that region,
so its pass is no proof. Run it on b5bc8234, or with `ApplyCost.FOLLOWER_SHARE` at 1, to trace it.

**Guess:** A heavy firm's cancels wait for about 1 s at an overload's onset, and the election adds 0.4 s, which reaches their deadline.
