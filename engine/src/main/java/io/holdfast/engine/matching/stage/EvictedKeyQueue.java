package io.holdfast.engine.matching.stage;

import io.holdfast.engine.pipeline.SharedCounter;

/** The keys that the match stage has evicted, on their way to the {@link EvictedKeys}. */
final class EvictedKeyQueue {
    /** A power of two. */
    private static final int CAPACITY = 4096;

    private static final int BATCH_SIZE = 64;

    private final long[] hashes = new long[CAPACITY];
    private final int[] records = new int[CAPACITY];
    private final SharedCounter publishedCount = new SharedCounter();
    private final SharedCounter drainedCount = new SharedCounter();

    // Of the holder of the index stage's lock.
    private final long[] batchHashes = new long[BATCH_SIZE];
    private final int[] batchRecords = new int[BATCH_SIZE];

    /** The match stage's end. It is an object of its own, so that its writes share no cache line with the other end's reads. */
    final class Writer {
        private long addedCount;
        private long knownDrainedCount;

        boolean isFull() {
            return addedCount - knownDrainedCount == CAPACITY
                    && addedCount - (knownDrainedCount = drainedCount.getValue()) == CAPACITY;
        }

        void addKey(long hash, int record) {
            int slot = (int) addedCount++ & (CAPACITY - 1);
            hashes[slot] = hash;
            records[slot] = record;
        }

        /** Returns false only if no key from {@code firstSequence} on has {@code hash}. */
        boolean mayHaveAdded(long firstSequence, long hash) {
            boolean isFound = addedCount - firstSequence > CAPACITY;
            for (long sequence = firstSequence; sequence < addedCount && !isFound; sequence++) {
                isFound = (hashes[(int) sequence & (CAPACITY - 1)] ^ hash) << (Long.SIZE - EvictedKeys.HASH_BITS) == 0;
            }
            return isFound;
        }

        void publishKeys() {
            publishedCount.setValue(addedCount);
        }
    }

    long getDrainedCount() {
        return drainedCount.getValue();
    }

    /** Requires the index stage's lock. */
    void drainKeys(EvictedKeys target) {
        long endSequence = publishedCount.getValue();
        for (long sequence = drainedCount.getValue(); sequence < endSequence; ) {
            int slot = (int) sequence & (CAPACITY - 1);
            int count = (int) Math.min(Math.min(BATCH_SIZE, CAPACITY - slot), endSequence - sequence);
            System.arraycopy(hashes, slot, batchHashes, 0, count);
            System.arraycopy(records, slot, batchRecords, 0, count);
            target.addKeys(batchHashes, batchRecords, count);
            sequence += count;
            drainedCount.setValue(sequence);
        }
    }
}
