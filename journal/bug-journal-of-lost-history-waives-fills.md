# After a forced recovery, a gateway's old journal marked new fills as delivered

Found by a model that tested forced recovery, and one that tested the operator commands.

**How it showed.** A gateway kept its directory, and its broker never got three new fills. Also, a restored session counted
as logged on until its gateway started, so `apply-config` was refused, and with a retired gateway cancel-on-disconnect never
fired.

**Cause.** `RecordDataLoss` left the gateways' and sessions' epochs current. A sequence record of the lost history was
consistent with the new reports.

**Fix.** From cluster version 4 it fences every gateway, orphans its sessions as untrusted, and freezes their numbering.
Doing that always failed in the simulation, where a forced recovery loses nothing: pending notices were gap-filled and requests
got no outcome. So it is left out if every gateway is reachable and the leader's log holds the last commit that they report.
Gateways that run without knowing any commit, after a crash or on empty disks, pass that check too. Fencing them made seed 609
repeat reports although nothing was lost, so that case is open: `DataLossScenarioTest.detectsLossBesideGatewayThatKnowsNoCommit`.

**Test.** `DataLossRecoveryTest.acceptsNoRecordOfTheLostHistory` and
`DataLossScenarioTest.stopsRunningGatewayOnlyIfItHasSeenALostEntry`.

**Cost.** A fenced gateway stops, and its open sessions continue as after the loss of its disk. `RecordDataLoss` has a new
field. A state from before version 4 is recovered by
the earlier rules.
