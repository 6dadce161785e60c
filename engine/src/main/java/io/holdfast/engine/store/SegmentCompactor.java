package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import java.util.Collection;
import java.util.Map;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Compacts the segments that a reclaim pass has kept, and then those with many purged records, as the last stage of one
 * snapshot. The files are local to the replica and take effect with that snapshot, so a crash before it is retained
 * only leaves files to delete.
 */
public final class SegmentCompactor {
    private static final int MESSAGES_PER_READ = 128;

    private final Disk disk;
    private final Worker worker;
    private final StoreConfig config;
    private final ReportStore store;
    private final RetainedLocators retainedLocators;
    private final long logIndex;
    private final long pass;
    private final PurgedSegments purgedSegments;
    private Runnable onDone = () -> {};
    private boolean isScanning;
    private boolean isPurging;
    private boolean isAborted;
    private boolean hasSkippedSegment;

    /** Must be created in the state that the snapshot at {@code logIndex} captures. */
    public SegmentCompactor(
            Disk disk,
            Worker worker,
            StoreConfig config,
            ReportStore store,
            RetainedRecords.Factory scanFactory,
            long logIndex) {
        this.disk = disk;
        this.worker = worker;
        this.config = config;
        this.store = store;
        SegmentTable segments = store.getSegments();
        this.retainedLocators = new RetainedLocators(
                scanFactory,
                config.segmentSize(),
                segments.streamLiveSegments()
                        .takeWhile(index -> index < segments.getSweptSegmentCount())
                        .toArray());
        this.purgedSegments = new PurgedSegments(disk, config, store);
        this.logIndex = logIndex;
        this.pass = store.getSegments().getFinishedPass();
    }

    /** Requires the segments to be on disk. */
    public void startCompaction(Runnable onDone) {
        this.onDone = onDone;
        isScanning = true;
    }

    /** Submits no more tasks and never calls {@code onDone}. */
    public void abort() {
        isAborted = true;
    }

    /** Tells whether segments with purged records are left to the next snapshot, to bound the disk space that this one takes. */
    public boolean needsNextSnapshot() {
        return purgedSegments.hasReachedLimit();
    }

    public int doWork() {
        if (isPurging && !isAborted) {
            continuePurging();
            return 1;
        }
        if (!isScanning || isAborted) {
            return 0;
        }
        // A later pass drops references that the snapshot still has, and is followed by a snapshot of its own.
        if (store.getSegments().getStartedPass() != pass || store.getCompactedPass() == pass) {
            isScanning = false;
            isPurging = true;
        } else if (!retainedLocators.hasNextWindow() || retainedLocators.scanWindow()) {
            isScanning = false;
            compactNextSegment();
        }
        return 1;
    }

    private void compactNextSegment() {
        Map.Entry<Long, LongHashSet> entry = retainedLocators.pollSegment();
        if (entry == null && retainedLocators.hasNextWindow()) {
            isScanning = true;
        } else if (entry == null) {
            if (!hasSkippedSegment) {
                store.setCompactedPass(pass);
            }
            isPurging = true;
        } else {
            worker.submit(
                    new RewriteTask(entry.getKey(), entry.getValue(), /* purgedBytes= */ 0, this::compactNextSegment));
        }
    }

    private void continuePurging() {
        if (!purgedSegments.hasSegment()) {
            isPurging = false;
            onDone.run();
            return;
        }
        long segmentIndex = purgedSegments.getSegmentIndex();
        long purgedBytes = store.getSegments().getPurgedBytes(segmentIndex);
        Runnable resume = () -> isPurging = true;
        Worker.Task listing = purgedSegments.continueListing(
                locators -> {
                    if (!isAborted) {
                        worker.submit(new RewriteTask(segmentIndex, locators, purgedBytes, resume));
                    }
                },
                position -> {
                    if (!isAborted) {
                        store.markMissingRecord(position);
                        resume.run();
                    }
                });
        if (listing != null) {
            isPurging = false;
            worker.submit(listing);
        }
    }

    private final class RewriteTask implements Worker.Task {
        private final long segmentIndex;
        private final Collection<Long> locators;
        private final @Nullable FileExtent source;
        private final long purgedBytes;
        private final Runnable onRewritten;
        private @Nullable FileExtent result;
        private final MessageBatch batch = new MessageBatch(disk, config.segmentSize(), MESSAGES_PER_READ);

        /** {@code purgedBytes} is 0 for a reclaimed segment. */
        RewriteTask(long segmentIndex, Collection<Long> locators, long purgedBytes, Runnable onRewritten) {
            this.purgedBytes = purgedBytes;
            this.onRewritten = onRewritten;
            this.segmentIndex = segmentIndex;
            this.locators = locators;
            this.source = store.files.findReplacement(segmentIndex);
        }

        @Override
        public void run() {
            long[] sortedLocators =
                    locators.stream().mapToLong(Long::longValue).sorted().toArray();
            boolean isCompressed = purgedBytes > 0 && purgedSegments.compressesFiles;
            FileExtent file = new FileExtent(
                    SegmentFormat.getCompactedPath(logIndex, segmentIndex, isCompressed),
                    CompactedSegmentWriter.computeFileLength(sortedLocators)
                            + (purgedBytes > 0 ? PurgedSegments.SPARE_BYTES : 0));
            if (source != null && isSourceAsGood(source, file)) {
                result = source;
                return;
            }
            result = isCompressed ? writeCompressedFile(file.path(), sortedLocators) : writeFile(file, sortedLocators);
            if (result == null) {
                disk.deleteFile(file.path());
            } else {
                disk.syncDirectory(SegmentFormat.DIRECTORY);
            }
        }

        /** The retained records of a closed day only become fewer, so an equal length means equal records. */
        private boolean isSourceAsGood(FileExtent current, FileExtent file) {
            return current.path().equals(file.path())
                    || (SegmentFormat.isCompressed(current.path())
                            ? purgedBytes == 0 && current.length() <= file.length()
                            : current.length() == file.length());
        }

        /** Returns null if a record is damaged. */
        private @Nullable FileExtent writeFile(FileExtent file, long[] sortedLocators) {
            try (CompactedSegmentWriter writer = new CompactedSegmentWriter(disk, config, file.path())) {
                writer.writeIndex(segmentIndex, sortedLocators);
                if (!tryReadRecords(sortedLocators, writer)) {
                    return null;
                }
                writer.finishFile(file.length());
                return file;
            }
        }

        /** Returns null if a record is damaged. */
        private @Nullable FileExtent writeCompressedFile(String path, long[] sortedLocators) {
            RecordSet keptRecords = new RecordSet();
            return tryReadRecords(sortedLocators, keptRecords)
                    ? new FileExtent(
                            path,
                            new CompressedSegmentWriter(disk, config).writeRecords(path, segmentIndex, keptRecords, 0))
                    : null;
        }

        private boolean tryReadRecords(long[] sortedLocators, RecordHandler handler) {
            RecordFormat format = new RecordFormat();
            UnsafeBuffer record = new UnsafeBuffer(new byte[RecordFormat.MAX_SIZE]);
            for (int start = 0; start < sortedLocators.length; start += MESSAGES_PER_READ) {
                readBatch(sortedLocators, start);
                if (batch.isDamaged()) {
                    return false;
                }
                for (int i = 0; i < batch.getMessageCount(); i++) {
                    format.encodeRecord(record, sortedLocators[start + i], batch.getBuffer(), batch.getOffset(i));
                    handler.onRecord(sortedLocators[start + i], record, 0);
                }
            }
            return true;
        }

        private void readBatch(long[] sortedLocators, int start) {
            batch.clear();
            for (int i = start; i < Math.min(start + MESSAGES_PER_READ, sortedLocators.length); i++) {
                batch.addStoredMessage(sortedLocators[i], source);
            }
            batch.readFromDisk();
        }

        @Override
        public void onComplete() {
            if (isAborted) {
                return;
            }
            if (result == null) {
                // The segment stays as it is, and the next snapshot compacts it.
                hasSkippedSegment = true;
                store.markDamagedRecord(batch.getDamagedLocator());
            } else if (!result.equals(source)) {
                store.files.setReplacement(segmentIndex, result);
                store.files.setDroppedBytes(segmentIndex, purgedBytes);
            }
            onRewritten.run();
        }
    }
}
