# A follower waited for ever for a history record that its peers had reclaimed

Found by a model, by reading, and shown in the simulator.

**How it showed.** A follower with a complete log lost its report segments while it lagged by two closes. It stayed `recovering`,
and its log grew without a snapshot.

**Cause.** Its next entry needed the order history. The peers had reclaimed that day, so none supplied the record, and none called it lost.
Only a gap in the log made a matcher download a snapshot.

**Fix.** While a read of the history waits for a repair, a member that answers without the record and without a loss is asked for a snapshot
beyond the applied index. A member that is behind refuses. Learners do the same.

**Test.** `OrderHistoryScenarioTest.replacesTheStateOfAFollowerWhoseLostHistoryThePeersHaveReclaimed`.
