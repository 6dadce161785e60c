# Open: a restored gateway image from an outage reuses MsgSeqNums

Found by a model that read the journal and the documented limits.

**How it showed.** In the simulation, the image is taken in an outage, the gateway then answers a TestRequest, and the image
is restored. The Logon reply has the Heartbeat's number.

**Cause.** Every disk is then as after an ordinary crash. [The argument](sequence-numbers.md#what-no-mark-can-detect) shows
that no behaviour is right for both.

**What was considered.** One further design, not built: a gateway that has journaled gives every report a record until it
commits a mark again, and a restart from such a journal skips the lease. That covers images from after the first journal
write, but not earlier ones. Every crash in an outage would skip 4,194,304 numbers, against the promise of exact numbering
with an intact disk.

**Test.** `SequenceRepairScenarioTest.reusesNoNumberAfterAGatewayDiskFromAnOutageIsRestored`, expected to fail.

**Cost.** An operator must empty a gateway's disk instead of restoring it.
