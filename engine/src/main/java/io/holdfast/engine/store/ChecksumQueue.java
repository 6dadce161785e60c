package io.holdfast.engine.store;

import io.holdfast.engine.memory.Chunk;
import io.holdfast.platform.SpinWait;
import org.jspecify.annotations.Nullable;

/** The match thread's end of the {@link ChecksumStage}. It passes the results to a listener, in the order of the items. */
final class ChecksumQueue {
    final ChecksumStage stage = new ChecksumStage();

    private final long[] tags = new long[ChecksumStage.BATCH_COUNT * ChecksumStage.BATCH_SIZE];
    private ChecksumListener listener = (_, _) -> {};
    private long queuedCount;
    private long collectedCount;

    // The batch that is being filled.
    private long[] locators = stage.getBatch(0).locators;
    private @Nullable Chunk chunk;
    private int size;

    void setListener(ChecksumListener listener) {
        this.listener = listener;
    }

    /** Sets the chunk of the records that follow. */
    void startChunk(Chunk nextChunk) {
        queueBatch();
        chunk = nextChunk;
    }

    void addRecord(long locator, long tag) {
        locators[size] = locator;
        tags[toFirstTagIndex(queuedCount) + size] = tag;
        if (++size == ChecksumStage.BATCH_SIZE) {
            queueBatch();
        }
    }

    /** Adds an item that needs no work. */
    void addResult(int checksum, long tag) {
        stage.getBatch(queuedCount).checksums[size] = checksum;
        addRecord(0, tag);
    }

    /** Returns the position of the first record that may lack its checksum, or {@code endPosition}. */
    long findCompletePosition(long endPosition) {
        for (long sequence = collectedCount; sequence <= queuedCount; sequence++) {
            ChecksumStage.Batch batch = stage.getBatch(sequence);
            for (int index = 0; index < (sequence == queuedCount ? size : batch.size); index++) {
                if (batch.locators[index] != 0) {
                    return Locator.getPosition(batch.locators[index]);
                }
            }
        }
        return endPosition;
    }

    void flush() {
        queueBatch();
        collectBatches(queuedCount);
    }

    private void queueBatch() {
        if (size == 0) {
            return;
        }
        ChecksumStage.Batch batch = stage.getBatch(queuedCount);
        batch.chunk = chunk;
        batch.size = size;
        size = 0;
        stage.queuedCount.setValue(++queuedCount);
        collectBatches(Math.max(stage.completedCount.getValue(), queuedCount + 1 - ChecksumStage.BATCH_COUNT));
        locators = stage.getBatch(queuedCount).locators;
    }

    private void collectBatches(long endSequence) {
        for (int attemptCount = 0; stage.completedCount.getValue() < endSequence; attemptCount++) {
            if (!stage.tryRunStep()) {
                SpinWait.backOff(attemptCount);
            }
        }
        for (; collectedCount < endSequence; collectedCount++) {
            ChecksumStage.Batch batch = stage.getBatch(collectedCount);
            int firstTagIndex = toFirstTagIndex(collectedCount);
            for (int index = 0; index < batch.size; index++) {
                listener.onChecksum(tags[firstTagIndex + index], batch.checksums[index]);
            }
        }
    }

    private static int toFirstTagIndex(long sequence) {
        return ((int) sequence & (ChecksumStage.BATCH_COUNT - 1)) * ChecksumStage.BATCH_SIZE;
    }
}
