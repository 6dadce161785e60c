# A lease was skipped long after `sessions set-sequence`

Found by a model that tested the FIX session layer.

**How it showed.** A Logon was refused, and the operator set both numbers to 1. The second Logon after that was numbered 5,000,005.

**Cause.** The command kept the count of Logouts that were numbered ahead of a reset or a skipped lease.

**Fix.** Setting the outbound number clears it.

**Test.** `SequenceRepairScenarioTest.skipsNoLeaseForALogoutFromBeforeTheOperatorsNumbers`.

**Cost.** None.
