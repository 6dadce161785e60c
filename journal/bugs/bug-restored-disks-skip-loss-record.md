# Restored disks elected a leader, and no loss was recorded

Found by a model that tested forced recovery.

**How it showed.** A cluster of one on a copied directory, or three matchers on reverted volumes with emptied gateways,
served at once. `force-recovery` exited with 4, and IDs were issued again.

**Cause.** Only a forced election wrote `RecordDataLoss`, and these disks need no force.

**Fix.** While no gateway is reachable, the command has the leader append that entry.

**Test.** `ForcedRecoveryTest.recordsTheLossThroughALeaderOnlyWhileEveryGatewayIsStopped`.

**Cost.** A needless `force-recovery --accept-data-loss` with all gateways stopped suspends trading until `resume`.
