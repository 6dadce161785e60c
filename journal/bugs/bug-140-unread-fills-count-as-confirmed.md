# Bug 140: Unread fills counted as confirmed

**Found by** a model that tested stock FIX engines.

**Symptom.** A scheduled reset lost 98 of 150 fills after the broker's own Logout, 140 of 300 of a slow reader, and 5 of 5 if it was enabled during the connection.

**Cause.** Any message three HeartBtInts later, or a Logout 2 s later, confirmed a report. Whether a reset needed a confirmation was fixed at the Logon.

**Fix.** Only a TestRequest's answer or 789 confirms, and every reset waives only that. See [the decision](../decisions/confirmation.md).

**Test.** `ConfirmationScenarioTest.takesNeitherHeartbeatsNorALogoutForAConfirmation` and `confirmsOnlyTheReportsBeforeATestRequestThatIsAnsweredLate`. Seeds with a scheduled reset now have brokers that do not read.

**Cost.** One TestRequest, its record and its answer per HeartBtInt of an active session. A Logout takes one more round trip, or 1 s if the broker does not answer.
