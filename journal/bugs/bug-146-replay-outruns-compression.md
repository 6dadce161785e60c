# Bug 146: a replay writes reports faster than they are compressed

**Found by:** a model that tested the engine and its storage on real processes.

**Symptom:** Disks of 640 MiB held 164 MiB. After a clean restart a majority stopped with ENOSPC, and again at each start. With a budget instead of a small disk,
a small firm was suspended and its GTC order was cancelled.

**Cause:** The budget counts segments at their compressed size plus three uncompressed ones, but nothing held the writer to that. The compressor was paced, and refused to run below 64 MiB of free space.

**Fix:**

- The engine waits while the compressor's backlog exceeds one segment plus 1% of the disk budget. That holds in a replay, a catch-up and live trading, and on learners. The compressor is unpaced from half of that limit.
- It never waits while no compression can run, since a snapshot or a repair may need the next entry. Segments left from such a time are exempt, and the budget counts them in full.
- A compression needs free space only for its expected file and an eighth of a segment.
- A start deletes each uncompressed file after its snapshot whose bytes are all in the compressed one. That frees a disk that 0.4.0 has filled.
- `FileReclaimer` frees deleted files at once while less than 1 GiB beyond their size is free. Its steps of 2 MiB for each fsync can be slower than a replay.

**Rejected:** A snapshot that is due by report bytes, which shortens the replay but not a catch-up. A fixed limit of three segments, which would let one slow fsync of the compressor stall a leader with a large disk.

**Test:** `SegmentCompressionTest.aReplayWaitsForTheCompression`, and the two tests after it.

**Cost:** Beyond that limit, the log is applied no faster than one thread compresses: 200 to 300 MB/s of reports, or about a million requests a second.
