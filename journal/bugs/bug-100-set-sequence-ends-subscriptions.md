# `set-sequence --inbound` ended status subscriptions

Found by a model that tested the FIX session layer.

**How it showed.** After the command and a Logon without a reset, a halt was not reported.

**Cause.** The command shared the reset's code for reused inbound numbers, which also removed the subscriptions.

**Fix.** Only a reset removes them. The command now also cancels a due scheduled reset, which would have overridden the new
number.

**Test.** `SequenceRepairScenarioTest.endsSubscriptionsOnlyAtAReset`.

**Cost.** None. It applies from cluster version 4.
