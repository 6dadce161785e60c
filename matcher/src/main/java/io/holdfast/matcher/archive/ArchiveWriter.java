package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.ScrubCounters;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the files that are absent or damaged, one paced block at a time, from whichever source has that block. */
final class ArchiveWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ArchiveWriter.class);

    /** Of compressed blocks, for which about five times as much is read. See journal/archive.md. */
    private static final long BYTES_PER_SECOND = 1536 * 1024;

    private static final long MISSING_BLOCK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long FAILED_WRITE_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final Clock clock;
    private final ArchiveDirectory directory;
    private final BlockSource source;
    private final ScrubCounters counters;
    private final IoPacer pacer;

    /** The newest day is first, because the reclaiming of the store may wait for it. */
    private final NavigableMap<DayId, Job> jobs = new TreeMap<>(Comparator.reverseOrder());

    private boolean isBusy;

    ArchiveWriter(Environment environment, ArchiveDirectory directory, BlockSource source, ScrubCounters counters) {
        this.clock = environment.getClock();
        this.directory = directory;
        this.source = source;
        this.counters = counters;
        this.pacer = new IoPacer(environment, BYTES_PER_SECOND);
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
        final boolean isRepair;
        BlockAddress address;
        boolean hasSpace;
        boolean isBlockMissing;
        long retryNs = Long.MIN_VALUE;

        Job(ArchiveFile file) {
            this.file = file;
            address = BlockAddress.ofFirstBlock(file.day());
            isRepair = directory.getFiles().containsKey(file.day());
            if (isRepair) {
                counters.onDamaged();
                LOG.warn("Repairing {}, which is corrupt, absent or unreadable", file.getPath());
            }
        }

        void startStep() {
            isBusy = true;
            if (hasSpace) {
                source.readBlock(address, block -> {
                    isBlockMissing = block.isEmpty();
                    block.ifPresentOrElse(this::writeBlock, () -> endStep(MISSING_BLOCK_DELAY_NS));
                });
            } else {
                directory.checkFreeSpace(file.size(), isSuccessful -> {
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

        private void writeBlock(ArchiveBlock block) {
            pacer.onTransferred(block.getPaddedLength(), clock.getNanoTime());
            directory.writeBlock(file, address, block, isWritten -> {
                // After a failed fsync, any earlier block may be lost.
                address = isWritten ? address.skipBlock(block) : BlockAddress.ofFirstBlock(file.day());
                hasSpace = isWritten;
                if (isWritten && block.isLast()) {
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
