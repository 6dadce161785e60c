# A day with a lost archive block is not copied to other matchers (open)

**Found by:** A model that tested the fixes of orders and records.

**Symptom:** After the restore of a backup that lacks one block, that day had one copy, and `can-stop` refused every matcher.

**Cause:** `ArchiveWriter` writes a file in order, and waits for a block that no peer has.

**Fix:** None has been attempted. The writer must skip a block once every peer has answered that it lacks it, and needs the
size of their files to find the end. Refusing such a backup again would be worse: one lost block then fails every backup.

**Test:** `ArchiveTest.copiesDayWithLostBlockToReplacedDisk` is expected to fail. It has a replaced disk in place of the restore.
