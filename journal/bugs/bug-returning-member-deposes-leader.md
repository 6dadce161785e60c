# A matcher that returned from a partition deposed the leader

Found by a model that tested consensus and storage, by reading.

**How it showed.** In a simulation, the leader handed over when the returning member linked to it 500 ms after the followers.

**Cause.** A follower that reaches more members for 200 ms takes over, but redials can lie 500 ms apart.

**Fix.** The 200 ms begin 500 ms after the follower has gained a member.

**Test.** `HandoverRuleTest.keepsLeaderThatAReturningMemberLinksToLast`.

**Cost.** A leader that really cannot reach the returning member is replaced 500 ms later.
