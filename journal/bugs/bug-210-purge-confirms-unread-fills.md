# Bug 210: A purge confirmed unread fills

**Found by** a model that tested the core.

**Symptom.** A fill and a status answer were written to a failed connection. After `firms purge` and a refused Logon, the fill did not repeat.

**Cause.** The purge went up to the delivered position, and confirmed everything before a purged report.

**Fix.** From cluster version 6 a purge confirms no report that it keeps. A repeat numbers all reports through the last purged one and sends them as a resend, which gap-fills the purged ones.
To stop at the confirmed position failed, and so did stopping at the first unconfirmed report that stays: neither freed anything of a flood that was never confirmed.
A session's change of firm or kind requires the confirmed position.

**Test.** `ReportRepairTest.purgeKeepsAnUnconfirmedReportAndContinuesBehindIt` and `ConfirmationScenarioTest.repeatsTheUnconfirmedReportsAmongPurgedOnes`.

**Cost.** Such a repeat uses a MsgSeqNum for each purged report.
