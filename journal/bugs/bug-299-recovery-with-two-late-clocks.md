# Bug 299: `force-recovery` repeats IDs if two clocks are behind (open)

**Found by** a model that ranked the documented limits of 0.4.0.

**Symptom.** A recovery raises the IDs to the microseconds since 2020, by the later of the leader's and the operator's clock. If a second recovery loses the
first one's entry, and both clocks show a time within the range that the first has used, it issues the same IDs.

**Cause.** The second recovery has the same state and the same clock readings as the first, and no disk that knows of it.

**Fix.** None. These options were analysed, and none was built.

- No rule that depends only on the state and the clocks can work: equal inputs give equal IDs. A fix needs randomness, and so is probabilistic.
- A random offset within today's 15 digits makes the usual case worse. With offsets up to 10^13 and 10^10 IDs in the lost history, two recoveries on
  the same day overlap about once in 500 cases even with correct clocks, where they never do today. An offset below the time between two
  recoveries avoids that, but that time is what is unknown.
- A random recovery ID beside the number keeps today's guarantee, and adds one for wrong clocks. It changes the text of OrderIDs, ExecIDs and
  trade IDs, so every report, export and lookup by ID must carry it. The session epochs in the ExecIDs of pending notices, the feed's sessions
  and the recovery's term come from the same clocks, and would each need it too. This is the fix left to try.

**Test.** `DataLossRecoveryTest.issuesOtherIdsAtASecondRestoreOfOneStateAtTheSameClockTime` is an expected failure.
