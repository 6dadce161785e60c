package io.holdfast.consensus.storage;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps blank segments ahead of the log's end, so that an fdatasync never commits file-system metadata. It
 * fills an obsolete segment, or else a new file, with the {@link BlankPattern} in paced chunks.
 */
final class SegmentAllocator implements Worker.Task {
    private static final String SPARE_PATH = CheckpointFile.DIRECTORY + "/spare.tmp";
    private static final int SPARE_COUNT = 3;
    private static final long CHUNK_INTERVAL_NS = 1_000_000;
    private static final long NO_SEGMENT = -1;

    private final Environment environment;
    private final Disk disk;
    private final Worker worker;
    private final int segmentBytes;
    private final ByteBuffer blankChunk;
    private final long writeIntervalNs;
    private final LongArrayQueue obsoleteNumbers = new LongArrayQueue();
    private long firstLiveNumber;
    private long nextNumber;
    private long maxObsoleteCount = Long.MAX_VALUE;
    private long nextChunkNs;
    private boolean isBusy;

    // The task's data.
    private long obsoleteNumber;
    private boolean isDeletion;
    private boolean isSegmentReady;
    private @Nullable DiskFile spareFile;
    private int filledBytes;

    SegmentAllocator(Environment environment, StorageLimits limits, Checkpoint checkpoint, long endPosition) {
        this.environment = environment;
        disk = environment.getDisk();
        worker = environment.createWorker("raft-allocator");
        segmentBytes = limits.segmentBytes();
        blankChunk = BlankPattern.ofLog(checkpoint.logId()).createChunk(limits);
        writeIntervalNs = CHUNK_INTERVAL_NS * blankChunk.capacity() / limits.getChunkBytes();
        firstLiveNumber = checkpoint.startPosition() / segmentBytes;
        nextNumber = endPosition / segmentBytes;
        nextChunkNs = environment.getClock().getNanoTime();
        for (long number : SegmentFiles.listNumbers(disk)) {
            if (number < firstLiveNumber && checkpoint.snapshot().index() == 0) {
                // It belongs to a log whose checkpoint was lost, and stays until a snapshot replaces it.
                firstLiveNumber = number;
            } else if (number < firstLiveNumber) {
                obsoleteNumbers.addLong(number);
            } else if (number == nextNumber) {
                nextNumber++;
            }
        }
    }

    long getAllocatedPosition() {
        return nextNumber * segmentBytes;
    }

    /** Frees the segments before {@code startPosition}, and keeps at most {@code reserveBytes} of them for reuse. */
    void release(long startPosition, long reserveBytes) {
        while (firstLiveNumber < startPosition / segmentBytes) {
            obsoleteNumbers.addLong(firstLiveNumber++);
        }
        maxObsoleteCount = reserveBytes / segmentBytes;
    }

    void doWork(long nowNs, long endPosition) {
        if (isBusy) {
            return;
        }
        long spareCount = nextNumber - 1 - endPosition / segmentBytes;
        isDeletion = spareCount >= SPARE_COUNT;
        if (isDeletion && obsoleteNumbers.size() <= maxObsoleteCount) {
            return;
        }
        boolean isUrgent = spareCount < SPARE_COUNT - 1;
        if (!isUrgent && nowNs - nextChunkNs < 0) {
            environment.requestWakeUp(nextChunkNs);
            return;
        }
        nextChunkNs = nowNs + writeIntervalNs;
        boolean needsFile = isDeletion || filledBytes == 0;
        obsoleteNumber = needsFile && !obsoleteNumbers.isEmpty() ? obsoleteNumbers.pollLong() : NO_SEGMENT;
        isBusy = true;
        worker.submit(this);
    }

    @Override
    public void run() {
        isSegmentReady = false;
        if (isDeletion) {
            disk.deleteFile(SegmentFiles.getPath(obsoleteNumber));
            return;
        }
        if (obsoleteNumber != NO_SEGMENT && disk.hasFile(SegmentFiles.getPath(obsoleteNumber))) {
            disk.renameFile(SegmentFiles.getPath(obsoleteNumber), SPARE_PATH);
        }
        fillChunk();
    }

    @Override
    public void onComplete() {
        isBusy = false;
        if (isSegmentReady) {
            nextNumber++;
        }
    }

    private void fillChunk() {
        if (spareFile == null) {
            spareFile = disk.openDirectFile(SPARE_PATH);
        }
        int length = Math.min(blankChunk.capacity(), segmentBytes - filledBytes);
        spareFile.write(blankChunk.clear().limit(length), filledBytes);
        filledBytes += length;
        if (filledBytes == segmentBytes) {
            spareFile.sync();
            spareFile.close();
            spareFile = null;
            filledBytes = 0;
            disk.renameFile(SPARE_PATH, SegmentFiles.getPath(nextNumber));
            disk.syncDirectory(CheckpointFile.DIRECTORY);
            isSegmentReady = true;
        }
    }
}
