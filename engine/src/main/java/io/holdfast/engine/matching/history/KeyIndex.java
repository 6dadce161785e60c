package io.holdfast.engine.matching.history;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;
import org.agrona.collections.IntArrayList;

/**
 * A multimap from 48-bit key hashes to record numbers, at about 10 bytes an entry. It holds no keys, so the caller must
 * confirm a hit.
 *
 * <p>The low bits of a hash select a shard, and the others are its fingerprint. A shard is a table with linear probing whose
 * entries are sorted by fingerprint, so a miss ends after a few slots, and a shard grows by an eighth in one sequential pass. The
 * shards fill evenly, so their pages are interleaved in one region: row {@code n} holds page {@code n} of each.
 */
final class KeyIndex {
    // The slots that most operations stay within.
    private static final int SLOTS_PER_LOOKUP = 6;
    private static final int SLOTS_PER_INSERTION = 17;

    private static final int RECORD_BITS = 31;
    private static final long RECORD_MASK = (1L << RECORD_BITS) - 1;
    private static final int PAGE_SLOT_BITS = 6;
    private static final int SLOTS_PER_PAGE = 1 << PAGE_SLOT_BITS;
    private static final int SLOTS_PER_LINE = BitUtil.CACHE_LINE_LENGTH / Long.BYTES;
    private static final int PAGE_SIZE = SLOTS_PER_PAGE * Long.BYTES;

    /** The shards' limits are spread between these, so that they do not all grow at once. */
    private static final double MIN_LOAD_LIMIT = 0.84;

    private static final double MAX_LOAD_LIMIT = 0.88;

    /** From this part of the lowest limit on, the rows of the next growth are allocated, so that it takes no page faults. */
    private static final double PREALLOCATION_LOAD = 0.98;

    private static final int PREALLOCATION_STEP_SIZE = 128 * 1024;

    private static final int QUEUE_CAPACITY = 256;
    private static final long LONG_ARRAY_OFFSET = UnsafeApi.arrayBaseOffset(long[].class);

    private final PrefetchQueue ownQueue = new PrefetchQueue(QUEUE_CAPACITY);
    private final RegionView region;
    private final IntPredicate isObsolete;
    private final int shardMask;
    private final long fingerprintMask;

    /** One page more than the shards need, or all pages of a shard would share a cache set. */
    private final long rowSize;

    /** Every lookup reads it, so it is small. */
    private final char[] rowCounts;

    /** How many more entries each shard takes before it grows. It is 0 if the last slot is in use, so a shift always ends. */
    private final int[] remainingCounts;

    /** Of {@link #appendEntry}. */
    private final int[] appendedCounts;

    private long totalEntryCount;
    private int maxRowCount;
    private long preallocatedSize;
    private long[] entries = {};
    private long[] unsortedEntries = {};
    private long[] slots = {};
    private int[] bucketEnds = {};

    /** A new entry may replace one with the same hash whose record {@code isObsolete}. */
    KeyIndex(RegionView region, int shardCount, int fingerprintBits, IntPredicate isObsolete) {
        this.region = region;
        this.isObsolete = isObsolete;
        shardMask = shardCount - 1;
        fingerprintMask = (-1L << (Integer.SIZE - fingerprintBits)) & 0xFFFF_FFFFL;
        rowSize = (shardCount + 1L) * PAGE_SIZE;
        rowCounts = new char[shardCount];
        remainingCounts = new int[shardCount];
        appendedCounts = new int[shardCount];
    }

    int getShardCount() {
        return rowCounts.length;
    }

    void prefetchLookup(long hash, PrefetchQueue queue) {
        prefetchHash(hash, SLOTS_PER_LOOKUP, queue);
    }

    boolean mayContain(long hash) {
        int shard = toShard(hash);
        long fingerprint = toFingerprint(hash);
        int slotCount = rowCounts[shard] * SLOTS_PER_PAGE;
        for (int slot = toHomeSlot(fingerprint, rowCounts[shard]); slot < slotCount; slot++) {
            long entry = region.getLong(toAddress(shard, slot));
            if (entry == 0 || entry >>> RECORD_BITS >= fingerprint) {
                return entry != 0 && entry >>> RECORD_BITS == fingerprint;
            }
        }
        return false;
    }

    void prefetchInsertion(long hash, PrefetchQueue queue) {
        prefetchHash(hash, SLOTS_PER_INSERTION, queue);
    }

    /** Queues {@code slotCount} slots from the hash's own slot on. */
    private void prefetchHash(long hash, int slotCount, PrefetchQueue queue) {
        int shard = toShard(hash);
        int slot = toHomeSlot(toFingerprint(hash), rowCounts[shard]);
        for (int offset = 0; offset < slotCount - 1; offset += SLOTS_PER_LINE) {
            region.prefetchLine(toAddress(shard, slot + offset), queue);
        }
        region.prefetchLine(toAddress(shard, slot + slotCount - 1), queue);
    }

    /** Adds the record numbers of {@code hash} to {@code target}, in no particular order. */
    void findRecords(long hash, IntArrayList target) {
        int shard = toShard(hash);
        long fingerprint = toFingerprint(hash);
        int slotCount = rowCounts[shard] * SLOTS_PER_PAGE;
        for (int slot = toHomeSlot(fingerprint, rowCounts[shard]); slot < slotCount; slot++) {
            long entry = region.getLong(toAddress(shard, slot));
            if (entry == 0 || entry >>> RECORD_BITS > fingerprint) {
                return;
            }
            if (entry >>> RECORD_BITS == fingerprint) {
                target.addInt(toRecord(entry));
            }
        }
    }

    void addEntry(long hash, int record) {
        int shard = toShard(hash);
        long entry = toEntry(hash, record);
        while (remainingCounts[shard] <= 0) {
            writeShard(shard, readShard(shard), toNextRowCount(rowCounts[shard]));
        }
        insertEntry(shard, entry);
    }

    /** Takes one small step towards the memory that the next growth needs. */
    void preallocateRows() {
        boolean isNearlyFull =
                totalEntryCount > PREALLOCATION_LOAD * getShardCount() * computeEntryLimit(0, maxRowCount);
        if (preallocatedSize < (isNearlyFull ? toNextRowCount(maxRowCount) : maxRowCount) * rowSize) {
            region.getWritePointer(preallocatedSize, (int) Math.min(rowSize, PREALLOCATION_STEP_SIZE));
            preallocatedSize += Math.min(rowSize, PREALLOCATION_STEP_SIZE);
        }
    }

    /** Fills a new index much faster than {@link #addEntry}. Each shard then needs {@link #sortShard} before any other use. */
    void appendEntries(long[] hashes, int[] records, int count) {
        for (int start = 0; start < count; start += QUEUE_CAPACITY) {
            int end = Math.min(count, start + QUEUE_CAPACITY);
            for (int index = start; index < end; index++) {
                int shard = toShard(hashes[index]);
                region.prefetchLine(toAddress(shard, appendedCounts[shard]), ownQueue);
            }
            ownQueue.readLines();
            for (int index = start; index < end; index++) {
                appendEntry(hashes[index], records[index]);
            }
        }
    }

    private void appendEntry(long hash, int record) {
        int shard = toShard(hash);
        long address = toAddress(shard, appendedCounts[shard]++);
        if (address >= preallocatedSize) {
            long size = (address / rowSize + 1) * rowSize;
            region.getWritePointer(preallocatedSize, Math.toIntExact(size - preallocatedSize));
            preallocatedSize = size;
        }
        region.putLong(address, toEntry(hash, record));
        totalEntryCount++;
    }

    void sortShard(int shard) {
        int count = appendedCounts[shard];
        if (count == 0) {
            return;
        }
        ensureCapacity(count);
        // A counting sort by the fingerprint's high bits leaves about one entry in each bucket.
        Arrays.fill(bucketEnds, 0, count + 1, 0);
        prefetchShard(shard, count);
        for (int slot = 0; slot < count; slot++) {
            unsortedEntries[slot] = region.getLong(toAddress(shard, slot));
            bucketEnds[scaleFingerprint(unsortedEntries[slot] >>> RECORD_BITS, count) + 1]++;
        }
        for (int bucket = 0; bucket < count; bucket++) {
            bucketEnds[bucket + 1] += bucketEnds[bucket];
        }
        for (int slot = 0; slot < count; slot++) {
            long entry = unsortedEntries[slot];
            entries[bucketEnds[scaleFingerprint(entry >>> RECORD_BITS, count)]++] = entry;
        }
        for (int sortedCount = 1; sortedCount < count; sortedCount++) {
            long entry = entries[sortedCount];
            int index = sortedCount;
            for (; index > 0 && entries[index - 1] > entry; index--) {
                entries[index] = entries[index - 1];
            }
            entries[index] = entry;
        }
        int rowCount = 0;
        while (count > computeEntryLimit(shard, rowCount)) {
            rowCount = toNextRowCount(rowCount);
        }
        writeShard(shard, count, rowCount);
    }

    private void insertEntry(int shard, long entry) {
        long fingerprint = entry >>> RECORD_BITS;
        int slot = toHomeSlot(fingerprint, rowCounts[shard]);
        long pointer = region.getWritePointer(toAddress(shard, slot));
        // Each slot of the run keeps the lower of its entry and the carried one, so only the run's end is a branch.
        long carried = entry;
        for (long other; (other = UnsafeApi.getLong(pointer)) != 0; ) {
            if (other >>> RECORD_BITS == fingerprint && carried == entry && isObsolete.test(toRecord(other))) {
                UnsafeApi.putLong(pointer, entry);
                return;
            }
            UnsafeApi.putLong(pointer, Math.min(other, carried));
            carried = Math.max(other, carried);
            pointer = ++slot % SLOTS_PER_PAGE == 0
                    ? region.getWritePointer(toAddress(shard, slot))
                    : pointer + Long.BYTES;
        }
        UnsafeApi.putLong(pointer, carried);
        remainingCounts[shard] = slot == rowCounts[shard] * SLOTS_PER_PAGE - 1 ? 0 : remainingCounts[shard] - 1;
        totalEntryCount++;
    }

    private void prefetchShard(int shard, int slotCount) {
        for (int slot = 0; slot < slotCount; slot += SLOTS_PER_LINE) {
            region.prefetchLine(toAddress(shard, slot), ownQueue);
            if (slot / SLOTS_PER_LINE % QUEUE_CAPACITY == QUEUE_CAPACITY - 1) {
                ownQueue.readLines();
            }
        }
        ownQueue.readLines();
    }

    /** Copies the shard to {@link #entries}, and returns their count. It also prefetches the rows by which the shard will grow. */
    private int readShard(int shard) {
        ensureCapacity(rowCounts[shard] * SLOTS_PER_PAGE);
        prefetchShard(shard, toNextRowCount(rowCounts[shard]) * SLOTS_PER_PAGE);
        int count = 0;
        for (int row = 0; row < rowCounts[shard]; row++) {
            long pointer = region.getReadPointer(toAddress(shard, row * SLOTS_PER_PAGE));
            for (int offset = 0; offset < PAGE_SIZE; offset += Long.BYTES) {
                long entry = UnsafeApi.getLong(pointer + offset);
                entries[count] = entry;
                count += Long.signum(entry);
            }
        }
        return count;
    }

    /** Replaces the shard by the sorted {@link #entries}, in at least {@code minRowCount} rows. */
    private void writeShard(int shard, int count, int minRowCount) {
        int rowCount = minRowCount;
        while (!tryWriteEntries(shard, count, rowCount)) {
            rowCount = toNextRowCount(rowCount);
        }
        rowCounts[shard] = (char) rowCount;
        remainingCounts[shard] = computeEntryLimit(shard, rowCount) - count;
        maxRowCount = Math.max(maxRowCount, rowCount);
    }

    /** Returns false, and writes nothing, if the last slot would be in use. */
    private boolean tryWriteEntries(int shard, int count, int rowCount) {
        int slotCount = rowCount * SLOTS_PER_PAGE;
        if (slots.length < slotCount + count) {
            slots = new long[2 * (slotCount + count)];
        }
        Arrays.fill(slots, 0, slotCount, 0);
        int homeSlotCount = countHomeSlots(rowCount);
        int slot = -1;
        for (int index = 0; index < count; index++) {
            slot = Math.max(slot + 1, scaleFingerprint(entries[index] >>> RECORD_BITS, homeSlotCount));
            slots[slot] = entries[index];
        }
        if (slot >= slotCount - 1) {
            return false;
        }
        for (int row = 0; row < rowCount; row++) {
            long pointer = region.getWritePointer(toAddress(shard, row * SLOTS_PER_PAGE));
            UnsafeApi.copyMemory(slots, LONG_ARRAY_OFFSET + (long) row * PAGE_SIZE, null, pointer, PAGE_SIZE);
        }
        return true;
    }

    private void ensureCapacity(int count) {
        if (entries.length <= count) {
            entries = new long[2 * count + 1];
            unsortedEntries = new long[entries.length];
            bucketEnds = new int[entries.length];
        }
    }

    private int computeEntryLimit(int shard, int rowCount) {
        double loadLimit = MIN_LOAD_LIMIT + (MAX_LOAD_LIMIT - MIN_LOAD_LIMIT) * shard / getShardCount();
        return (int) (loadLimit * countHomeSlots(rowCount));
    }

    private static int toNextRowCount(int rowCount) {
        return rowCount + 1 + rowCount / 8;
    }

    /** The slots after these take the overflow of the last ones. */
    private static int countHomeSlots(int rowCount) {
        return rowCount * SLOTS_PER_PAGE - Math.min(rowCount * SLOTS_PER_PAGE / 4, SLOTS_PER_PAGE);
    }

    private static int toHomeSlot(long fingerprint, int rowCount) {
        return scaleFingerprint(fingerprint, countHomeSlots(rowCount));
    }

    private static int scaleFingerprint(long fingerprint, int count) {
        return (int) ((fingerprint * count) >>> Integer.SIZE);
    }

    private int toShard(long hash) {
        return (int) hash & shardMask;
    }

    /** The shard's bits are replaced by bits from above the low 32. */
    private long toFingerprint(long hash) {
        return ((hash & ~shardMask) | ((hash >>> Integer.SIZE) & shardMask)) & fingerprintMask;
    }

    private long toEntry(long hash, int record) {
        return toFingerprint(hash) << RECORD_BITS | (record + 1);
    }

    private static int toRecord(long entry) {
        return (int) (entry & RECORD_MASK) - 1;
    }

    private long toAddress(int shard, int slot) {
        return (slot >>> PAGE_SLOT_BITS) * rowSize + (long) shard * PAGE_SIZE + (slot & (SLOTS_PER_PAGE - 1)) * 8L;
    }
}
