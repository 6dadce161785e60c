# Bug 195: `explain` and `history failovers` named the wrong node or cause

Found by a model that tested the running of the market.

**Symptom:** `explain` blamed the new leader for its predecessor's pause. A leader that stepped down and won again had the cause of an earlier election, or none.

**Cause:** A sample has the node's role at its end, so the silence that a follower had measured counted as a stage of the leader. A step-down did not set the election's cause.

**Fix:** `leader_silence` is never on a request's path. `Election.onStepDown` sets the cause and the start.

**Test:** `SlowRequestTest.namesTheFailoverAndNotTheSilenceThatTheNewLeaderHasMeasured` and `HandoverRuleTest.countsItsOwnStepDownAsTheCauseOfItsNextElection`.
