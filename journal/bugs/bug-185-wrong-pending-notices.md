# Bug 185: Pending notices with a wrong state, and fills without the pending status

**Found by** models that reviewed the journal and the documented limits. The first case was reproduced on a running cluster.

| symptom | cause | fix | test |
| --- | --- | --- | --- |
| A notice had the quantities of a trade cancel that the broker had not received | A loaded order is ahead of the reports, and counted as unchanged if LeavesQty equalled OrderQty. A trade cancel restores that. | The load names the session's last trade cancel. Until that report is sent, a loaded order gets no notice. | `LateReportScenarioTest.includesNoUnsentTradeCancelInANotice` |
| A notice described a live order, and the outcome was "Unknown order" | A refused replace was an alias of a pending cancel without an order, and ended with that cancel's outcome. A duplicate then took its ClOrdID. | It gets its own entry. | `RefusedReplaceNoticeScenarioTest` |
| A fill had 39=1 after the notice of a resent replace | No resent replace counted as pending, because it may have had its outcome. | It counts if the gateway has all ClOrdIDs and lacks this one. | `LateResponderTest.marksAFillAsPendingAfterTheNoticeOfAResentReplace` |

**What remains.** A fill on a later connection lacks the pending status, which only the old connection's gateway knows. `ResetAfterNoticeScenarioTest.keepsThePendingStatusOnTheNextConnection` is an expected failure.
These ways out were judged by reading, and not built:

| way out | why not |
| --- | --- |
| The gateway keeps the amendments for its next connection | It serves only a reset at the same gateway. Any other Logon numbers the fill in the state machine, and a resend takes the status from that run. |
| The state machine marks the run when it numbers the fill | The held request is committed after the fill. It would have to read the session's unnumbered reports back from the store, in one step of unbounded length. |

**Cost.** In the first two cases the cancel's outcome is its first response, as in [bug 182](bug-182-cancel-without-notice.md).
