# A gap-filled cancel executed after a status answer had shown its order open

**Found by** a model that reviewed changed tests.

**Symptom.** In an outage, a gateway sent the copy of a cancel and crashed before its journal write, so the broker got no notice. The gateway restarted
while the copy's holder was down. The broker logged on, gap-filled the cancel and saw the order open. The holder returned, and the order was cancelled.

**Cause.** The fix of [bug 68](bug-068-restored-gateway-image.md) took every journal that ends in an outage for a possible disk image. It skipped the
reserved sequence range, and also kept the epoch's copies valid after the next Logon.

**Options,** compared by reasoning:

| option | effect on a block image from an outage | verdict |
| --- | --- | --- |
| Remove the outage phases | It reuses MsgSeqNums again, and so does a file copy on a file system without creation times. | It deletes about 100 lines and saves a skip, but a skip only costs time, and a reused number is wrong. |
| Send a copy only after its journal write | None | Every notice would wait for two fsyncs in series, and a gateway with a hung disk could pass no cancel on. |
| Keep the skip, and drop the copies at the Logon | It loses a cancel only if all copies are also unreachable at the Logon. | Chosen. It removes one rule, and costs nothing on an intact disk. |

**Fix.** From cluster version 5, a Logon after the replay of an intact journal ends all of that epoch's ranges of unsettled inbound numbers.
It still waits for the reachable copies first, so their outcomes precede any status answer.

**Tests.** `HeldOutcomeScenarioTest.dropsALateCopyWhoseNoticeTheIntactJournalLacks` is back unchanged, and the checker no longer excuses such a cancel.

**Limits.** `OutageImageScenarioTest.appliesALateCopyWhoseNoticeTheImageLacks` is now an expected failure, as part of the known issue of block images, as [a trade-off](../decisions/indistinguishable-cases.md#a-late-copy-after-a-block-image-of-the-gateways-disk).
If the journal is lost or unreachable at the Logon too, nobody can tell whether the notice left, and the cancel may be overtaken as documented.
