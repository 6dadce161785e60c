# `audit` prints rejects that a crashed gateway never wrote

**Found by:** A model that tested the operator's tools.

**Symptom:** A gateway was killed in an outage, between its journal's fsync and the socket write. After a Logon at the backup and the gateway's
return, `audit` printed 148 rejects that the broker never got, and exited with 0. Their orders did not execute.

**Cause:** An `UnclosedEpoch` covers messages that were sent without a record, and not those that were recorded and not sent.

**Not fixed.** A crash just before the write and one just after it leave the same journal, so the trail cannot be exact. It could name the doubt.
No record says how far the socket was written, so that doubt would cover every response after the last one that the broker had confirmed,
and every crash in an outage would end in exit code 1. A narrow doubt needs a record of the written number after each write. Neither was built or tried.

**Test:** `TrailAmendmentTest.marksLastRecordOfCrashedGatewayAsInDoubt` is expected to fail.
