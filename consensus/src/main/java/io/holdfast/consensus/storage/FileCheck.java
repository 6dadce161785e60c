package io.holdfast.consensus.storage;

import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of the scrub that covers what holds no entries: the checkpoint's copies and the segments still to be written. */
final class FileCheck {
    private static final Logger LOG = LoggerFactory.getLogger(FileCheck.class);

    private final Worker worker;
    private final CheckpointFile checkpointFile;
    private final SegmentFiles files;
    private final int segmentBytes;
    private final ScrubCounters counters;
    private final LongConsumer onSegmentLost;
    private boolean isBusy;

    // The task's results.
    private int damagedCount;
    private long usablePosition;

    /**
     * Creates the check.
     *
     * @param worker the one that writes the checkpoints
     * @param onSegmentLost takes the position before which the log must not be written
     */
    FileCheck(Disk disk, StorageLimits limits, Worker worker, ScrubCounters counters, LongConsumer onSegmentLost) {
        this.worker = worker;
        this.counters = counters;
        this.onSegmentLost = onSegmentLost;
        checkpointFile = new CheckpointFile(disk);
        files = new SegmentFiles(disk, limits);
        segmentBytes = limits.segmentBytes();
    }

    void startCheck(Checkpoint checkpoint, long writePosition, long allocatedPosition) {
        if (!isBusy) {
            isBusy = true;
            worker.submit(
                    new CallbackTask(() -> checkFiles(checkpoint, writePosition, allocatedPosition), this::onChecked));
        }
    }

    private void checkFiles(Checkpoint checkpoint, long writePosition, long allocatedPosition) {
        damagedCount = checkpointFile.repairCopies(checkpoint);
        usablePosition = 0;
        try (files) {
            for (long number = writePosition / segmentBytes; number < allocatedPosition / segmentBytes; number++) {
                if (!files.hasFullSize(number)) {
                    LOG.warn("{} is short or missing, so the log continues after it", SegmentFiles.getPath(number));
                    usablePosition = (number + 1) * segmentBytes;
                    damagedCount++;
                }
            }
        } catch (UncheckedIOException e) {
            LOG.warn("The size of a log segment is unknown until the next pass of the scrub: {}", e.getMessage());
        }
    }

    private void onChecked() {
        isBusy = false;
        counters.onRepairedAtOnce(damagedCount);
        if (usablePosition > 0) {
            onSegmentLost.accept(usablePosition);
        }
    }
}
