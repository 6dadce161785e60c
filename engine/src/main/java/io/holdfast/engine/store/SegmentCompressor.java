package io.holdfast.engine.store;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces each full segment with a {@link CompressedSegment}, one at a time and in paced steps. A crash loses nothing: the
 * uncompressed file stays for as long as a snapshot lists it, and the log replay writes every later one again. The disk budget
 * counts segments at their compressed size, so the engine {@linkplain #isBackPressured waits} while too many are uncompressed.
 */
public final class SegmentCompressor {
    private static final Logger LOG = LoggerFactory.getLogger(SegmentCompressor.class);
    private static final String TEMPORARY_PATH = SegmentFormat.DIRECTORY + "/compression.tmp";

    /**
     * Of the steps, which read each segment and then its new file. It is multiplied by the number of waiting segments. All
     * matchers compress a segment at the same time, so a higher rate takes their host's cores in bursts.
     */
    private static final long BYTES_PER_SECOND = 64 << 20;

    private static final long RETRY_DELAY_NS = 1_000_000_000;
    private static final int MAX_SLICES_PER_STEP = 8;

    /** A snapshot is requested once this many segments have both files, beyond those that the spare disk space allows, or an eighth of all. */
    private static final int MIN_DUPLICATE_LIMIT = 4;

    /** The backlog may take this fraction of the disk budget, which is half of what no firm's requests can use. */
    private static final int BACKLOG_BUDGET_DIVISOR = 100;

    /** The backlog may also take this fraction of the spare disk space. It shrinks with that space, slower than a compression frees it. */
    private static final int SPARE_SPACE_DIVISOR = 4;

    /** Covers what a replay of one snapshot's interval gains on the compression. */
    private static final int MAX_SPARE_SEGMENT_COUNT = 16;

    /** A compression leaves this fraction of a segment free for the other writers. */
    private static final int FREE_SPACE_DIVISOR = 8;

    private final Disk disk;
    private final StoreConfig config;
    private final Worker worker;
    private final Worker deletionWorker;
    private final Consumer<Runnable> runAfterReads;
    private final Runnable requestSnapshot;
    private final IoPacer pacer;
    private final int stepSize;

    /** The event loop fills it between two tasks. */
    private final UnsafeBuffer stepBytes;

    private @Nullable ReportStore store;
    private @Nullable Compression compression;
    private boolean isTaskRunning;
    private boolean hasFailed;

    /** No segment below it is left to compress. */
    private long firstSegmentIndex;

    /** The number of compressible segments at the last search. A further one ends a pause. */
    private long searchedSegmentCount;

    private long maxBacklogBytes = Long.MAX_VALUE;

    /** The backlog that the spare disk space allows, which may exceed {@link #maxBacklogBytes}. */
    private long spareBacklogBytes;

    /** The uncompressed bytes that are left from a time when no compression could run. The budget counts them in full. */
    private long exemptBytes = Long.MAX_VALUE;

    // Only the worker uses these.
    private final SegmentScanner scanner;
    private final CompressedSegmentWriter writer;
    private final byte[] slice;
    private CompressedSegmentWriter.@Nullable Output output;

    /**
     * @param deletionWorker the one that also plans downloads
     * @param runAfterReads runs its argument on the event loop, once the running reads of the store's files have ended
     */
    public SegmentCompressor(
            Environment environment,
            StoreConfig config,
            Worker worker,
            Worker deletionWorker,
            Consumer<Runnable> runAfterReads,
            Runnable requestSnapshot) {
        this.disk = environment.getDisk();
        this.config = config;
        this.worker = worker;
        this.deletionWorker = deletionWorker;
        this.runAfterReads = runAfterReads;
        this.requestSnapshot = requestSnapshot;
        pacer = new IoPacer(environment, BYTES_PER_SECOND);
        stepSize =
                config.writeSize() * Math.clamp(config.segmentSize() / config.writeSize() / 2, 1, MAX_SLICES_PER_STEP);
        stepBytes = new UnsafeBuffer(new byte[stepSize]);
        scanner = new SegmentScanner(disk, config);
        writer = new CompressedSegmentWriter(disk, config);
        slice = new byte[config.writeSize()];
    }

    /** Abandons the work on the previous store. Its files may be replaced once the worker has run the tasks so far. */
    public void setStore(ReportStore newStore) {
        if (compression != null) {
            worker.submit(new CallbackTask(this::discardOutput, () -> {}));
        }
        store = newStore;
        compression = null;
        firstSegmentIndex = 0;
        spareBacklogBytes = 0;
        exemptBytes = Long.MAX_VALUE;
    }

    public void setDiskBudget(long budgetBytes) {
        maxBacklogBytes = budgetBytes / BACKLOG_BUDGET_DIVISOR;
    }

    /** {@code spareBytes} is the disk space whose use restricts nobody. It holds until the next call or the next store. */
    public void setSpareDiskSpace(long spareBytes) {
        spareBacklogBytes =
                Math.clamp(spareBytes / SPARE_SPACE_DIVISOR, 0, (long) MAX_SPARE_SEGMENT_COUNT * config.segmentSize());
    }

    /** Never holds while no compression can run, because that may need a repair, a snapshot or free space. */
    public boolean isBackPressured() {
        return computeBacklogBytes() > getBacklogLimitBytes();
    }

    private long getBacklogLimitBytes() {
        return Math.max(maxBacklogBytes, spareBacklogBytes);
    }

    /** Returns by how much the uncompressed bytes exceed one segment, less the progress of the running compression. */
    private long computeBacklogBytes() {
        return compression == null
                ? 0
                : compression.owner.getSizes().getUnreplacedBytes()
                        - exemptBytes
                        - config.segmentSize()
                        - (compression.compressedSize + compression.verifiedSize) / 2;
    }

    public int doWork(long nowNs) {
        if (store == null || isTaskRunning || firstSegmentIndex >= store.countCompressibleSegments()) {
            return 0;
        }
        long segmentCount = store.countCompressibleSegments();
        boolean isUrgent = compression == null
                ? segmentCount != searchedSegmentCount
                : computeBacklogBytes() > getBacklogLimitBytes() / 2;
        if (!isUrgent && !pacer.isDue(nowNs)) {
            return 0;
        }
        if (compression == null) {
            searchedSegmentCount = segmentCount;
            compression = findCompression(store, nowNs);
            long laterBytes = store.getSegments().getEndPosition() - (segmentCount - 1) * config.segmentSize();
            exemptBytes = compression == null
                    ? Long.MAX_VALUE
                    : Math.clamp(store.getSizes().getUnreplacedBytes() - laterBytes, 0, exemptBytes);
        }
        if (compression != null) {
            long byteCount = compression.prepareStep(nowNs);
            if (isUrgent) {
                pacer.pause(0, nowNs);
            }
            pacer.onTransferred(byteCount / (segmentCount - compression.segmentIndex), nowNs);
            isTaskRunning = true;
            worker.submit(compression);
        }
        return 1;
    }

    private @Nullable Compression findCompression(ReportStore current, long nowNs) {
        long segmentCount = current.countCompressibleSegments();
        while (firstSegmentIndex < segmentCount && !isUncompressed(current, firstSegmentIndex)) {
            firstSegmentIndex++;
        }
        long liveCount = segmentCount - current.getSegments().getSweptSegmentCount();
        long duplicateLimit = Math.max(MIN_DUPLICATE_LIMIT + spareBacklogBytes / config.segmentSize(), liveCount / 8);
        boolean canDuplicate = current.files.getDuplicateCount() < duplicateLimit;
        boolean needsSnapshot = false;
        for (long index = firstSegmentIndex; index < segmentCount; index++) {
            if (isUncompressed(current, index) && !current.hasKnownDamage(index)) {
                if (canDuplicate || !current.files.isPinned(index)) {
                    return new Compression(current, index);
                }
                needsSnapshot = true;
            }
        }
        if (needsSnapshot) {
            requestSnapshot.run();
        }
        if (firstSegmentIndex < segmentCount) {
            pacer.pause(RETRY_DELAY_NS, nowNs);
        }
        return null;
    }

    private static boolean isUncompressed(ReportStore store, long segmentIndex) {
        return store.getSegments().isLive(segmentIndex) && store.files.findReplacement(segmentIndex) == null;
    }

    /** Runs on the worker. */
    private void discardOutput() {
        try {
            closeOutput();
            disk.deleteFile(TEMPORARY_PATH);
        } catch (UncheckedIOException e) {
            LOG.debug("cannot delete {}, which the next compression replaces", TEMPORARY_PATH, e);
        }
    }

    private void closeOutput() {
        CompressedSegmentWriter.Output closed = output;
        output = null;
        if (closed != null) {
            closed.close();
        }
    }

    /** The steps for one segment: they compress it, read the new file back, and give that its path. */
    private final class Compression implements Worker.Task {
        private final ReportStore owner;
        private final long segmentIndex;
        private final FileExtent source;
        private final long requiredFreeBytes;
        private long startNs;
        private long compressedSize;
        private long verifiedSize;
        private long fileLength;
        private boolean isStepInMemory;
        private boolean isSourceDamaged;
        private @Nullable UncheckedIOException failure;

        Compression(ReportStore owner, long segmentIndex) {
            this.owner = owner;
            this.segmentIndex = segmentIndex;
            source = new FileExtent(SegmentFormat.getPath(segmentIndex), config.segmentSize());
            requiredFreeBytes = Math.min(
                    config.segmentSize(),
                    owner.getSizes().estimateCompressedFileBytes() + config.segmentSize() / FREE_SPACE_DIVISOR);
        }

        /** Runs on the event loop, and returns the number of bytes that the next step reads. */
        long prepareStep(long nowNs) {
            startNs = nowNs;
            if (compressedSize == config.segmentSize()) {
                return fileLength * stepSize / config.segmentSize();
            }
            isStepInMemory = owner.tryCopyFromMemory(segmentIndex * config.segmentSize() + compressedSize, stepBytes);
            return stepSize;
        }

        /** A failure stops no node, because the uncompressed file is still there. */
        @Override
        public void run() {
            try {
                if (compressedSize < config.segmentSize()) {
                    compressSlices();
                } else {
                    verifyBlocks();
                }
            } catch (UncheckedIOException e) {
                failure = e;
            }
            if (failure != null || isSourceDamaged) {
                discardOutput();
            }
        }

        @Override
        public void onComplete() {
            isTaskRunning = false;
            if (!equals(compression)) {
                return;
            }
            if (failure != null) {
                if (!hasFailed) {
                    LOG.warn(
                            "The compression of {} failed, and will be repeated: {}",
                            source.path(),
                            failure.getMessage());
                }
                hasFailed = true;
                compression = null;
                exemptBytes = Long.MAX_VALUE;
                pacer.pause(RETRY_DELAY_NS, startNs);
            } else if (isSourceDamaged) {
                compression = null;
                if (isUncompressed(owner, segmentIndex)) {
                    owner.markDamagedSlice(source, compressedSize);
                }
            } else if (verifiedSize == config.segmentSize()) {
                hasFailed = false;
                compression = null;
                // A running repair would write the uncompressed file again.
                if (isUncompressed(owner, segmentIndex) && !owner.hasKnownDamage(segmentIndex)) {
                    replaceSource();
                }
            }
        }

        private void compressSlices() {
            if (output == null) {
                if (disk.getUsableBytes() < requiredFreeBytes) {
                    throw new UncheckedIOException(
                            new IOException("less than " + requiredFreeBytes + " bytes of disk space are free"));
                }
                output = writer.startFile(TEMPORARY_PATH, segmentIndex);
            }
            for (int offset = 0; offset < stepSize; offset += slice.length) {
                if (isStepInMemory) {
                    stepBytes.getBytes(offset, slice);
                } else if (!scanner.readSlice(source, compressedSize, slice)) {
                    isSourceDamaged = true;
                    return;
                }
                output.appendSlice(slice);
                compressedSize += slice.length;
            }
            if (compressedSize == config.segmentSize()) {
                fileLength = output.finishFile(0);
                closeOutput();
            }
        }

        private void verifyBlocks() {
            if (!scanner.areBlocksIntact(TEMPORARY_PATH, segmentIndex, verifiedSize, verifiedSize + stepSize)) {
                throw new UncheckedIOException(new IOException(TEMPORARY_PATH + " does not hold what was written"));
            }
            verifiedSize += stepSize;
            if (verifiedSize == config.segmentSize()) {
                disk.renameFile(TEMPORARY_PATH, SegmentFormat.getCompressedPath(segmentIndex));
                disk.syncDirectory(SegmentFormat.DIRECTORY);
            }
        }

        private void replaceSource() {
            owner.files.setReplacement(
                    segmentIndex, new FileExtent(SegmentFormat.getCompressedPath(segmentIndex), fileLength));
            if (owner.files.isPinned(segmentIndex)) {
                owner.files.addDuplicate(segmentIndex);
            } else {
                runAfterReads.accept(this::deleteSource);
            }
        }

        /** A download may have pinned the file since it was replaced. */
        private void deleteSource() {
            if (owner.files.isPinned(segmentIndex)) {
                owner.files.addDuplicate(segmentIndex);
            } else if (owner.equals(store)) {
                deletionWorker.submit(new CallbackTask(() -> disk.deleteFile(source.path()), () -> {}));
            }
        }
    }
}
