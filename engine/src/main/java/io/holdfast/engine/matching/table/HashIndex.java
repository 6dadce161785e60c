package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import java.util.function.IntPredicate;

/**
 * Maps 32-bit hashes to handles; the caller compares the keys. It uses linear hashing, so an insertion splits at most
 * one bucket. A bucket is one cache line, and a split needs no key because each entry holds its hash.
 */
public final class HashIndex {
    /** A result of {@link #findCandidates}. */
    public static final long TOO_MANY_CANDIDATES = -1;

    private static final int BUCKET_SIZE = 64;
    private static final int ENTRIES_PER_BUCKET = 7;
    private static final int OVERFLOW_BUCKET = 56;
    private static final int BUCKET_ENTRY_COUNT = 60;

    private static final int HEADER = 0;
    private static final int SPLIT_COUNT = 0;
    private static final int ENTRY_COUNT = 4;

    private final RecordTable homeBuckets;
    private final RecordPool overflowBuckets;
    private final long[] splitEntries = new long[ENTRIES_PER_BUCKET];

    public HashIndex(StateMemory memory, String name) {
        homeBuckets = new RecordTable(memory, name + ".buckets", BUCKET_SIZE);
        overflowBuckets = new RecordPool(memory, name + ".overflow", BUCKET_SIZE);
        // Buckets are never merged, and those that the entries do not need take later entries without a split.
        memory.addFreeByteSource(
                () -> (getBucketCount() - 1 - 2L * getEntryCount() / ENTRIES_PER_BUCKET) * BUCKET_SIZE);
    }

    public int getEntryCount() {
        return homeBuckets.getInt(HEADER, ENTRY_COUNT);
    }

    /** Returns a handle that was added with {@code hash} and satisfies {@code hasKey}, or 0. */
    public int findHandle(int hash, IntPredicate hasKey) {
        RecordTable table = homeBuckets;
        int bucket = getHomeBucket(hash);
        do {
            int count = table.getInt(bucket, BUCKET_ENTRY_COUNT);
            for (int slot = 0; slot < count; slot++) {
                long entry = table.getLong(bucket, slot * Long.BYTES);
                if (getHash(entry) == hash && hasKey.test((int) entry)) {
                    return (int) entry;
                }
            }
            bucket = table.getInt(bucket, OVERFLOW_BUCKET);
            table = overflowBuckets;
        } while (bucket != 0);
        return 0;
    }

    /**
     * Returns up to two ints, for the entries whose hash equals {@code hash} except in its sign: the handle, with that sign
     * bit. The result is 0 for none.
     */
    public long findCandidates(int hash) {
        int bucket = getHomeBucket(hash);
        long candidates = addCandidates(homeBuckets, bucket, hash, 0);
        for (bucket = homeBuckets.getInt(bucket, OVERFLOW_BUCKET);
                bucket != 0;
                bucket = overflowBuckets.getInt(bucket, OVERFLOW_BUCKET)) {
            candidates = addCandidates(overflowBuckets, bucket, hash, candidates);
        }
        return candidates;
    }

    public static boolean shareCandidates(int hash, int otherHash) {
        return (hash ^ otherHash) << 1 == 0;
    }

    public static long toEntry(int hash, int handle) {
        return (long) hash << Integer.SIZE | Integer.toUnsignedLong(handle);
    }

    public static int getHash(long entry) {
        return (int) (entry >>> Integer.SIZE);
    }

    /** Tells whether a snapshot still needs some of the index's pages. */
    public boolean isBeingCaptured() {
        return homeBuckets.isBeingCaptured() || overflowBuckets.isBeingCaptured();
    }

    public void prioritizeCapture() {
        homeBuckets.prioritizeCapture();
        overflowBuckets.prioritizeCapture();
    }

    public void addHandle(int hash, int handle) {
        addEntry(toEntry(hash, handle));
    }

    public void addEntry(long entry) {
        insertEntry(entry);
        // Half-full buckets on average leave about 1 lookup in 10 with a second cache line to read.
        if (2L * homeBuckets.addInt(HEADER, ENTRY_COUNT, 1) > (long) ENTRIES_PER_BUCKET * getBucketCount()) {
            splitNextBucket();
        }
    }

    /** Returns false if the entry is absent. */
    public boolean removeHandle(int hash, int handle) {
        long entry = toEntry(hash, handle);
        RecordTable table = homeBuckets;
        int bucket = getHomeBucket(hash);
        if (removeFromBucket(table, bucket, entry)) {
            return true;
        }
        for (int next; (next = table.getInt(bucket, OVERFLOW_BUCKET)) != 0; bucket = next, table = overflowBuckets) {
            if (removeFromBucket(overflowBuckets, next, entry)) {
                if (overflowBuckets.getInt(next, BUCKET_ENTRY_COUNT) == 0) {
                    table.putInt(bucket, OVERFLOW_BUCKET, overflowBuckets.getInt(next, OVERFLOW_BUCKET));
                    overflowBuckets.freeRecord(next);
                }
                return true;
            }
        }
        return false;
    }

    public void prefetchHomeBucket(int hash, PrefetchQueue queue) {
        homeBuckets.prefetchRecord(getHomeBucket(hash), queue);
    }

    public void prefetchOverflowBucket(int hash, PrefetchQueue queue) {
        overflowBuckets.prefetchRecord(homeBuckets.getInt(getHomeBucket(hash), OVERFLOW_BUCKET), queue);
    }

    /** Queues both buckets of each split that the next {@code insertionCount} insertions cause. */
    public void prefetchSplits(int insertionCount, PrefetchQueue queue) {
        int bucketCount = getBucketCount();
        for (int index = 0; index <= 2 * insertionCount / ENTRIES_PER_BUCKET; index++) {
            homeBuckets.prefetchRecord(getSplitBucket(bucketCount + index), queue);
            homeBuckets.prefetchRecord(1 + bucketCount + index, queue);
        }
    }

    /** Queues the overflow buckets of those that {@link #prefetchSplits} has queued. */
    public void prefetchSplitOverflows(int insertionCount, PrefetchQueue queue) {
        int bucketCount = getBucketCount();
        for (int index = 0; index <= 2 * insertionCount / ENTRIES_PER_BUCKET; index++) {
            overflowBuckets.prefetchRecord(
                    homeBuckets.getInt(getSplitBucket(bucketCount + index), OVERFLOW_BUCKET), queue);
        }
    }

    private static int getSplitBucket(int bucketCount) {
        return 1 + bucketCount - Integer.highestOneBit(bucketCount);
    }

    private boolean removeFromBucket(RecordTable table, int bucket, long entry) {
        int lastSlot = table.getInt(bucket, BUCKET_ENTRY_COUNT) - 1;
        for (int slot = 0; slot <= lastSlot; slot++) {
            if (table.getLong(bucket, slot * Long.BYTES) == entry) {
                table.putLong(bucket, slot * Long.BYTES, table.getLong(bucket, lastSlot * Long.BYTES));
                table.putInt(bucket, BUCKET_ENTRY_COUNT, lastSlot);
                homeBuckets.addInt(HEADER, ENTRY_COUNT, -1);
                return true;
            }
        }
        return false;
    }

    private void insertEntry(long entry) {
        RecordTable table = homeBuckets;
        int bucket = getHomeBucket(getHash(entry));
        int count;
        while ((count = table.getInt(bucket, BUCKET_ENTRY_COUNT)) == ENTRIES_PER_BUCKET) {
            int next = table.getInt(bucket, OVERFLOW_BUCKET);
            if (next == 0) {
                next = overflowBuckets.allocateRecord();
                table.putInt(bucket, OVERFLOW_BUCKET, next);
            }
            bucket = next;
            table = overflowBuckets;
        }
        table.putLong(bucket, count * Long.BYTES, entry);
        table.putInt(bucket, BUCKET_ENTRY_COUNT, count + 1);
    }

    private void splitNextBucket() {
        int bucketCount = getBucketCount();
        homeBuckets.addInt(HEADER, SPLIT_COUNT, 1);
        int overflow = reinsertEntries(homeBuckets, getSplitBucket(bucketCount));
        while (overflow != 0) {
            int next = reinsertEntries(overflowBuckets, overflow);
            overflowBuckets.freeRecord(overflow);
            overflow = next;
        }
    }

    /** Empties a bucket, inserts its entries again and returns its former overflow bucket. */
    private int reinsertEntries(RecordTable table, int bucket) {
        int count = table.getInt(bucket, BUCKET_ENTRY_COUNT);
        int overflow = table.getInt(bucket, OVERFLOW_BUCKET);
        for (int slot = 0; slot < count; slot++) {
            splitEntries[slot] = table.getLong(bucket, slot * Long.BYTES);
        }
        table.putInt(bucket, BUCKET_ENTRY_COUNT, 0);
        table.putInt(bucket, OVERFLOW_BUCKET, 0);
        for (int slot = 0; slot < count; slot++) {
            insertEntry(splitEntries[slot]);
        }
        return overflow;
    }

    private int getBucketCount() {
        return 1 + homeBuckets.getInt(HEADER, SPLIT_COUNT);
    }

    private int getHomeBucket(int hash) {
        int bucketCount = getBucketCount();
        int mask = -1 >>> Integer.numberOfLeadingZeros(bucketCount);
        int index = hash & mask;
        return 1 + (index < bucketCount ? index : index & (mask >>> 1));
    }

    private static long addCandidates(RecordTable table, int bucket, int hash, long earlierCandidates) {
        // The count of entries is unpredictable, so all slots are compared, without a branch.
        int slotMask = 0;
        for (int slot = 0; slot < ENTRIES_PER_BUCKET; slot++) {
            int difference = (getHash(table.getLong(bucket, slot * Long.BYTES)) ^ hash) & Integer.MAX_VALUE;
            slotMask |= (difference - 1) >>> (Integer.SIZE - 1) << slot;
        }
        long candidates = earlierCandidates;
        for (slotMask &= (1 << table.getInt(bucket, BUCKET_ENTRY_COUNT)) - 1; slotMask != 0; slotMask &= slotMask - 1) {
            if (candidates >>> Integer.SIZE != 0) {
                return TOO_MANY_CANDIDATES;
            }
            long entry = table.getLong(bucket, Integer.numberOfTrailingZeros(slotMask) * Long.BYTES);
            candidates = candidates << Integer.SIZE
                    | Integer.toUnsignedLong((int) entry | (getHash(entry) & Integer.MIN_VALUE));
        }
        return candidates;
    }
}
