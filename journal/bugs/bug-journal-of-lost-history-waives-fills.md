# After a forced recovery, a gateway's old journal marked new fills as delivered

Found by a model that tested forced recovery, and one that tested the operator commands.

**How it showed.** A gateway kept its directory, and its broker never got three new fills. Also, a restored session counted
as logged on until its gateway started, so `apply-config` was refused, and with a retired gateway cancel-on-disconnect never
fired.

**Cause.** `RecordDataLoss` left the gateways' and sessions' epochs current. A sequence record of the lost history was
consistent with the new reports.

**Fix.** From cluster version 4 it fences every gateway, orphans its sessions as untrusted, and ignores their epochs' records.

A first fix left that out if every gateway ran and reported no lost entry. But a gateway knows no commit after a crash, and an old
one on a restored disk, so a fill still repeated without 97=Y. That fix also let the old records raise the inbound number. Their
BusinessMessageRejects were gap-filled, and so those requests got no response: a model that ran the simulation found that.

**Test.** `DataLossRecoveryTest.acceptsNoRecordOfTheLostHistory` and `asksAgainForRequestsWhoseResponsesOnlyTheJournalHas`, and
`DataLossScenarioTest.detectsLossBesideGatewayThatKnowsNoCommit`.

**Cost.** A running gateway stops, also if nothing was lost, and its open sessions continue as after the loss of its disk. A state
from before version 4 is recovered by the earlier rules, so its gateways' disks must be emptied, as the procedure says.
