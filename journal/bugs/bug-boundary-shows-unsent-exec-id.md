# The boundary of a promotion names an ExecID that no broker received

**How it showed.** If a session's last surviving report was an OrderCancelReject, its row of `last-reports.csv` had an `exec_id`. That message has no
tag 17, so the broker could not find its boundary.

**Cause.** The engine numbers every report, and the row printed that number for every kind.

**Fix.** Only a row of the kind `execution` has an `exec_id`. Exports keep the number, which released versions already print, and which orders their rows.

**Test.** `StandbyTest.promotesLearnerAfterDrillAndRepeatsNoIdOrMsgSeqNum`.
