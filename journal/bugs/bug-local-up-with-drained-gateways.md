# `local up` prints "Ready" while every gateway is drained

**Found by:** A model that tested the operator's tools.

**Symptom:** After the drain of the only gateway, `local up` exited with 0, and the FIX port refused connections.

**Cause:** It checked only that each gateway follows the leader.

**Fix:** It exits with 4 and names `drain-gateway --undo`. It still exits with 0 while trading is halted or suspended, where sessions are served.
In a suspension it prints the leader's note in place of "Ready". Exit code 4 would break the scripts of a restore, which start the gateways
with `local up` before `resume`, as the documented order requires.

**Test:** `RunningClusterTest.failsLocalUpWhileEveryGatewayIsDrained`, on real processes. `ForcedRecoveryTest.failsLocalUpWhileOrdersAreSuspended` checks the output, and its check of the exit code is expected to fail.

**Cost:** None.
