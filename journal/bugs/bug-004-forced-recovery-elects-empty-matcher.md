# A forced recovery elected an empty matcher

Found by a model that tested backup and restore.

**How it showed.** Two of three disks were lost. The survivor stalled for 0.3 s while the others downloaded its snapshot.
`force-recovery` exited with 0, and every order was unknown.

**Cause.** A forced matcher required only the longest log that it heard at that moment, and ignored a member whose disk had
stalled.

**Fix.** `SurvivingLogs` keeps the longest durable log that each peer has reported to this process, and a forced matcher
votes for nothing shorter. A second command clears that. The command also names the matchers that answered it, and nobody
votes before it has heard all of them, since their links may not be open yet. Only raising one position was not enough: a
forced matcher truncates a damaged log, so its own later report replaces its earlier one. `force-recovery MATCHER` now also
refuses beside a leader.

**Test.** `RecoveryGateTest.keepsSurvivingLogWhoseMemberStallsInForcedRecovery`, `givesUpSurvivingLogOnlyAtSecondCommand` and
`waitsInForcedRecoveryForMemberThatOnlyTheCommandHasReached`.

**Cost.** A second command if a matcher is lost after the others have heard it. `ForceRecovery` has a new field, which
earlier releases skip.
