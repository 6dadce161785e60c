# Bug 310: the checker confuses the rejects of two identical status requests

**Found by:** seed 6000000039 of `LogonSimulationTest`, on 091af17f. **Open, and no fault of the product.**

**Symptom:** "A gap fill covers its number", for a BusinessMessageReject that the trace shows was repeated twice with 97=Y.

**Cause:** The broker sent two status requests for one order, each as 34=130, with a reset between them. Their rejects have the same body. `MessageRecorder` links a reject to the latest
request with its RefSeqNum, so the audit's resend of the first reject was linked to the second request, whose reject was never repeated.

**State:** The fix of bug 306 changed that seed's timing, and it now passes, with the seed and the checker unchanged. Another seed can show it again.

**Left to try:** Give a resent message the link of the earlier one with its body and MsgSeqNum, or identify a status request's reject by its body alone.
