# After a Logon at the backup, `audit` lacked what the old gateway had sent last

**Found by:** A model that tested the operator's tools.

**Symptom:** A gateway sent a 380=4 reject and a pending notice in an outage, and stopped. The broker logged on at the backup, and
the gateway returned with its journal. `audit` exited with 0 without both, and had the last reports only as their repeats with 97=Y.

**Cause:** The state machine dropped every record of an epoch that had ended.

**Fix:** From cluster version 4 it keeps the frontier of an epoch that ends without a closing record (`FencedEpochs`). A late record
continues that frontier, and is stored as a `LateRun`, which only `audit` reads. The numbering and the resends do not change. A gateway
that was only paused names in its closing record the numbers that it never wrote, and `audit` omits those.

**Test:** `AuditAfterTakeoverTest`, `TrailAmendmentTest`, `TrailAmenderTest`.

**Cost:** Two state regions and a record type of cluster version 4. `audit` reads the trail once more if a late record numbered reports.

**Open:** What no surviving record has. `AuditAfterTakeoverTest.printsResponsesOfGatewayThatLostItsDisk` is expected to fail.

- A gateway must respond within 2 s even if it reaches no other node, so only its own disk can hold that response. Take two runs, in
  one of which the broker sends an order during the partition. Once the disk is lost, the venue's state is the same in both.
- A report leaves before its record. A gateway that dies just before the write and one that dies just after it leave the same state.

In that test the backup is reachable, so copies of the responses would decide it. They are not built.

`audit` exits with 1 there, whether or not anything is missing. The engine stores an `UnclosedEpoch` with the numbers in doubt, and
narrows or empties it when the gateway returns. It also does [before the next Logon](bug-audit-of-lost-gateways-session.md).
