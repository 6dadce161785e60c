# A second backup dropped the intact blocks behind lost ones

**Found by:** A model that tested the fixes of orders and records.

**Symptom:** Blocks 4 to 6 of 8 were lost. After a backup and a restore, the next `backup` and `archive move --accept-data-loss`
named only block 4, and omitted block 7.

**Cause:** The reader counts 4 KiB for each lost block and stops at the size of the file, but a copy had no gap for them.

**Fix:** A copy has 4 KiB of zeros for each lost block before an intact one.

**Test:** `DirectoryArchiveTest.leavesGapForEachLostBlock`.

**Cost:** 4 KiB per lost block.
