package io.holdfast.consensus.storage;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import org.agrona.collections.LongArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Keeps fully written segments ahead of the log's end, so that an fdatasync never commits file-system metadata. It
 * renames an obsolete segment if there is one, and otherwise writes zeros in paced chunks.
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
    private final ByteBuffer zeros;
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

    SegmentAllocator(Environment environment, StorageLimits limits, long startPosition, long endPosition) {
        this.environment = environment;
        disk = environment.getDisk();
        worker = environment.createWorker("raft-allocator");
        segmentBytes = limits.segmentBytes();
        zeros = limits.allocateBuffer(limits.getChunkBytes());
        firstLiveNumber = startPosition / segmentBytes;
        nextNumber = endPosition / segmentBytes;
        nextChunkNs = environment.getClock().getNanoTime();
        for (long number : SegmentFiles.listNumbers(disk)) {
            if (number < firstLiveNumber) {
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
        nextChunkNs = nowNs + CHUNK_INTERVAL_NS;
        obsoleteNumber = obsoleteNumbers.isEmpty() ? NO_SEGMENT : obsoleteNumbers.pollLong();
        isBusy = true;
        worker.submit(this);
    }

    @Override
    public void run() {
        isSegmentReady = false;
        if (obsoleteNumber == NO_SEGMENT) {
            fillChunk();
        } else if (isDeletion) {
            disk.deleteFile(SegmentFiles.getPath(obsoleteNumber));
        } else if (disk.hasFile(SegmentFiles.getPath(obsoleteNumber))) {
            publishSegment(SegmentFiles.getPath(obsoleteNumber));
        }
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
        int length = Math.min(zeros.capacity(), segmentBytes - filledBytes);
        spareFile.write(zeros.clear().limit(length), filledBytes);
        filledBytes += length;
        if (filledBytes == segmentBytes) {
            spareFile.sync();
            spareFile.close();
            spareFile = null;
            filledBytes = 0;
            publishSegment(SPARE_PATH);
        }
    }

    private void publishSegment(String sourcePath) {
        disk.renameFile(sourcePath, SegmentFiles.getPath(nextNumber));
        disk.syncDirectory(CheckpointFile.DIRECTORY);
        isSegmentReady = true;
    }
}
