# `audit` exited with 0 while a lost gateway still had the session

**Found by:** A model that tested the operator's tools.

**Symptom:** A gateway sent a 380=4 reject and a pending notice in an outage, and was killed. After the outage, and before the broker's
next Logon, `audit` printed neither and exited with 0. For the rejected order it said that there was no stored report.

**Cause:** Only a Logon, `set-sequence`, a seal or a restart without a journal stored an `UnclosedEpoch`.

**Fix:** The matcher ends the list of a session's amendments with an `UnclosedEpoch` that it computes from its state: while the
session's gateway is lost, and from that gateway's restart until its journal is committed. Nothing is stored, so the doubt ends with
the gateway's return. Asking the gateway for its status would also cover the 3 s before it counts as lost, but `audit` needs only a matcher.
In those 3 s, as for a running gateway, the trail ends with what is committed.

**Test:** `TrailAmendmentTest.listsCurrentEpoch...` and `AuditAfterTakeoverTest.namesDoubtWhileLostGatewayStillHasTheSession`. That
class's set-up required exit code 0 from an `audit` in exactly this state, and now reads only its output.

**Cost:** None.
