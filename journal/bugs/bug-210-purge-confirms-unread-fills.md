# Bug 210: A purge confirmed unread fills

**Found by** a model that tested the core.

**Symptom.** A fill and a status answer were written to a failed connection. After `firms purge` and a refused Logon, the fill did not repeat.

**Cause.** The purge went up to the delivered position, and confirmed everything before a purged report.

**Fix.** From cluster version 6 it stops at the first unconfirmed report that it keeps. To stop at the confirmed position failed: it freed nothing of a flood that was never confirmed. A session's change of firm or kind requires the confirmed position.

**Test.** `ReportRepairTest.purgeStopsAtAnUnconfirmedReportThatStays`.

**Cost.** A purge frees nothing behind an unconfirmed report on an accepted order.
