# A hung follower filled the other matchers' disks

Found by a model that tested consensus and storage.

**How it showed.** On disks of 640 MiB, one follower's fsync hung. A healthy matcher stopped with 453 MiB of log beside 186
MiB of state, and could not restart.

**Cause.** Every matcher kept up to ten cycles of log for a member that it heard, while the storage budget counts 1.25.

**Fix.** Log beyond 1.25 cycles stays only while the disk has room for an image, half a cycle and five segments. Otherwise
`SnapshotManager` drops it at once, and takes and publishes a due snapshot without waiting for its turn, a recovery or a
download. This covers every member that does not advance, so there is no rule for a stalled disk.

**Test.** `CatchUpTest.dropsLogOfHungFollowerBeforeOtherDisksFill`.

**Cost.** On nearly full disks, a lagging member needs a snapshot sooner, and its download or a backup can be cancelled and
repeated.
