package io.holdfast.engine.store;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.jspecify.annotations.Nullable;

/** Writes the memory tail to the segment files, one write at a time, and syncs only on request. */
final class SegmentWriter implements Worker.Task {
    private static final long NO_POSITION = -1;

    private static final int WRITES_PER_BACKLOG_TASK = 8;

    private final Disk disk;
    private final Worker worker;
    private final ChunkAllocator allocator;
    private final StoreConfig config;
    private final MemoryTail tail;
    private boolean isTaskRunning;
    private boolean isStopped;
    private long completePosition;
    private boolean hasBacklog;
    private long syncPosition;
    private long syncedPosition;
    private @Nullable Runnable onSynced;

    // The running task: it writes taskBytes at taskPosition, and then syncs if isSyncTask.
    private ByteBuffer taskBytes = ByteBuffer.allocate(0);
    private long taskPosition;
    private long taskEndPosition;
    private boolean isSyncTask;

    // Only the worker thread uses these.
    private @Nullable DiskFile file;
    private long fileSegmentIndex;
    private long deferredPosition = NO_POSITION;
    private final ByteBuffer deferredBlock =
            ByteBuffer.allocate(DiskFile.BLOCK_SIZE).limit(0);

    SegmentWriter(Disk disk, Worker worker, ChunkAllocator allocator, StoreConfig config, MemoryTail tail) {
        this.disk = disk;
        this.worker = worker;
        this.allocator = allocator;
        this.config = config;
        this.tail = tail;
    }

    /** Makes all that the tail holds now durable. One request runs at a time. */
    void requestSync(Runnable onSynced) {
        this.syncPosition = tail.getEndPosition();
        this.onSynced = onSynced;
    }

    /**
     * Leaves the tail's first block unwritten until its repair or the next sync. Its stored records were unreadable, which
     * may be transient, and the tail holds zeros for them. It must precede the first task.
     */
    void deferFirstBlock() {
        deferredPosition = tail.getStartPosition();
    }

    /** Runs on the worker thread. */
    void onRangeRewritten(PositionRange range) {
        if (deferredPosition >= range.start() && deferredPosition < range.end()) {
            deferredPosition = NO_POSITION;
        }
    }

    long getSyncedPosition() {
        return syncedPosition;
    }

    /** Only the records below {@code position} have their checksums, and may be written. */
    void setCompletePosition(long position, boolean hasBacklog) {
        this.completePosition = position;
        this.hasBacklog = hasBacklog;
    }

    void doWork() {
        if (isTaskRunning || isStopped) {
            return;
        }
        long position = tail.getWrittenPosition();
        long pendingSize = completePosition - position;
        if (onSynced == null && pendingSize < (long) config.writeSize() * (hasBacklog ? WRITES_PER_BACKLOG_TASK : 1)) {
            return;
        }
        if (onSynced == null) {
            pendingSize -= pendingSize % config.writeSize();
        }
        int length = (int) Math.min(pendingSize, tail.getBytesToChunkEnd(position));
        taskPosition = position;
        taskEndPosition = position + length;
        isSyncTask = onSynced != null && taskEndPosition >= syncPosition;
        // A partial last block is written whole and again later. Its valid prefix is the same both times.
        taskBytes = length == 0
                ? ByteBuffer.allocate(0)
                : tail.getChunk(position)
                        .slice(tail.toChunkOffset(position), BitUtil.align(length, DiskFile.BLOCK_SIZE));
        isTaskRunning = true;
        worker.submit(this);
    }

    @Override
    public void run() {
        int firstOffset = 0;
        if (taskPosition == deferredPosition && taskBytes.capacity() > 0) {
            firstOffset = DiskFile.BLOCK_SIZE;
            deferredBlock.clear().put(taskBytes.slice(0, firstOffset)).flip();
        }
        // One write for the whole task, so that the cost per byte falls when the disk is behind.
        if (firstOffset < taskBytes.capacity()) {
            openSegment(taskPosition / config.segmentSize())
                    .write(taskBytes.position(firstOffset), taskPosition % config.segmentSize() + firstOffset);
        }
        if (isSyncTask) {
            syncSegments();
        }
    }

    @Override
    public void onComplete() {
        isTaskRunning = false;
        tail.setWrittenPosition(taskEndPosition - taskEndPosition % DiskFile.BLOCK_SIZE);
        Runnable callback = onSynced;
        if (isSyncTask && callback != null && !isStopped) {
            onSynced = null;
            syncedPosition = syncPosition;
            callback.run();
        }
        doWork();
    }

    /** Submits no more tasks. */
    void stop() {
        isStopped = true;
    }

    /** Runs on the worker thread. */
    void closeFile() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Runs on the worker thread. A write error can go unreported to a descriptor that is opened after it. */
    void syncAndCloseFile() {
        if (file != null) {
            file.sync();
        }
        closeFile();
    }

    private void syncSegments() {
        if (deferredPosition != NO_POSITION) {
            openSegment(deferredPosition / config.segmentSize())
                    .write(deferredBlock, deferredPosition % config.segmentSize());
            deferredPosition = NO_POSITION;
        }
        if (file != null) {
            file.sync();
        }
        disk.syncDirectory(SegmentFormat.DIRECTORY);
    }

    private DiskFile openSegment(long segmentIndex) {
        if (file == null || fileSegmentIndex != segmentIndex) {
            syncAndCloseFile();
            file = allocator.openFile(disk, SegmentFormat.getPath(segmentIndex));
            fileSegmentIndex = segmentIndex;
        }
        return file;
    }
}
