# Bug 320: Failed Logons after a scheduled reset locked out a broker that sent 789=1

**Found by** a model that reviewed the documented limits.

**Symptom.** A broker resets on schedule, and its failed Logons raise its MsgSeqNum to the old one. Every later Logon got "A scheduled reset is due".

**Cause.** Only the MsgSeqNum decided whether a Logon follows a reset, although NextExpectedMsgSeqNum(789) shows it.

**Fix.** From cluster version 6, a Logon with 789=1 counts as the reset that is due. Its gap executes nothing, as for [any such Logon](bug-116-old-numbers-pass-for-reset.md).

**Test.** `SequenceRepairScenarioTest.takesAnyLogonThatExpectsTheFirstMessageForAScheduledReset`.

**What remains, and why.** Without 789, [the MsgSeqNum cannot decide](bug-reset-refused-after-failed-logons.md), in either direction. Each way out was tried in an earlier release, or undoes the other:

| case | way out | why not | expected failure |
| --- | --- | --- | --- |
| Failed Logons reach the old number | Remember the failed Logons | Another engine's Logon then made old numbers pass for a reset, and an unread Logon leaves no record. | `acceptsABrokerWhoseLogonsAfterAScheduledResetWereNeverRead` |
| An outdated number passes for the reset | Accept only MsgSeqNum 1 | One failed Logon would lock out every engine that resets on a schedule. | `takesNoOutdatedMsgSeqNumForAScheduledReset` |

**Cost.** None.
