# Two designated successors split the vote in every term

**Found by** seed 8078000024 on b91df8d7.

**Symptom.** Two of five matchers resumed from a pause, and the leader failed 20 ms later. Four healthy matchers with equal logs elected nobody for over 1 s.
Matchers 0 and 2 campaigned within 20 µs of each other in three terms, and got one vote each.

**Cause.** The best-ranked member campaigns without a random delay, and the leader's designated successor wins a tie. The designation travels in the leader's Probes,
so members can know different ones. Only a new leader replaced it. Each split also doubles the election timeout.

**Fix.** A member forgets the designation when an election times out. The second term then ranks by index.

**Rejected.** A random delay for every campaign would lengthen each failover.

**Test.** `ElectionTest.electsALeaderInTheSecondTermAfterTwoSuccessorsHaveSplitTheVote` took five terms without the fix.

**What remains.** The first split, which costs one election timeout.
