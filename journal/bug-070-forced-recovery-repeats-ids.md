# A forced recovery issued IDs again

Found by a model that read the journal.

**How it showed.** By reading, in three cases: beside a matcher of fbf729a, with a leader whose clock is behind, and in
pending notices after many Logons.

**Cause.** The first records no loss. The new IDs come from the leader's clock. A notice's ExecID holds its session's epoch,
which jumps only to the seconds since 2020.

**Fix.** The command refuses while a matcher lacks cluster version 3, and sends its own host's time as a lower bound. The
third case is open: it needs a session with more Logons than seconds between two recoveries. An epoch has 31 bits, so a finer
unit would overflow within years; the ExecID would need a further part.

**Test.** `DataLossScenarioTest.derivesIdsFromTheCommandsClockIfEveryMatchersIsBehind` and `ForceRecoveryTest`.
`DataLossRecoveryTest.repeatsNoSessionEpochOfAnEarlierRestoreOfTheSameState` is expected to fail.

**Cost.** `ForceRecovery` has a new field, which earlier releases skip.
