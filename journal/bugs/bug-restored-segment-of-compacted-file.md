# A backup from before a compaction could not restore a lost report

Found by a model that tested consensus and storage, by reading.

**How it showed.** In an engine test, a compacted file was replaced with its segment from an earlier backup. The repair found none
of its records.

**Cause.** The file's name decided how it was read. Under its own name, the segment is deleted at the next start.

**Fix.** A compacted file whose header is followed by an intact record is read as a segment, and the repair compacts it again.
Keeping the segment under its own name was considered: that would also keep segments of a history that a forced recovery gave up.

**Test.** `ReportRepairTest.rebuildsCompactedFileThatWasRestoredFromItsFullSegment`.

**Cost.** One more read when records are taken from a compacted file for a repair or the archive.
