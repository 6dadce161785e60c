# `archive move --accept-data-loss` overwrote blocks that its directory still had

**Found by:** A model that read the fixes of the archive.

**Symptom:** The directory held an intact copy of a day, as after an interrupted move. The cluster then lost a block of that day,
and the next move replaced the copy with one that lacked the block.

**Cause:** `MoveTarget` wrote each day from the cluster alone.

**Fix:** `BlockMerger` takes the blocks that the cluster lacks from the earlier copy.

**Test:** `DirectoryArchiveTest.keepsBlocksOfEarlierCopyThatTheClusterHasLost`, and on real processes
`DamagedRecordsTest.keepsEarlierCopyOfLostBlock`.

**Cost:** None.
