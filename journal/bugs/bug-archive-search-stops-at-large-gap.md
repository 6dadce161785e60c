# Intact archive blocks behind more than 512 KiB of damage counted as lost

**Found by:** A model that tested the operator's tools.

**Symptom:** With 1 MiB of a day's only file zeroed, 94 of 146 blocks were intact. `backup` and `archive move --accept-data-loss`
copied 13, and the move then deleted the file.

**Cause:** `BlockFinder` read at most 512 KiB from each probe of its binary search, and took an empty probe for the end of the file.

**Fix:** It reads on to the next block. It remembers long gaps, so that a destroyed file is read once and not for each of its blocks.

**Test:** `DirectoryArchiveTest.findsEveryIntactBlockBesideLargeGaps`. The tester's script holds.

**Cost:** The first search in a gap reads all of it.
