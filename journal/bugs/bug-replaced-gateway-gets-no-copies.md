# A gateway on a replaced host got no copies of held cancels

**Found by** a model that tested the operator's tools.

**Symptom.** After the runbook for a replaced host, a neighbour held a cancel and lost its disk. The cancel had no outcome,
although the backup never stopped.

**Cause.** Of two gateways only the higher ID dialed, at the address that it had read at its start.

**Fix.** The lower ID dials too, after 0.5 s, until it has accepted a connection from the other. The process that started
last has the newest addresses. Dialing from both ends for good would make links replace each other after every break. Retired
gateways are no longer dialed.

**Tests.** `CopyHolderScenarioTest.copiesToABackupWhoseAddressHasChanged`.

**Cost.** Gateways must reach each other's admin ports in both directions.
