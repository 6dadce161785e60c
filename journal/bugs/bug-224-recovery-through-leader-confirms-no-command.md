# Bug 224: after a forced recovery through the leader of a bare majority, `apply-config` times out

- **Found by:** a model that tested the fix of bug 158, on real processes.
- **Symptom:** The procedure runs `apply-config` before the gateways start. It exited with 3 after 20 s, also on 0.4.0.
- **Cause:** Only a matcher whose gate had been forced confirmed commands without a gateway.
- **Fix:** So does each one whose leader's term a forced recovery has ended.
- **Test:** `RecoveryGateTest.confirmsWithoutGatewayOnEitherMemberAfterRecoveryThroughLeader`.
- **Cost:** None.
