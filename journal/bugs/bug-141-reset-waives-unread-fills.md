# Bug 141: 141=Y and a retention of 0 dropped unread fills

**Found by** a model that reviewed the documented limits, and reproduced with QuickFIX/J.

**Symptom.** Five fills that were written to a failed connection never arrived after 141=Y, or after two closes.

**Cause.** Both used the delivered position, which only means written.

**Fix.** From cluster version 6 they use the confirmed position, for notices and rejects too. So does `sessions set-sequence` with a lower number. See [the decision](../decisions/confirmation.md).

**Test.** `ConfirmationScenarioTest`, `ReclaimScenarioTest.reclaimsTheRejectOnlyAfterItsConfirmation` and `ReportIndexTest.reclaimsExactlyTheReportsOfTheExpiredDay`.

**What failed.** A suspended firm's loop of resets stored about 100 bytes for each Logon. Its repeats are now waived once they are written.

**Cost.** 141=Y after a failed connection repeats up to one HeartBtInt of reports. A broker that never answers a TestRequest keeps all of its reports in the store.
