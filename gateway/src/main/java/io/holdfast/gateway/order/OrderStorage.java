package io.holdfast.gateway.order;

import static io.holdfast.gateway.order.KeyEntries.ENTRY_LONGS;
import static io.holdfast.gateway.order.KeyEntries.TICK_BITS;

import java.util.Arrays;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Keeps an {@link OrderTable} within its memory budget, and decides what to evict. The keys are sharded so that no rebuild
 * stalls the event loop, and a rebuild is also the only way in which entries are removed.
 */
final class OrderStorage {
    private static final int SHARD_BITS = 10;
    /** A slot, and a record for each slot up to REBUILD_LOAD. */
    private static final int BYTES_PER_SLOT = 48;
    // From 290 owners on, the reserve holds the day's ClOrdIDs of two gateways, so that not even a takeover grows it.
    private static final int RESERVED_SLOTS_PER_OWNER = 10;
    private static final int MIN_RESERVED_SLOTS = 16;
    private static final int MAX_RESERVED_SLOTS = 2900;
    private static final int MIN_SLOTS = 8;
    private static final int SLOT_BITS = 24;
    // In percent of a shard's slots. A rebuild resizes a shard whose required entries are outside MIN_LOAD to MAX_LOAD.
    private static final int MIN_LOAD = 10;
    private static final int RESIZED_LOAD = 55;
    private static final int MAX_LOAD = 72;
    private static final int REBUILD_LOAD = 80;
    /** The part of the budget's slots that open orders may take. Other entries have the rest up to MAX_LOAD. */
    private static final int OPEN_ORDER_LOAD = 50;
    /** The reserved records, in percent of the reserved slots. Finished orders take no more than the full reserve. */
    private static final int RECORD_LOAD = 45;
    /** A shard grows for at most this many aliases of open orders: in all, ten minutes of cancels and replaces at peak flow. */
    private static final int MAX_ALIAS_COUNT = 3072;
    /** Finished orders fill a shard up to this many entries besides those aliases, which MAX_RESERVED_SLOTS hold. */
    private static final int MAX_COUNT_WITH_FINISHED = 1980;
    /** A shard keeps this many entries of finished orders however many orders are open. */
    private static final int MIN_FINISHED_COUNT = 64;
    /** When the records run out, a shard keeps this percentage of its entries of finished orders. */
    private static final int KEPT_FINISHED_PERCENT = 90;
    /** A rebuild that frees fewer records is not worth repeating, so the records grow instead. */
    private static final int MIN_FREED_RECORD_COUNT = 32;
    // The eviction ranks, lowest first.
    private static final long FINISHED_RANK = 0;
    private static final long PENDING_CANCEL_RANK = 1;
    private static final long OPEN_ALIAS_RANK = 2;
    private static final long OPEN_ORDER_RANK = 3;
    private static final int RANK_SHIFT = 60;
    /** Fits an epoch time between the rank and the index of a priority. */
    private static final int FINISH_PRIORITY_SHIFT = 27;

    /** The filter of missing keys takes this fraction of the budget, on top of it. */
    private static final int FILTER_BUDGET_DIVISOR = 8;

    private final OrderRecords records;
    private final long[][] shards = new long[1 << SHARD_BITS][];
    private final int[] entryCounts = new int[1 << SHARD_BITS];
    private final Int2ObjectHashMap<OrderOwner> owners = new Int2ObjectHashMap<>();
    private final Int2IntCounterMap aliasCountsByOwner = new Int2IntCounterMap(0);
    private final int maxShardSlots;
    private final MissingKeyFilter missingKeys;
    private LongSupplier dayStartNs = () -> 0;
    private long[] scratch = new long[0];
    /** For each entry in {@link #scratch}, a number that sorts in eviction order and ends with the entry's index. */
    private long[] priorities = new long[0];

    private int lastOwnerId = OrderRecords.NO_OWNER;
    private int nextEvictedShardIndex;
    private long evictedFinishTimeNs = Long.MIN_VALUE;

    OrderStorage(OrderRecords records, long maxBytes) {
        this.records = records;
        missingKeys = new MissingKeyFilter(maxBytes / FILTER_BUDGET_DIVISOR);
        maxShardSlots = Math.clamp(maxBytes / shards.length / BYTES_PER_SLOT, MIN_SLOTS, 1 << SLOT_BITS);
        // A shard of one slot is rebuilt before its first entry is written.
        Arrays.fill(shards, new long[ENTRY_LONGS]);
    }

    void setDayStartSupplier(LongSupplier dayStartNs) {
        this.dayStartNs = dayStartNs;
    }

    void addMissingKey(OrderOwner owner, long key) {
        owner.hasMissingKeys = true;
        missingKeys.addKey(key, dayStartNs.getAsLong());
    }

    boolean mayBeMissing(OrderOwner owner, long key) {
        long startNs = dayStartNs.getAsLong();
        return owner.dropDayStartNs < startNs || (owner.hasMissingKeys && missingKeys.mayContainKey(key, startNs));
    }

    long getMaxOpenOrderCount() {
        return (long) maxShardSlots * shards.length * OPEN_ORDER_LOAD / 100;
    }

    /** Returns the latest finishTimeNs of any owner's order that has lost a ClOrdID. */
    long getEvictedFinishTimeNs() {
        return evictedFinishTimeNs;
    }

    long getSizeBytes() {
        return Arrays.stream(shards).mapToLong(shard -> shard.length).sum() * Long.BYTES + records.getSizeBytes();
    }

    OrderOwner addOwner() {
        OrderOwner owner = new OrderOwner(++lastOwnerId);
        owners.put(owner.id, owner);
        reserveRecords(owners.size());
        return owner;
    }

    void reserveCapacity(int ownerCount) {
        reserveRecords(ownerCount);
        for (int shardIndex = 0; shardIndex < shards.length; shardIndex++) {
            if (entryCounts[shardIndex] == 0) {
                setShard(shardIndex, new long[getReservedSlots(ownerCount) * ENTRY_LONGS], 0);
            }
        }
    }

    void removeOwner(OrderOwner owner) {
        owners.remove(owner.id);
    }

    long[] getShard(long key) {
        return shards[getShardIndex(key)];
    }

    /** Makes room for one record, and for one entry in the shard of {@code key}. It may move or evict other entries. */
    void reserveEntry(long key, long nowNs) {
        int shardIndex = getShardIndex(key);
        if (entryCounts[shardIndex] >= getEntryLimit(shards[shardIndex], REBUILD_LOAD)) {
            rebuildShard(shardIndex, 100, nowNs);
        }
        if (records.getFreeCount() > 0) {
            return;
        }
        if (records.getCapacity() >= toRecordCount(MAX_RESERVED_SLOTS)) {
            rebuildShard(nextEvictedShardIndex, KEPT_FINISHED_PERCENT, nowNs);
            nextEvictedShardIndex = (nextEvictedShardIndex + 1) % shards.length;
        }
        if (records.getFreeCount() < MIN_FREED_RECORD_COUNT) {
            records.addPage();
        }
    }

    void onEntryAdded(long key) {
        entryCounts[getShardIndex(key)]++;
    }

    private void rebuildShard(int shardIndex, int keptFinishedPercent, long nowNs) {
        int validCount = copyValidEntries(shards[shardIndex], nowNs);
        Arrays.sort(priorities, 0, validCount);
        int finishedCount = countBelowRank(PENDING_CANCEL_RANK, validCount);
        int evictableCount = countBelowRank(OPEN_ORDER_RANK, validCount);
        int openCount = validCount - evictableCount;
        int budgetCount = Math.max(0, maxShardSlots * MAX_LOAD / 100 - 2 - openCount);
        int keptAliasCount = Math.min(evictableCount - finishedCount, MAX_ALIAS_COUNT);
        int keptFinishedCount = Math.max(
                MIN_FINISHED_COUNT,
                Math.min(finishedCount * keptFinishedPercent / 100, MAX_COUNT_WITH_FINISHED - openCount));
        int evictedCount = Math.max(0, evictableCount - Math.min(budgetCount, keptAliasCount + keptFinishedCount));
        if (evictedCount > countBelowRank(OPEN_ALIAS_RANK, validCount)) {
            sortAliasesByOwner(countBelowRank(OPEN_ALIAS_RANK, validCount), evictableCount);
        }
        long[] shard = clearOrResize(shards[shardIndex], validCount - evictedCount);
        for (int index = 0; index < validCount; index++) {
            int source = getScratchSlot(index);
            if (index < evictedCount) {
                evictEntry(KeyEntries.getKey(scratch, source), KeyEntries.getRecord(scratch, source));
            } else {
                int slot = KeyEntries.findSlot(shard, KeyEntries.getKey(scratch, source));
                System.arraycopy(scratch, source, shard, slot, ENTRY_LONGS);
            }
        }
        setShard(shardIndex, shard, validCount - evictedCount);
    }

    private void setShard(int shardIndex, long[] shard, int entryCount) {
        if (scratch.length < shard.length) {
            scratch = new long[shard.length + shard.length / 2];
            priorities = new long[scratch.length / ENTRY_LONGS];
        }
        shards[shardIndex] = shard;
        entryCounts[shardIndex] = entryCount;
    }

    /** Copies the entries that lead to an order to {@link #scratch}, sets their priorities, and returns their count. */
    private int copyValidEntries(long[] shard, long nowNs) {
        int count = 0;
        for (int slot = 0; slot < shard.length; slot += ENTRY_LONGS) {
            int record = KeyEntries.getRecord(shard, slot);
            int order = records.resolveOrder(record);
            if (owners.containsKey(records.getOwner(order))) {
                priorities[count] = computePriority(shard, slot, order, nowNs) | count;
                System.arraycopy(shard, slot, scratch, count++ * ENTRY_LONGS, ENTRY_LONGS);
            } else {
                records.removeReference(record);
            }
        }
        return count;
    }

    private long computePriority(long[] shard, int slot, int order, long nowNs) {
        if (!records.isOpen(order)) {
            return FINISHED_RANK << RANK_SHIFT
                    | (records.getFinishTimeNs(order) >>> FINISH_PRIORITY_SHIFT) << SLOT_BITS;
        }
        long rank = switch (KeyEntries.getAliasType(shard, slot)) {
            case NONE -> OPEN_ORDER_RANK;
            case PENDING_CANCEL -> PENDING_CANCEL_RANK;
            case COMMITTED, REFUSED, REUSABLE, PENDING_REPLACE -> OPEN_ALIAS_RANK;
        };
        return rank << RANK_SHIFT | ((1L << TICK_BITS) - 1 - KeyEntries.getAgeTicks(shard, slot, nowNs)) << SLOT_BITS;
    }

    private void evictEntry(long key, int record) {
        int order = records.resolveOrder(record);
        OrderOwner owner = Objects.requireNonNull(owners.get(records.getOwner(order)));
        if (records.isOpen(order) || records.getFinishTimeNs(order) >= dayStartNs.getAsLong()) {
            addMissingKey(owner, key);
        }
        if (records.isOpen(order)) {
            owner.hasDroppedOrders = true;
            owner.dropDayStartNs = Math.min(owner.dropDayStartNs, dayStartNs.getAsLong());
        } else {
            owner.evictedFinishTimeNs = Math.max(owner.evictedFinishTimeNs, records.getFinishTimeNs(order));
            evictedFinishTimeNs = Math.max(evictedFinishTimeNs, owner.evictedFinishTimeNs);
        }
        records.removeReference(record);
    }

    private int countBelowRank(long rank, int validCount) {
        int index = Arrays.binarySearch(priorities, 0, validCount, rank << RANK_SHIFT);
        return index < 0 ? -index - 1 : index;
    }

    private int getScratchSlot(int priorityIndex) {
        return (int) (priorities[priorityIndex] & ((1 << SLOT_BITS) - 1)) * ENTRY_LONGS;
    }

    /** Moves the aliases of the owners that have the most to the start of the range, where they are evicted first. */
    private void sortAliasesByOwner(int startIndex, int endIndex) {
        aliasCountsByOwner.clear();
        for (int index = endIndex - 1; index >= startIndex; index--) {
            int slot = getScratchSlot(index);
            int ownerId = records.getOwner(records.resolveOrder(KeyEntries.getRecord(scratch, slot)));
            long newerCount = aliasCountsByOwner.incrementAndGet(ownerId);
            priorities[index] = OPEN_ALIAS_RANK << RANK_SHIFT
                    | (Integer.MAX_VALUE - newerCount) << SLOT_BITS
                    | (slot / ENTRY_LONGS);
        }
        Arrays.sort(priorities, startIndex, endIndex);
    }

    private long[] clearOrResize(long[] shard, int entryCount) {
        boolean isTooSmall = entryCount >= getEntryLimit(shard, MAX_LOAD);
        boolean isTooLarge =
                entryCount < getEntryLimit(shard, MIN_LOAD) && shard.length > MAX_RESERVED_SLOTS * ENTRY_LONGS;
        if (isTooSmall || isTooLarge) {
            int slotCount =
                    Math.clamp(entryCount * 100L / RESIZED_LOAD, getReservedSlots(owners.size()), maxShardSlots);
            // Open orders are never dropped, so a shard that has more than its share of them exceeds maxShardSlots.
            return new long[Math.max(slotCount, (entryCount + 2) * 100 / MAX_LOAD) * ENTRY_LONGS];
        }
        Arrays.fill(shard, 0);
        return shard;
    }

    private void reserveRecords(int ownerCount) {
        while (records.getCapacity() < toRecordCount(getReservedSlots(ownerCount))) {
            records.addPage();
        }
    }

    private int getReservedSlots(int ownerCount) {
        long slotCount = (long) ownerCount * RESERVED_SLOTS_PER_OWNER;
        return Math.min(maxShardSlots, Math.clamp(slotCount, MIN_RESERVED_SLOTS, MAX_RESERVED_SLOTS));
    }

    private static int toRecordCount(int shardSlots) {
        return (shardSlots << SHARD_BITS) * RECORD_LOAD / 100;
    }

    private static int getEntryLimit(long[] shard, int load) {
        return shard.length / ENTRY_LONGS * load / 100;
    }

    private static int getShardIndex(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }
}
