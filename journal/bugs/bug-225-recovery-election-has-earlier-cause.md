# Bug 225: `history failovers` gives a forced recovery's election an earlier cause

- **Found by:** a model that tested the fix of bug 158, on real processes.
- **Symptom:** The election after the leader's move to the new term had the cause and the start of the previous one.
- **Cause:** A fence ended a term without starting a suspicion, which is what records both.
- **Fix:** `Election.observeFence` records a step-down at that time.
- **Test:** `RecoveryGateTest.confirmsWithoutGatewayOnEitherMemberAfterRecoveryThroughLeader`.
- **Cost:** None.
