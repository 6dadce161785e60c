# A fill lacked its pending status after many notices, or after a reset

**Found by** the checker in six overload runs, and by a model that checked a record of requests.

**Symptom.** A cancel had its notice and no outcome, but a partial fill of its order had 39=1 instead of 39=6. That happened after 8,192
notices for unacknowledged orders, and after 141=Y on the same connection.

**Cause.** `PendingAmendments` keyed an unacknowledged order by its handle in the order cache. A rejected order frees its handle without a trace, so no
entry could be removed before all were answered, and a limit bounded the leak. A reset starts a new cache and new inbound numbers, so both
the handles and the numbers lost their meaning.

**Fix.** The key is the order's inbound MsgSeqNum, which its acknowledgement and its reject both carry. Each entry ends with its own outcome, and the limit
is gone. After a reset, the previous epoch's amendments judge the reports through the Logon's `lastReportIndex`. The closing record follows
every request of that epoch and precedes the Logon, so none of them is pending after that report.

**Tests.** `PendingAmendmentsTest` and `ResetAfterNoticeScenarioTest`.

**Limit.** An entry takes 50 bytes of the gateway's buffer budget. While that is exhausted, a connection adds entries only up to 4 KiB.
