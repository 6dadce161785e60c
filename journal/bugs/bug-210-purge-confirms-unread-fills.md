# Bug 210: A purge confirmed unread fills

**Found by** a model that tested the core.

**Symptom.** A fill and a status answer were written to a failed connection. After `firms purge` and a refused Logon, the fill did not repeat.

**Cause.** The purge went up to the delivered position, and confirmed everything before a purged report.

**Fix.** From cluster version 6 it stops at the confirmed position. A session's change of firm or kind requires that position too.

**Test.** `ReportRepairTest.purgeSparesTheReportsThatAreWrittenButUnconfirmed`.

**Cost.** A purge frees nothing of a firm that has answered no TestRequest.
