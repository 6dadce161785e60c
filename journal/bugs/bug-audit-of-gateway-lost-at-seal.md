# `audit --date` misjudged the dates around a gateway that was lost at the seal

**Found by:** A model that tested the operator's tools.

**Symptom:** A gateway sent a reject and a notice in an outage on date D, was lost at the seal, and returned on D+1 while it still had the
session. The audit of D+1 exited with 1 for ever. If the epoch later ended in a takeover, that of D changed from 1 to 0 without gaining a line.

**Cause:** The seal's `UnclosedEpoch` follows the close, so D+1 owned it too. And any later `UnclosedEpoch` of the epoch replaced it, although the
records in between had become ordinary runs of D+1, which the reader of D does not take.

**Fix:** The record says that a seal stored it. D+1 ignores it, because its own records cover every doubt that remains. D replaces it only by one
with the same first number.

A model that tested this fix found that a date without any `NumberedRun` of the session cannot match late runs to its reports, and printed them with
34=0 and exit code 0. It now names that doubt. Taking the report indexes from the later file would end it, and is not built.

**Still open:** D stays in doubt, and D+1 has its notices and rejects. The reader of D could take the next file's runs. It would need to know where
the journal's records end, which a paused gateway marks nowhere, and to follow a run that grows across the seal and a reset within those
runs. It is not built.

**Test:** `TrailAmenderTest`, and `AuditAfterTakeoverTest.printsResponsesOfGatewayThatKeptTheSessionAcrossTheSeal`, whose last assertion is expected to fail.

**Cost:** One byte in a record of cluster version 4.
