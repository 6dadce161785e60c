# Bug 306: after 141=Y, a broker with a fast clock lost a fill with its Reject

**Found by:** a model that tested the fix of bug 142.

**Symptom:** The engine discarded a fill for its SendingTime, its Reject was lost, and the next Logon repeated nothing.

**Cause:** A completed reset stored the SendingTime of the broker's Logon as the lower bound of the venue's own SendingTimes.

**Fix:** It stores the log time of the reset's completion if that is earlier. That follows the first SendingTimes by one commit, which the bound's margin of 1 s covers except in an outage.

**Rejected:** The Logon's own log time, in a region of its own. It is exact, but adds replicated state. Its other timing exposed bugs 310 and 311.

**Test:** `ConfirmationScenarioTest.repeatsAnOldReportAfterAResetIfTheBrokersClockIsAhead`.
