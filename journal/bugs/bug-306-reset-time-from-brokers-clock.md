# Bug 306: after 141=Y, a broker with a fast clock lost a fill with its Reject

**Found by:** a model that tested the fix of bug 142.

**Symptom:** The engine discarded a fill for its SendingTime, its Reject was lost, and the next Logon repeated nothing.

**Cause:** A completed reset stored the SendingTime of the broker's Logon as the lower bound of the venue's own SendingTimes.

**Fix:** It stores that Logon's log time, in one more cell for each session.

**Test:** `ConfirmationScenarioTest.repeatsAnOldReportAfterAResetIfTheBrokersClockIsAhead`.
