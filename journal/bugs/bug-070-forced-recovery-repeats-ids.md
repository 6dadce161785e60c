# A forced recovery issued IDs again

Found by a model that read the journal.

**How it showed.** By reading, in three cases: beside a matcher of fbf729a, with a leader whose clock is behind, and in
pending notices after many Logons.

**Cause.** The first records no loss. The new IDs come from the leader's clock. A notice's ExecID holds its session's epoch,
which jumps only to the seconds since 2020.

**Fix.** The command refuses while a matcher lacks cluster version 3, and sends its own host's time as a lower bound. In the
third case the epochs after two recoveries overlap. An epoch has 31 bits, so a finer unit would overflow. The ExecID therefore
names the recovery's first epoch and the distance from it apart.

**Test.** `DataLossScenarioTest.derivesIdsFromTheCommandsClockIfEveryMatchersIsBehind`,
`repeatsNoExecIdOfANoticeAfterMoreLogonsThanSeconds` and `ForceRecoveryTest`.

**Cost.** `ForceRecovery` has a new field, which earlier releases skip. A stored notice has 4 more bytes.
