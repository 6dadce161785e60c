package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.ScrubCounters;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the files that are absent or damaged, at a paced rate, from whichever source has that block. A block that
 * every matcher has lost leaves a gap, and the file's job goes on until a copy of it appears.
 */
final class ArchiveWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveWriter.class);

    /** Of compressed blocks, for which about five times as much is read. See journal/decisions/archive.md. */
    private static final long MIN_BYTES_PER_SECOND = 1536 * 1024;

    private static final long MAX_BYTES_PER_SECOND = 64 << 20;

    /** A file that would take longer at the lowest rate is written faster. */
    private static final long TARGET_DURATION_S = 150;

    /** A write and a read-back for each block would limit the rate. */
    private static final int BATCHES_PER_SECOND = 32;

    private static final long MISSING_BLOCK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long FAILED_WRITE_DELAY_NS = TimeUnit.SECONDS.toNanos(2);
    /** A pass skips lost blocks after this many attempts. The limit doubles with each pass, which rewrites the whole file. */
    private static final int FIRST_ATTEMPT_LIMIT = 8;

    private final Clock clock;
    private final ArchiveDirectory directory;
    private final BlockSource source;
    private final ToLongFunction<DayId> peerFileSizes;
    private final ScrubCounters counters;
    private final IoPacer pacer;
    private final Runnable wakeUp;

    /** The newest day is first, because the reclaiming of the store may wait for it. */
    private final NavigableMap<DayId, Job> jobs = new TreeMap<>(Comparator.reverseOrder());

    private boolean isBusy;

    /** Once {@code source} has lacked a block, {@code peerFileSizes} gives the size of the peers' largest file, or 0 to wait for the block. */
    ArchiveWriter(
            Environment environment,
            ArchiveDirectory directory,
            BlockSource source,
            ToLongFunction<DayId> peerFileSizes,
            ScrubCounters counters) {
        this.peerFileSizes = peerFileSizes;
        this.clock = environment.getClock();
        this.wakeUp = environment::wakeUp;
        this.directory = directory;
        this.source = source;
        this.counters = counters;
        this.pacer = new IoPacer(environment, MAX_BYTES_PER_SECOND);
    }

    /** {@code file} has its expected size. A file that is being written already is ignored. */
    void addFile(ArchiveFile file) {
        jobs.computeIfAbsent(file.day(), _ -> new Job(file));
    }

    /** Abandons the files of the days below {@code dayNumber}. */
    void removeFilesBefore(int dayNumber) {
        while (!isBusy && !jobs.isEmpty() && jobs.lastKey().dayNumber() < dayNumber) {
            Job job = jobs.lastEntry().getValue();
            job.removeJob();
            directory.deleteFile(job.file);
        }
    }

    boolean hasJob(DayId day) {
        return jobs.containsKey(day);
    }

    /** Tells whether no source had the next block of {@code day} at the last attempt. */
    boolean isBlockMissing(DayId day) {
        Job job = jobs.get(day);
        return job != null && job.isBlockMissing;
    }

    /** Names a file that waits for a block, or returns null. */
    @Nullable
    String findWaitReason() {
        return jobs.values().stream()
                .filter(job -> job.isBlockMissing)
                .map(job -> job.file.getPath() + " waits for an intact copy of block " + job.address.index())
                .findFirst()
                .orElse(null);
    }

    void doWork(long nowNs) {
        if (isBusy || jobs.isEmpty() || !pacer.isDue(nowNs)) {
            return;
        }
        for (Job job : jobs.values()) {
            if (nowNs >= job.retryNs) {
                job.startStep();
                return;
            }
        }
    }

    private final class Job {
        final ArchiveFile file;
        boolean isRepair;
        BlockAddress address;
        long requiredBytes;
        boolean hasSpace;
        boolean isBlockMissing;
        long retryNs = Long.MIN_VALUE;
        long attemptLimit = FIRST_ATTEMPT_LIMIT;
        // These describe the current pass.
        long failedAttemptCount;
        long addedBytes;
        long startReadErrorCount;
        boolean hasGap;
        final ByteArrayOutputStream batch = new ByteArrayOutputStream();

        Job(ArchiveFile file) {
            this.file = file;
            requiredBytes = file.size();
            address = BlockAddress.ofFirstBlock(file.day());
            startPass();
        }

        void startStep() {
            isBusy = true;
            if (hasSpace) {
                BlockSource damagedFile = directory::readBlock;
                damagedFile.withFallback(this::readAbsentBlock).readBlock(address, block -> {
                    isBlockMissing = false;
                    block.ifPresentOrElse(
                            found -> writeBlock(found, address.skipBlock(found), found.isLast()),
                            this::skipBlockIfLost);
                });
            } else {
                directory.checkFreeSpace(requiredBytes, isSuccessful -> {
                    hasSpace = isSuccessful;
                    endStep(isSuccessful ? 0 : FAILED_WRITE_DELAY_NS);
                });
            }
        }

        void removeJob() {
            jobs.remove(file.day());
            if (isRepair) {
                counters.onRepaired();
            }
        }

        private void startPass() {
            address = BlockAddress.ofFirstBlock(file.day());
            hasSpace = false;
            failedAttemptCount = 0;
            addedBytes = 0;
            startReadErrorCount = directory.getReadErrorCount();
            hasGap = false;
            batch.reset();
            if (!isRepair && directory.getFiles().containsKey(file.day())) {
                isRepair = true;
                counters.onDamaged();
                LOG.warn("Repairing {}, which is corrupt, absent or unreadable", file.getPath());
            }
        }

        private void readAbsentBlock(BlockAddress absent, Consumer<Optional<ArchiveBlock>> onRead) {
            source.readBlock(absent, block -> {
                addedBytes += block.map(ArchiveBlock::getPaddedLength).orElse(0);
                onRead.accept(block);
            });
        }

        private void skipBlockIfLost() {
            long peerFileSize = peerFileSizes.applyAsLong(file.day());
            isBlockMissing = peerFileSize == 0 || ++failedAttemptCount < attemptLimit;
            if (isBlockMissing) {
                endStep(MISSING_BLOCK_DELAY_NS);
                return;
            }
            hasGap = true;
            BlockAddress next = address.skipLostBlock();
            // The added blocks may have moved those of the damaged file to higher offsets.
            long ownFileEnd = isRepair ? directory.getFileSize(file.day()) + addedBytes : 0;
            writeBlock(null, next, next.expectedOffset() >= Math.max(peerFileSize, ownFileEnd));
        }

        private void writeBlock(@Nullable ArchiveBlock block, BlockAddress next, boolean endsPass) {
            // The size of a file that only the peers have is unknown, so that is sped up as it grows.
            long bytesPerSecond = Math.clamp(
                    Math.max(file.size(), next.expectedOffset()) / TARGET_DURATION_S,
                    MIN_BYTES_PER_SECOND,
                    MAX_BYTES_PER_SECOND);
            pacer.onTransferred(
                    (next.expectedOffset() - address.expectedOffset()) * MAX_BYTES_PER_SECOND / bytesPerSecond,
                    clock.getNanoTime());
            int paddedLength = (int) (next.expectedOffset() - address.expectedOffset());
            batch.writeBytes(block == null ? new byte[paddedLength] : Arrays.copyOf(block.getBytes(), paddedLength));
            if (!endsPass && batch.size() < bytesPerSecond / BATCHES_PER_SECOND) {
                address = next;
                endStep(0);
                wakeUp.run();
                return;
            }
            byte[] blocks = batch.toByteArray();
            batch.reset();
            // A gap must not replace a block that may become readable again.
            boolean isImprovement =
                    addedBytes > 0 && (!isRepair || directory.getReadErrorCount() == startReadErrorCount);
            boolean endsFile = endsPass && (!hasGap || isImprovement);
            directory.writeBlocks(file, next.expectedOffset() - blocks.length, blocks, endsFile, isWritten -> {
                address = next;
                if (!isWritten) {
                    // A pass that has run out of space is not repeated with the same space.
                    requiredBytes = Math.max(requiredBytes, next.expectedOffset() * 5 / 4);
                    // After a failed fsync, any earlier block may be lost.
                    startPass();
                } else if (endsPass && hasGap) {
                    attemptLimit *= 2;
                    startPass();
                } else if (endsPass) {
                    removeJob();
                    LOG.info(
                            "Archived day {} of {} in {} bytes",
                            file.day().dayNumber(),
                            file.date(),
                            address.expectedOffset());
                }
                endStep(isWritten ? 0 : FAILED_WRITE_DELAY_NS);
            });
        }

        private void endStep(long delayNs) {
            isBusy = false;
            retryNs = clock.getNanoTime() + delayNs;
        }
    }
}
