# Bug 141: 141=Y and a retention of 0 dropped unread fills

**Found by** a model that reviewed the documented limits, and reproduced with QuickFIX/J.

**Symptom.** Five fills that were written to a failed connection never arrived after 141=Y, or after two closes.

**Cause.** Both used the delivered position, which only means written.

**Fix.** From cluster version 6 they use the confirmed position, for notices and rejects too. So does `sessions set-sequence` with a lower number. See [the decision](../decisions/confirmation.md).

**Test.** `ConfirmationScenarioTest`, `ReclaimScenarioTest.reclaimsTheRejectOnlyAfterItsConfirmation` and `ReportIndexTest.reclaimsExactlyTheReportsOfTheExpiredDay`.

**What failed.** A loop of resets stored about 100 bytes for each Logon, and a record for each run of rejects. The first fix waived the repeats of a suspended firm, and those beyond 64 runs.
A model showed that two resets then lost 136 of 200 unread rejects. Now such a reset keeps the runs of the previous one (`KeptRuns`), so it waives and stores nothing.
`repeatsEveryUnconfirmedRejectAtEveryResetAndStoresItOnce` replaces the test that asserted the waiver.

**What remains.** One reset numbers at most 65,536 runs of notices and rejects, to bound its work. `EndOfDayTest.repeatsEveryLocalMessageOfMoreThan65536RunsAfterAReset` is an expected failure.
These ways out were judged by reading, and not built:

| way out | why not |
| --- | --- |
| No bound | Each run stores about 100 bytes in one step, so one broker could stop every firm for as long as it likes. |
| Keep the runs in place, as after a second reset | Their numbers continue the old sequence. That needs an offset for each numbering in the resend, the audit trail and the archive. |
| Refuse such a reset | An engine that always sends 141=Y could never log on again. |

**Cost.** 141=Y repeats up to one HeartBtInt of reports. A loop of resets with fewer than 8 runs and 1,024 unconfirmed reports stores about 100 bytes for each run and Logon. A broker that never answers a TestRequest keeps all of its reports in the store.
