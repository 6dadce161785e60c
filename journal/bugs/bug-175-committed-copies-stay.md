# Bug 175: committed copies and journal entries were never dropped under a backlog

**Found by:** A model that tested overloads.

**Symptom:** One firm's flood took each matcher's directory to 690 MiB with a budget of 600. After its gateway's crash, another firm's Logon at the backup took 34 s.

**Cause:** A holder deleted its copies, and a gateway its journal, only when all of them were committed. A Logon waited until each holder had forwarded its whole file.

**Fix:** The [credit](../decisions/backlog-credit.md) keeps holds rare and the uncommitted part short. A holder skips the writes that the gateway has reported as committed, but
only while every stored copy is from that process. `FileCompaction` replaces either file with its rest once 8 MiB are obsolete. The formats are unchanged.

A batch that the gateway reads back from its journal carries its stream position in its ID. Without one, it kept all later copies from being skipped.

A compaction's rename must be durable before the next copy is confirmed, also if the holder has restarted in between. So each process syncs the directory at its first write.

A matcher's copies treat what the data directory leaves of the disk budget like the file system's free space, and take at most half. Subtracting them from the budget
instead would count an outage's backlog twice, and could suspend a firm for it.

**Not done:** A Logon still waits for the uncommitted copies of other sessions. Only an outage leaves many of those. No file is compacted while over 32 MiB are
uncommitted, because its writes wait for the copy. After an outage of 5 s under a continuing flood, the journal so reached 418 MB. Segment files would end that.

**Test:** `CopyCompactionTest`, with the expected failure for a large backlog, and `RecordStreamTest.dropsTheCommittedEntriesOfAStandingBacklogAndKeepsTheOthers`.

**Cost:** Up to half as many bytes written again. A compaction delays the file's next write by a copy of up to 32 MiB.
