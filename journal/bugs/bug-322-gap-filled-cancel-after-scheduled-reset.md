# Bug 322: A gap-filled cancel executed after a later scheduled reset

**Found by** a model that tested FIX sessions on real processes. No release had it.

**Symptom.** A paused gateway had a cancel. The broker moved, gap-filled it or sent 141=Y, and saw the order open. After the close and its scheduled reset, the returning gateway's cancel was applied.

**Cause.** The fix of [bug 309](bug-309-gap-filled-cancel-after-later-reset.md) asked only for the kind of the last reset, and not whether that reset had ended the cancel's own connection.

**Fix.** A cancel without a notice is applied only if its epoch is the last before a scheduled reset. Any other is rejected.

**Test.** `SequenceRepairScenarioTest.rejectsAFencedCancelIfAnotherConnectionPrecedesTheScheduledReset`.

**Cost.** An accepted Logon that is abandoned before that reset takes an epoch, so the cancel is then rejected too.
