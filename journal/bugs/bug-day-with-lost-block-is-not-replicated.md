# A day with a lost archive block was not copied to other matchers

**Found by:** A model that tested the fixes of orders and records.

**Symptom:** After the restore of a backup that lacks one block, that day had one copy, and `can-stop` refused every matcher.
Damage behind a lost block was never repaired either.

**Cause:** `ArchiveWriter` writes a file in order, and waited for a block that no peer has.

**Fix:** An answer without a block carries the size of the peer's file. Once every peer has answered so for 4 s, the writer of a
reclaimed day leaves a gap and goes on to the end of the largest file. The result replaces the matcher's own file only if it has
gained a block and met no read error (`keepsFileWhoseUnreadableBlockMayBeTheOnlyCopy`). The job stays, so a copy that appears later fills the gap. Refusing such a backup would have been worse: one lost
block then fails every backup.

**Test:** In `ArchiveTest`: `copiesDayWithLostBlockToReplacedDisk`, `copiesDayWithLostEndFromItsOnlyHolderAndRepairsItLater` and
`repairsBlockBehindLostBlock`. The tester's script holds on real processes.

**Cost:** A file with a gap is read and written again at doubling intervals.
