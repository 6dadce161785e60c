# One lost archive block failed every backup and move

**Found by:** A model that tested the fixes of storage and records.

**Symptom:** With 8 bytes of a reclaimed day's file damaged on every matcher, both commands exited with 3.

**Cause:** Only a wholly missing file counted as lost.

**Fix:** If every matcher has reclaimed the day and answers that it lacks the block, a backup copies the other blocks
and names the loss. A move does so with `--accept-data-loss`.

**Test:** `DamagedRecordsTest.copiesOtherBlocksOfDayWithLostBlock`.

**Cost:** One flag in `ClosedDayInfo`.
