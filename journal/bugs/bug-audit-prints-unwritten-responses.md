# `audit` prints rejects that a crashed gateway never wrote

**Found by:** A model that tested the operator's tools.

**Symptom:** A gateway was killed in an outage, between its journal's fsync and the socket write. After a Logon at the backup and the gateway's
return, `audit` printed 148 rejects that the broker never got, and exited with 0. Their orders did not execute.

**Cause:** An `UnclosedEpoch` covers messages that were sent without a record, and not those that were recorded and not sent.

**Fix:** A crash just before the write and one just after it leave the same journal, so the trail cannot be exact. The last `UnclosedEpoch` of an epoch
without a closing record now begins at its first late notice or reject. `audit` names those that it prints, and exits with 1.
A record of the written number after each write would narrow the doubt, but not end it.

**Test:** `TrailAmendmentTest.marksLastRecordOfCrashedGatewayAsInDoubt`, `TrailAmenderTest.doubtsLateResponsesOnlyWithinTheirUnclosedEpoch` and `AuditAfterTakeoverTest`.
On real processes, a broker that had stopped reading got 3,946 of 18,712 printed rejects, and `audit` named the doubt.

**Cost:** One state field of cluster version 4. After such a crash and move, `audit` also exits with 1 if the broker got every response.
