package io.holdfast.engine.store;

import io.holdfast.engine.memory.Chunk;
import io.holdfast.engine.pipeline.SharedCounter;
import io.holdfast.engine.pipeline.Stage;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Completes the records that the match thread has put into the memory tail, by writing their checksums. */
final class ChecksumStage extends Stage {
    static final int BATCH_SIZE = 128;

    /** A power of two. */
    static final int BATCH_COUNT = 16;

    /** Records that lie wholly in one chunk. An item whose locator is 0 has no record to complete. */
    static final class Batch {
        final long[] locators = new long[BATCH_SIZE];
        final int[] checksums = new int[BATCH_SIZE];

        @Nullable
        Chunk chunk;

        int size;
    }

    final SharedCounter queuedCount = new SharedCounter();
    final SharedCounter completedCount = new SharedCounter();

    private final Batch[] batches = new Batch[BATCH_COUNT];
    private final RecordFormat format = new RecordFormat();

    ChecksumStage() {
        Arrays.setAll(batches, _ -> new Batch());
    }

    Batch getBatch(long sequence) {
        return batches[(int) sequence & (BATCH_COUNT - 1)];
    }

    @Override
    protected boolean hasWork() {
        return completedCount.getValue() < queuedCount.getValue();
    }

    @Override
    protected void runStep() {
        long sequence = completedCount.getValue();
        Batch batch = getBatch(sequence);
        if (batch.chunk != null) {
            completeRecords(batch, batch.chunk.getCursor());
        }
        completedCount.setValue(sequence + 1);
    }

    private void completeRecords(Batch batch, ByteBuffer chunk) {
        for (int index = 0; index < batch.size; index++) {
            long locator = batch.locators[index];
            if (locator != 0) {
                batch.checksums[index] = format.completeRecord(
                        chunk, (int) Locator.getPosition(locator) & (chunk.capacity() - 1), locator);
            }
        }
    }
}
