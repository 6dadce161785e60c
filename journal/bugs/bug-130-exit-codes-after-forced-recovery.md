# Bug 130: `local up` and `force-recovery` exit with 0 although no order is accepted

**Symptom:** `local up` exited with 0 while trading was suspended. `force-recovery` exited with 0 and "there is no leader yet".

**Cause:** Both put the condition into their text only. For `local up` that was deliberate, because restore scripts start the gateways with it before `resume`.

**Fix:** `local up` exits with 4 and leaves the nodes running. `force-recovery` waits for a leader that has recorded the loss. It exits with 3 without
a leader, and with 1 without that record. It used to print any note of the leader as the result.

**Test:** `ForcedRecoveryTest`, on real processes. `LateLeaderRecoveryTest` has a leader that appears only after the command's first status query.

**Cost:** A restore script that runs `local up` before `resume` must accept code 4. The changelog says so.
