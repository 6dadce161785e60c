# A report segment was closed before its fsync

Found by a model that checked assumptions about outside systems.

**How it showed.** By reading only. Without direct I/O, Linux may not report a write-back error to a descriptor that is
opened later, so a snapshot could count on lost bytes.

**Cause.** `SegmentWriter` closed each full segment, and reopened it for the fsync of the next snapshot.

**Fix.** It syncs a segment before it closes it.

**Test.** `ReportRepairTest.syncsEachSegmentBeforeClosingIt`.

**Cost.** The same fsyncs, earlier, on the writer's thread.

**On a cluster.** A preloaded library followed the writes, syncs and closes of report segments. 0fc5799f closed one with unsynced writes, and the fix
none. No write-back error was injected.
