package io.holdfast.gateway.order;

import static io.holdfast.gateway.order.OrderEntries.ENTRY_LONGS;
import static io.holdfast.gateway.order.OrderEntries.TICK_BITS;

import java.util.Arrays;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;

/**
 * The entries of every {@link OrderCache} of a gateway. One table has a steady size, whereas thousands of small ones
 * would each grow with every new peak of their own. It is sharded so that no rebuild stalls the event loop, and a rebuild
 * is also the only way in which entries are removed. See journal/order-path.md and journal/clordid-aliases.md.
 */
public final class OrderTable {
    private static final int SHARD_BITS = 10;

    // A rebuilt table holds at least 3,600 entries per owner, up to 980,000 in all, so that a usual day never grows it.
    private static final int RESERVED_SLOTS_PER_OWNER = 6;
    private static final int MIN_RESERVED_SLOTS = 16;
    private static final int MAX_RESERVED_SLOTS = 1600;
    private static final int MIN_SLOTS = 8;
    private static final int SLOT_BITS = 24;

    // In tenths of a shard's slots. A rebuild resizes a shard whose required entries are outside MIN_LOAD to MAX_LOAD.
    private static final int MIN_LOAD = 1;
    private static final int RESIZED_LOAD = 4;
    private static final int MAX_LOAD = 6;
    private static final int REBUILD_LOAD = 8;

    /** The part of the budget's slots that open orders may take. Other entries have the rest up to MAX_LOAD. */
    private static final int OPEN_ORDER_LOAD = 5;

    /** A shard grows for at most this many entries besides open orders: in all, ten minutes of replaces at peak flow. */
    private static final int MAX_EVICTABLE_COUNT = 1088;

    /** Finished orders fill a shard up to this many entries, which MAX_RESERVED_SLOTS hold. */
    private static final int MAX_COUNT_WITH_FINISHED = MAX_RESERVED_SLOTS * MAX_LOAD / 10 - 2;

    /** A shard keeps this many entries of finished orders however many orders are open. */
    private static final int MIN_FINISHED_COUNT = 64;

    // The eviction ranks, lowest first.
    private static final long FINISHED_RANK = 0;
    private static final long PENDING_CANCEL_RANK = 1;
    private static final long OPEN_ALIAS_RANK = 2;
    private static final long OPEN_ORDER_RANK = 3;
    private static final int RANK_SHIFT = 60;

    /** Fits an epoch time between the rank and the index of a priority. */
    private static final int FINISH_PRIORITY_SHIFT = 27;

    /** The longest path is from an alias to a superseded ClOrdID, to the OrderID, to the last accepted ClOrdID. */
    private static final int MAX_ALIAS_HOPS = 8;

    private final long[][] shards = new long[1 << SHARD_BITS][];
    private final int[] entryCounts = new int[1 << SHARD_BITS];
    private final IntHashSet owners = new IntHashSet();
    private final IntHashSet ownersWithEvictedAliases = new IntHashSet();
    private final Int2IntCounterMap aliasCountsByOwner = new Int2IntCounterMap(0);
    private final long seed;
    private final int maxShardSlots;
    private long openOrderCount;
    private long[] scratch = new long[0];

    /** For each entry in {@link #scratch}, a number that sorts in eviction order and ends with the entry's index. */
    private long[] priorities = new long[0];

    private int lastOwner;
    private int lastSerial;

    // The result of the last selectEntry, selectOrder or claimSlot.
    private long[] selectedShard = new long[0];
    private int selectedSlot;

    /** Creates a table that takes about {@code maxBytes} at most. */
    public OrderTable(long seed, long maxBytes) {
        maxShardSlots = Math.clamp(maxBytes / shards.length / (ENTRY_LONGS * Long.BYTES), MIN_SLOTS, 1 << SLOT_BITS);
        this.seed = seed;
        Arrays.fill(shards, new long[0]);
    }

    public long getOpenOrderCount() {
        return openOrderCount;
    }

    public long getMaxOpenOrderCount() {
        return (long) maxShardSlots * shards.length * OPEN_ORDER_LOAD / 10;
    }

    long getSeed() {
        return seed;
    }

    int addOwner() {
        owners.add(++lastOwner);
        return lastOwner;
    }

    void removeOwner(int owner, long ownerOpenOrderCount) {
        openOrderCount -= ownerOpenOrderCount;
        owners.remove(owner);
        ownersWithEvictedAliases.remove(owner);
    }

    boolean hasEvictedAliases(int owner) {
        return ownersWithEvictedAliases.contains(owner);
    }

    long getSizeBytes() {
        return Arrays.stream(shards).mapToLong(shard -> shard.length).sum() * Long.BYTES;
    }

    /** Returns the key of the entry with the state of the order that {@code key} leads to, or 0. */
    long resolveKey(int owner, long key) {
        return selectEntry(owner, key) && selectOrder() ? OrderEntries.getKey(selectedShard, selectedSlot) : 0;
    }

    boolean findOrder(int owner, long key, OrderState state) {
        if (resolveKey(owner, key) == 0) {
            return false;
        }
        OrderEntries.readState(selectedShard, selectedSlot, state);
        return true;
    }

    AliasType getAliasType(int owner, long key) {
        return selectEntry(owner, key) ? OrderEntries.getAliasType(selectedShard, selectedSlot) : AliasType.NONE;
    }

    /** Returns the change in the count of open orders. */
    int putOrder(int owner, long key, OrderState state, boolean finished, long nowNs) {
        int openCountChange = claimSlot(owner, key, state.orderId, !finished, nowNs);
        OrderEntries.writeState(selectedShard, selectedSlot, state, finished, nowNs);
        return openCountChange;
    }

    /** The alias leads nowhere if {@code targetKey} has no entry. Returns the change in the count of open orders. */
    int putAlias(int owner, long key, AliasType type, long targetKey, long nowNs) {
        boolean hasTarget = selectEntry(owner, targetKey);
        int targetSerial = hasTarget ? OrderEntries.getSerial(selectedShard, selectedSlot) : 0;
        long orderId = hasTarget ? OrderEntries.getOrderId(selectedShard, selectedSlot) : 0;
        int openCountChange = claimSlot(owner, key, orderId, false, nowNs);
        OrderEntries.writeAlias(selectedShard, selectedSlot, type, hasTarget ? targetKey : 0, targetSerial, nowNs);
        return openCountChange;
    }

    /** Selects the slot of {@code key} and gives it to {@code orderId}. Returns the change in the count of open orders. */
    private int claimSlot(int owner, long key, long orderId, boolean isOpenOrder, long nowNs) {
        int shardIndex = getShardIndex(key);
        if (entryCounts[shardIndex] >= getEntryLimit(shards[shardIndex], REBUILD_LOAD)) {
            rebuildShard(shardIndex, nowNs);
        }
        if (!selectEntry(owner, key)) {
            entryCounts[shardIndex]++;
        }
        int openCountChange = (isOpenOrder ? 1 : 0) - (OrderEntries.isOpenOrder(selectedShard, selectedSlot) ? 1 : 0);
        openOrderCount += openCountChange;
        OrderEntries.writeIdentity(selectedShard, selectedSlot, owner, key, orderId, ++lastSerial);
        return openCountChange;
    }

    /** Selects the slot that holds {@code key}, or the free one where it belongs. */
    private boolean selectEntry(int owner, long key) {
        selectedShard = shards[getShardIndex(key)];
        if (selectedShard.length == 0) {
            return false;
        }
        selectedSlot = findSlot(selectedShard, owner, key);
        return OrderEntries.getKey(selectedShard, selectedSlot) != 0;
    }

    /** Moves the selection along its aliases, and tells whether they lead to an order. */
    private boolean selectOrder() {
        int owner = OrderEntries.getOwner(selectedShard, selectedSlot);
        for (int count = 0; OrderEntries.getAliasType(selectedShard, selectedSlot) != AliasType.NONE; count++) {
            int serial = OrderEntries.getTargetSerial(selectedShard, selectedSlot);
            if (count == MAX_ALIAS_HOPS
                    || !selectEntry(owner, OrderEntries.getTargetKey(selectedShard, selectedSlot))
                    || OrderEntries.getSerial(selectedShard, selectedSlot) != serial) {
                return false;
            }
        }
        return true;
    }

    private void rebuildShard(int shardIndex, long nowNs) {
        int validCount = copyValidEntries(shards[shardIndex], nowNs);
        Arrays.sort(priorities, 0, validCount);
        int openCount = countFromRank(OPEN_ORDER_RANK, validCount);
        int maxCount = Math.clamp(maxShardSlots * MAX_LOAD / 10 - 2L, openCount, openCount + MAX_EVICTABLE_COUNT);
        if (countFromRank(OPEN_ALIAS_RANK, validCount) > maxCount) {
            sortAliasesByOwner(validCount - countFromRank(OPEN_ALIAS_RANK, validCount), validCount - openCount);
        }
        int unfinishedCount = Math.min(countFromRank(PENDING_CANCEL_RANK, validCount), maxCount);
        int keptCount = Math.min(
                Math.min(validCount, maxCount),
                Math.max(unfinishedCount + MIN_FINISHED_COUNT, MAX_COUNT_WITH_FINISHED));
        long[] shard = clearOrResize(shards[shardIndex], keptCount, maxCount);
        for (int index = 0; index < validCount; index++) {
            int source = (int) (priorities[index] & ((1 << SLOT_BITS) - 1)) * ENTRY_LONGS;
            int owner = OrderEntries.getOwner(scratch, source);
            if (index >= validCount - keptCount) {
                int slot = findSlot(shard, owner, OrderEntries.getKey(scratch, source));
                System.arraycopy(scratch, source, shard, slot, ENTRY_LONGS);
            } else if (priorities[index] >>> RANK_SHIFT == OPEN_ALIAS_RANK) {
                ownersWithEvictedAliases.add(owner);
            }
        }
        if (scratch.length < shard.length) {
            scratch = new long[shard.length + shard.length / 2];
            priorities = new long[scratch.length / ENTRY_LONGS];
        }
        shards[shardIndex] = shard;
        entryCounts[shardIndex] = keptCount;
    }

    /** Copies the entries that lead to an order to {@link #scratch}, sets their priorities, and returns their count. */
    private int copyValidEntries(long[] shard, long nowNs) {
        int count = 0;
        for (int slot = 0; slot < shard.length; slot += ENTRY_LONGS) {
            selectedShard = shard;
            selectedSlot = slot;
            if (OrderEntries.getKey(shard, slot) != 0
                    && owners.contains(OrderEntries.getOwner(shard, slot))
                    && selectOrder()) {
                priorities[count] = computePriority(shard, slot, nowNs) | count;
                System.arraycopy(shard, slot, scratch, count++ * ENTRY_LONGS, ENTRY_LONGS);
            }
        }
        return count;
    }

    /** The entry's order must be selected. */
    private long computePriority(long[] shard, int slot, long nowNs) {
        if (!OrderEntries.isOpenOrder(selectedShard, selectedSlot)) {
            long finishTimeNs = OrderEntries.getFinishTimeNs(selectedShard, selectedSlot);
            return FINISHED_RANK << RANK_SHIFT | (finishTimeNs >>> FINISH_PRIORITY_SHIFT) << SLOT_BITS;
        }
        long ageTicks = OrderEntries.getAgeTicks(shard, slot, nowNs);
        long rank = switch (OrderEntries.getAliasType(shard, slot)) {
            case NONE -> OPEN_ORDER_RANK;
            case PENDING_CANCEL -> PENDING_CANCEL_RANK;
            case COMMITTED, REUSABLE, PENDING_REPLACE -> OPEN_ALIAS_RANK;
        };
        return rank << RANK_SHIFT | ((1L << TICK_BITS) - 1 - ageTicks) << SLOT_BITS;
    }

    private int countFromRank(long rank, int validCount) {
        int index = Arrays.binarySearch(priorities, 0, validCount, rank << RANK_SHIFT);
        return validCount - (index < 0 ? -index - 1 : index);
    }

    /** Moves the aliases of the owners that have the most to the start of the range, where they are evicted first. */
    private void sortAliasesByOwner(int startIndex, int endIndex) {
        aliasCountsByOwner.clear();
        for (int index = endIndex - 1; index >= startIndex; index--) {
            int entryIndex = (int) (priorities[index] & ((1 << SLOT_BITS) - 1));
            long newerCount =
                    aliasCountsByOwner.incrementAndGet(OrderEntries.getOwner(scratch, entryIndex * ENTRY_LONGS));
            priorities[index] =
                    OPEN_ALIAS_RANK << RANK_SHIFT | (Integer.MAX_VALUE - newerCount) << SLOT_BITS | entryIndex;
        }
        Arrays.sort(priorities, startIndex, endIndex);
    }

    private long[] clearOrResize(long[] shard, int entryCount, int maxCount) {
        int reservedSlots = Math.min(
                maxShardSlots,
                Math.clamp((long) owners.size() * RESERVED_SLOTS_PER_OWNER, MIN_RESERVED_SLOTS, MAX_RESERVED_SLOTS));
        boolean isTooSmall = entryCount >= getEntryLimit(shard, MAX_LOAD);
        boolean isTooLarge =
                entryCount < getEntryLimit(shard, MIN_LOAD) && shard.length > MAX_RESERVED_SLOTS * ENTRY_LONGS;
        if (isTooSmall || isTooLarge) {
            int usefulSlots = entryCount > MAX_COUNT_WITH_FINISHED
                    ? (maxCount + MIN_FINISHED_COUNT) * 10 / MAX_LOAD
                    : MAX_RESERVED_SLOTS;
            int maxSlots = Math.min(maxShardSlots, usefulSlots);
            int slotCount = Math.clamp(entryCount * 10L / RESIZED_LOAD, reservedSlots, maxSlots);
            // Open orders are never dropped, so a shard that has more than its share of them exceeds maxShardSlots.
            return new long[Math.max(slotCount, (entryCount + 2) * 10 / MAX_LOAD) * ENTRY_LONGS];
        }
        Arrays.fill(shard, 0);
        return shard;
    }

    private static int getEntryLimit(long[] shard, int load) {
        return shard.length / ENTRY_LONGS * load / 10;
    }

    private static int findSlot(long[] shard, int owner, long key) {
        long slotCount = shard.length / ENTRY_LONGS;
        int slot = (int) ((Integer.toUnsignedLong((int) key) * slotCount) >>> Integer.SIZE) * ENTRY_LONGS;
        while (OrderEntries.getKey(shard, slot) != 0
                && (OrderEntries.getKey(shard, slot) != key || OrderEntries.getOwner(shard, slot) != owner)) {
            slot = slot + ENTRY_LONGS == shard.length ? 0 : slot + ENTRY_LONGS;
        }
        return slot;
    }

    private static int getShardIndex(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }
}
