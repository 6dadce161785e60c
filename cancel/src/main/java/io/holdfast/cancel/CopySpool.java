package io.holdfast.cancel;

import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FallibleTask;
import io.holdfast.platform.FileCompaction;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A durable FIFO of one gateway's copies. Its disk work runs on a worker, and is repeated after an error. */
final class CopySpool {
    private static final Logger LOG = LoggerFactory.getLogger(CopySpool.class);
    private static final int MAX_UNWRITTEN_BYTES = 2 * 1024 * 1024;
    private static final long RETRY_DELAY_NS = 100_000_000L;

    /** A block that stays unreadable must not hold back the copies behind it for ever. */
    private static final int READ_ATTEMPTS_PER_BLOCK = 50;

    private static final long NO_OFFSET = Long.MAX_VALUE;

    private final CopyFile file;
    private final Worker worker;
    private final int gatewayCount;
    private final CopyAgeIndex ages;
    private final List<Batch> unwrittenBatches = new ArrayList<>();
    private final ArrayDeque<Write> uncommittedWrites = new ArrayDeque<>();
    private final ByteBuffer head =
            ByteBuffer.allocate(2 * CopyStore.MAX_BATCH_LENGTH).limit(0);
    private Runnable onStored = () -> {};
    private int unwrittenBytes;
    private long deletedBytes;
    private long headOffset;
    private long readOffset;
    private long endOffset;

    /** Where the first batch with a deferred request starts. */
    private long deferredOffset = NO_OFFSET;

    /** The highest position before a {@link #tryRewind}. */
    private long passedPosition;

    /** Where the prefix ended that the last compaction has tried to drop. */
    private long compactedPosition;

    private boolean areWritesCanceled;
    private boolean isBusy;
    private boolean isReading;
    private int failureCount;
    private int readAttemptCount;
    private long attemptNs;

    @SuppressWarnings("ArrayRecordComponent")
    private record Batch(byte[] requests, long holdTimeNs, long streamPosition) {}

    /** The commit of its gateway's stream through {@code streamPosition} covers the write that ends at the spool's {@code endPosition}. */
    private record Write(long endPosition, long streamPosition) {}

    /** The file holds {@code endOffset} bytes from an earlier process. */
    CopySpool(CopyFile file, long endOffset, Worker worker, int gatewayCount, long nowNs) {
        ages = new CopyAgeIndex(endOffset, nowNs);
        this.file = file;
        this.endOffset = endOffset;
        this.worker = worker;
        this.gatewayCount = gatewayCount;
    }

    boolean isEmpty() {
        return endOffset == 0 && unwrittenBatches.isEmpty();
    }

    CommitProgress getProgress() {
        long committedOffset = head.hasRemaining() ? headOffset + head.position() : readOffset;
        long queuedBytes = unwrittenBytes + (long) unwrittenBatches.size() * ChunkFile.HEADER_LENGTH;
        return isEmpty()
                ? CommitProgress.ALL_COMMITTED
                : new CommitProgress(
                        Math.max(passedPosition, deletedBytes + committedOffset),
                        deletedBytes + endOffset + queuedBytes);
    }

    /**
     * Queues {@code batch}, unless the disk is too far behind. Of batches written together, the last has its callback run. Its
     * requests end at or before {@code streamPosition} of their gateway's stream.
     */
    void addBatch(byte[] batch, long holdTimeNs, long streamPosition, Runnable onStored) {
        if (unwrittenBytes < MAX_UNWRITTEN_BYTES) {
            unwrittenBatches.add(new Batch(batch, holdTimeNs, streamPosition));
            unwrittenBytes += batch.length;
            this.onStored = onStored;
        }
    }

    /** Drops the batches that are still unwritten after the worker's current task, and all later ones. */
    void cancelWrites() {
        areWritesCanceled = true;
    }

    /** Returns the oldest requests, or null until they are read. The caller consumes them by raising the position. */
    @Nullable
    ByteBuffer findHead() {
        return isReading || !head.hasRemaining() ? null : head;
    }

    /** Returns the age of the oldest stored request from the head on. */
    long getAgeNs(long nowNs) {
        return ages.getAgeNs(deletedBytes + headOffset, nowNs);
    }

    /** Keeps the file, so that {@link #tryRewind} can return to the current head. */
    void deferHead() {
        deferredOffset = Math.min(deferredOffset, headOffset);
    }

    /** Tells whether every stored request has been consumed, deferred or not. */
    boolean isAtEnd() {
        return !head.hasRemaining() && readOffset == endOffset;
    }

    boolean isHeadRepeated() {
        return deletedBytes + headOffset < passedPosition;
    }

    /** Goes back to the first deferred request, if there is one and {@link #isAtEnd} holds. */
    boolean tryRewind() {
        if (deferredOffset == NO_OFFSET || !isAtEnd()) {
            return false;
        }
        passedPosition = deletedBytes + endOffset;
        readOffset = deferredOffset;
        deferredOffset = NO_OFFSET;
        return true;
    }

    /** Drops every copy, unless the worker is busy. */
    void dropCopies() {
        if (!isBusy) {
            removeUnwritten(unwrittenBatches.size());
            head.limit(0);
            readOffset = endOffset;
            deferredOffset = NO_OFFSET;
        }
    }

    /**
     * Consumes the leading copies that their gateway has committed, unless the worker is busy, and tells whether that has discarded
     * the head. Every stored copy must be from the process whose stream has {@code committedPosition}.
     */
    boolean skipCommittedCopies(long committedPosition) {
        long committedOffset = 0;
        while (!isBusy
                && !uncommittedWrites.isEmpty()
                && uncommittedWrites.element().streamPosition <= committedPosition) {
            committedOffset = uncommittedWrites.remove().endPosition - deletedBytes;
        }
        deferredOffset = Math.max(deferredOffset, committedOffset);
        if (committedOffset <= 0 || committedOffset < readOffset) {
            return false;
        }
        head.limit(0);
        readOffset = committedOffset;
        return true;
    }

    void doWork(long nowNs) {
        if (areWritesCanceled && !isBusy) {
            removeUnwritten(unwrittenBatches.size());
        }
        if (isBusy || (failureCount > 0 && nowNs - attemptNs < RETRY_DELAY_NS)) {
            return;
        }
        attemptNs = nowNs;
        // Reading and deleting go first, because they end what may make a write fail.
        if (!head.hasRemaining() && readOffset < endOffset) {
            readHead();
        } else if (!head.hasRemaining() && endOffset > 0 && deferredOffset == NO_OFFSET) {
            deleteFile();
        } else if (isCompactionDue()) {
            dropPrefix(getObsoleteOffset());
        } else if (!unwrittenBatches.isEmpty()) {
            writeBatches();
        }
    }

    /** Returns the offset below which no copy will be read again. */
    private long getObsoleteOffset() {
        return Math.min(head.hasRemaining() ? headOffset : readOffset, deferredOffset);
    }

    /** After a failure, only the further prefix counts. */
    private boolean isCompactionDue() {
        long offset = getObsoleteOffset();
        return FileCompaction.isDue(Math.min(offset, deletedBytes + offset - compactedPosition), endOffset - offset);
    }

    private void dropPrefix(long prefixBytes) {
        compactedPosition = deletedBytes + prefixBytes;
        runTask(
                () -> {
                    file.dropPrefix(prefixBytes, endOffset);
                    return 0;
                },
                _ -> {
                    deletedBytes += prefixBytes;
                    headOffset -= prefixBytes;
                    readOffset -= prefixBytes;
                    endOffset -= prefixBytes;
                    deferredOffset -= deferredOffset == NO_OFFSET ? 0 : prefixBytes;
                    uncommittedWrites.removeIf(write -> write.endPosition <= deletedBytes);
                });
    }

    private void readHead() {
        long offset = readOffset + (long) (readAttemptCount++ / READ_ATTEMPTS_PER_BLOCK) * DiskFile.BLOCK_SIZE;
        ByteBuffer target = head.duplicate().clear();
        isReading = true;
        runTask(() -> file.readBatches(offset, endOffset, target), nextOffset -> {
            readAttemptCount = 0;
            headOffset = readOffset;
            readOffset = Math.min(nextOffset, endOffset);
            head.clear().limit(target.position());
        });
    }

    private void deleteFile() {
        runTask(
                () -> {
                    file.deleteFile();
                    return 0;
                },
                _ -> {
                    deletedBytes += endOffset;
                    readOffset = 0;
                    endOffset = 0;
                    ages.clearRanges();
                    uncommittedWrites.clear();
                });
    }

    private void writeBatches() {
        List<byte[]> batches = unwrittenBatches.stream().map(Batch::requests).toList();
        long holdTimeNs =
                unwrittenBatches.stream().mapToLong(Batch::holdTimeNs).min().orElseThrow();
        long streamPosition =
                unwrittenBatches.stream().mapToLong(Batch::streamPosition).max().orElseThrow();
        Runnable callback = onStored;
        runTask(() -> file.writeBatches(endOffset, batches, gatewayCount), nextOffset -> {
            endOffset = nextOffset;
            ages.addRange(deletedBytes + endOffset, holdTimeNs);
            uncommittedWrites.add(new Write(deletedBytes + endOffset, streamPosition));
            removeUnwritten(batches.size());
            callback.run();
        });
    }

    private void removeUnwritten(int batchCount) {
        List<Batch> removed = unwrittenBatches.subList(0, batchCount);
        removed.forEach(batch -> unwrittenBytes -= batch.requests().length);
        removed.clear();
    }

    private void runTask(LongSupplier work, LongConsumer onSuccess) {
        isBusy = true;
        worker.submit(new FallibleTask(work, (offset, failure) -> {
            isBusy = false;
            isReading = false;
            if (failure == null) {
                failureCount = 0;
                onSuccess.accept(offset);
            } else if (failureCount++ == 0) {
                LOG.warn("cannot use the file {} for copies of held requests: {}", file.path, failure.getMessage());
            }
        }));
    }
}
