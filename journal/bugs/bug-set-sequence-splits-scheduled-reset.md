# `sessions set-sequence` left half of a scheduled reset

Suspected by a model that tested the FIX session layer, and reproduced by the model that fixed it.

**How it showed.** After the close, `--inbound 1` was accepted. The broker, which had reset, got a Logon reply numbered 4.

**Cause.** Either number cancelled the due reset, and the other kept the previous day's value.

**Fix.** From cluster version 4 the command needs both numbers while a reset is due. Inferring the other was rejected: a wrong inbound
number of 1 makes the broker resend the previous day's cancels.

**Test.** `SequenceRepairScenarioTest.refusesToSetOnlyOneNumberWhileAResetIsDue`.

**Cost.** A script that sets one number between the close and the next Logon exits with 4.
