package io.holdfast.gateway.order;

import java.util.Arrays;
import org.agrona.collections.LongHashSet;

/**
 * The entries of every {@link OrderCache} of a gateway. One table has a steady size, whereas thousands of small ones
 * would each grow with every new peak of their own. It is sharded so that no rebuild stalls the event loop, and a rebuild
 * is also the only way in which entries are removed. See journal/order-path.md.
 */
public final class OrderTable {
    private static final int SHARD_BITS = 9;

    // The longs of an entry. STATUS holds the tick of the last update, OrdStatus, FINISHED_BIT and LeavesQty.
    private static final int KEY = 0;
    private static final int OWNER = 1;
    private static final int ORDER_ID = 2;
    private static final int AVERAGE_PRICE = 3;
    private static final int QUANTITIES = 4;
    private static final int STATUS = 5;
    private static final int ENTRY_LONGS = 6;

    // A rebuilt shard holds at least 1,200 orders per owner, up to 630,000 in all, so that a usual day never grows it.
    private static final int RESERVED_SLOTS_PER_OWNER = 4;
    private static final int MAX_RESERVED_SLOTS = 2048;
    private static final int MIN_SLOTS = 8;
    private static final int MAX_SLOTS = 1 << 24;

    // In tenths of a shard's slots. A rebuild resizes a shard whose kept entries are outside MIN_LOAD to MAX_LOAD.
    private static final int MIN_LOAD = 1;
    private static final int RESIZED_LOAD = 4;
    private static final int MAX_LOAD = 6;
    private static final int REBUILD_LOAD = 8;

    /** The part of the budget's slots that open orders may take. Finished ones have the rest up to MAX_LOAD. */
    private static final int OPEN_ORDER_LOAD = 5;

    private static final long RETENTION_TICKS = 2_000;
    private static final long NO_RETENTION = -1;
    private static final int TICK_SHIFT = 20;
    private static final long TICK_MASK = 0xFF_FFFF;
    private static final long FINISHED_BIT = 1L << 31;
    private static final int ORD_STATUS_SHIFT = 32;
    private static final int STATUS_TICK_SHIFT = 40;

    private final long[][] shards = new long[1 << SHARD_BITS][];
    private final int[] entryCounts = new int[1 << SHARD_BITS];
    private final LongHashSet owners = new LongHashSet();
    private final long seed;
    private final int maxShardSlots;
    private long openOrderCount;
    private long[] scratch = new long[0];
    private long lastOwner;

    /** Creates a table that takes about {@code maxBytes} at most. */
    public OrderTable(long seed, long maxBytes) {
        maxShardSlots = Math.clamp(maxBytes / shards.length / (ENTRY_LONGS * Long.BYTES), MIN_SLOTS, MAX_SLOTS);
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

    long addOwner() {
        owners.add(++lastOwner);
        return lastOwner;
    }

    void removeOwner(long owner, long ownerOpenOrderCount) {
        openOrderCount -= ownerOpenOrderCount;
        owners.remove(owner);
    }

    long getSizeBytes() {
        return Arrays.stream(shards).mapToLong(shard -> shard.length).sum() * Long.BYTES;
    }

    boolean containsOrder(long owner, long key) {
        long[] shard = shards[getShardIndex(key)];
        return shard.length > 0 && shard[findSlot(shard, owner, key) + KEY] != 0;
    }

    /** The order must be in the table. */
    void getOrder(long owner, long key, OrderState state) {
        long[] shard = shards[getShardIndex(key)];
        int slot = findSlot(shard, owner, key);
        state.orderId = shard[slot + ORDER_ID];
        state.averagePrice = shard[slot + AVERAGE_PRICE];
        state.orderQuantity = (int) (shard[slot + QUANTITIES] >>> Integer.SIZE);
        state.cumulativeQuantity = (int) shard[slot + QUANTITIES];
        state.leavesQuantity = (int) (shard[slot + STATUS] & (FINISHED_BIT - 1));
        state.ordStatus = (byte) (shard[slot + STATUS] >>> ORD_STATUS_SHIFT);
    }

    /** Returns the change in the count of open orders. */
    int putOrder(long owner, long key, OrderState state, boolean finished, long nowNs) {
        int shardIndex = getShardIndex(key);
        long tick = nowNs >>> TICK_SHIFT & TICK_MASK;
        if (entryCounts[shardIndex] >= getEntryLimit(shards[shardIndex], REBUILD_LOAD)) {
            rebuildShard(shardIndex, tick);
        }
        long[] shard = shards[shardIndex];
        int slot = findSlot(shard, owner, key);
        boolean wasOpen = shard[slot + KEY] != 0 && (shard[slot + STATUS] & FINISHED_BIT) == 0;
        int openCountChange = (finished ? 0 : 1) - (wasOpen ? 1 : 0);
        openOrderCount += openCountChange;
        if (shard[slot + KEY] == 0) {
            entryCounts[shardIndex]++;
        }
        shard[slot + KEY] = key;
        shard[slot + OWNER] = owner;
        shard[slot + ORDER_ID] = state.orderId;
        shard[slot + AVERAGE_PRICE] = state.averagePrice;
        shard[slot + QUANTITIES] = (long) state.orderQuantity << Integer.SIZE | state.cumulativeQuantity;
        shard[slot + STATUS] = tick << STATUS_TICK_SHIFT
                | (state.ordStatus & 0xFFL) << ORD_STATUS_SHIFT
                | (finished ? FINISHED_BIT : 0)
                | state.leavesQuantity;
        return openCountChange;
    }

    private void rebuildShard(int shardIndex, long tick) {
        int keptCount = copyKeptEntries(shards[shardIndex], tick, RETENTION_TICKS);
        if (keptCount >= maxShardSlots * MAX_LOAD / 10) {
            keptCount = copyKeptEntries(shards[shardIndex], tick, NO_RETENTION);
        }
        long[] shard = clearOrResize(shards[shardIndex], keptCount);
        for (int source = 0; source < keptCount * ENTRY_LONGS; source += ENTRY_LONGS) {
            int slot = findSlot(shard, scratch[source + OWNER], scratch[source + KEY]);
            System.arraycopy(scratch, source, shard, slot, ENTRY_LONGS);
        }
        if (scratch.length < shard.length) {
            scratch = new long[shard.length + shard.length / 2];
        }
        shards[shardIndex] = shard;
        entryCounts[shardIndex] = keptCount;
    }

    /** Copies the entries that are still needed to {@link #scratch}, and returns their count. */
    private int copyKeptEntries(long[] shard, long tick, long retentionTicks) {
        int keptCount = 0;
        for (int slot = 0; slot < shard.length; slot += ENTRY_LONGS) {
            if (shard[slot + KEY] != 0
                    && !isExpired(shard[slot + STATUS], tick, retentionTicks)
                    && owners.contains(shard[slot + OWNER])) {
                System.arraycopy(shard, slot, scratch, keptCount++ * ENTRY_LONGS, ENTRY_LONGS);
            }
        }
        return keptCount;
    }

    private long[] clearOrResize(long[] shard, int entryCount) {
        int reservedSlots = Math.clamp((long) owners.size() * RESERVED_SLOTS_PER_OWNER, MIN_SLOTS, MAX_RESERVED_SLOTS);
        boolean isTooSmall = entryCount >= getEntryLimit(shard, MAX_LOAD);
        boolean isTooLarge =
                entryCount < getEntryLimit(shard, MIN_LOAD) && shard.length > MAX_RESERVED_SLOTS * ENTRY_LONGS;
        if (isTooSmall || isTooLarge) {
            int slotCount = Math.min(maxShardSlots, Math.max(reservedSlots, entryCount * 10 / RESIZED_LOAD));
            // Open orders are never dropped, so a shard that has more than its share of them exceeds maxShardSlots.
            return new long[Math.max(slotCount, (entryCount + 2) * 10 / MAX_LOAD) * ENTRY_LONGS];
        }
        Arrays.fill(shard, 0);
        return shard;
    }

    private static int getEntryLimit(long[] shard, int load) {
        return shard.length / ENTRY_LONGS * load / 10;
    }

    private static boolean isExpired(long status, long tick, long retentionTicks) {
        return (status & FINISHED_BIT) != 0 && ((tick - (status >>> STATUS_TICK_SHIFT)) & TICK_MASK) > retentionTicks;
    }

    /** Returns the slot that holds the order, or the free one where it belongs. */
    private static int findSlot(long[] shard, long owner, long key) {
        long slotCount = shard.length / ENTRY_LONGS;
        int slot = (int) ((Integer.toUnsignedLong((int) key) * slotCount) >>> Integer.SIZE) * ENTRY_LONGS;
        while (shard[slot + KEY] != 0 && (shard[slot + KEY] != key || shard[slot + OWNER] != owner)) {
            slot = slot + ENTRY_LONGS == shard.length ? 0 : slot + ENTRY_LONGS;
        }
        return slot;
    }

    private static int getShardIndex(long key) {
        return (int) (key >>> (Long.SIZE - SHARD_BITS));
    }
}
