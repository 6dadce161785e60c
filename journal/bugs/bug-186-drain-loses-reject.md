# Bug 186: A drain lost the Reject of a request that crossed its Logout

**Found by** a model that tested stock FIX engines.

**Symptom.** 8 of 31 malformed orders had no response.

**Cause.** Their Rejects were numbered after the Logout, where the engine reads nothing, and were then gap-filled.

**Fix.** After the Logout such a request gets a BusinessMessageReject, which a resend recovers.

**Test.** `ConfirmationScenarioTest.storesTheResponseToAMalformedRequestThatCrossesTheLogoutOfADrain`.

**What remains.** A failed connection still loses a Reject that was written to it. The interface has session messages gap-filled, and a BusinessMessageReject beside every Reject would be a second response.
`recoversTheResponseToAMalformedRequestAfterAFailedConnection` is an expected failure.

**Cost.** One stored message for each such request.
