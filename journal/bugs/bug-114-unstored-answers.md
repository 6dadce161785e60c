# Near a storage budget, a resend gap-filled answers that the broker had received

Found by a model that ran the main job until the disk budget restricted firms.

**Symptom.** After two minutes of peak flow, a resend omitted up to 22,854 application messages. The ClOrdIDs of old refused cancels and replaces
led to no order, and a disconnect or a partition lost the outcome of a refused cancel.

**Cause.** Beyond a reserve of 10,000, a restricted firm's answers were sent but not stored. That was the only bound on its storage.

**Fix.** Every answer is stored. The bound is now a [suspension](../decisions/firm-suspension.md). The gateway's reserves and allowances and the matchers'
buffer of unstored answers are deleted. The engine keeps the old results for entries of cluster version 4, and a leader still forwards such an answer
to a gateway of release 0.3.0 whose subscription is live.

**Tests.** Four expected failures of `StorageLimitScenarioTest` now pass. `FirmSuspensionScenarioTest` compares a resend from 1 with every
message that a flooding firm received. `StorageBudgetTest` does so on real processes. `StorageSchedule` adds shortages to the seeds.

**Cost.** A firm that keeps sending loses its open orders. Several firms that keep sending take the usage to 95%, which restricts all firms.

**A late suspension.** The record of a gateway that was cut off cancelled later orders of the firm's other sessions. It now covers only its own session
(`cancelsNoLaterOrderForTheSuspensionOfAPartitionedGateway`).

**Valid cancels in an outage.** Each held cancel counted with all its fields, although the budget reserves room for its outcome. So a firm that only cancelled
its own orders was suspended. Now only the notice of an order's first cancel counts (`hasRoomForTheCancelsOfARestrictedFirm`).
