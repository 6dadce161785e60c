package io.holdfast.gateway.order;

import org.agrona.DirectBuffer;

/**
 * The last reported state of one session's orders, by a seeded 64-bit hash of the ClOrdID, for pending notices. The state is
 * under the last accepted ClOrdID, and every other ClOrdID of the order is an alias that lasts as long as the state.
 */
public final class OrderCache {
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    // A session may have this many open orders for each that the table still has room for, so the heaviest stop first.
    // The second limit is reached only by orders that were in flight, or that were placed through another gateway.
    private static final int ADMITTED_ORDERS_PER_FREE_ENTRY = 2;
    private static final int STORED_ORDERS_PER_FREE_ENTRY = 3;

    private final OrderTable table;
    private final int owner;
    private final long seed;
    private long openOrderCount;
    private boolean hasDroppedOrders;
    private boolean isReleased;

    /** The orders take space in {@code table} until {@link #releaseOrders}. */
    public OrderCache(OrderTable table) {
        this.table = table;
        owner = table.addOwner();
        seed = mixWord(table.getSeed(), owner);
    }

    /** Returns the key of a ClOrdID, which is never 0. */
    public long computeKey(DirectBuffer buffer, int offset, int length) {
        long hash = seed + length;
        int index = 0;
        for (; index + Long.BYTES <= length; index += Long.BYTES) {
            hash = mixWord(hash, buffer.getLong(offset + index));
        }
        long rest = 0;
        for (; index < length; index++) {
            rest = rest << Byte.SIZE | (buffer.getByte(offset + index) & 0xFF);
        }
        return mixWord(mixWord(hash, rest), seed) | 1;
    }

    public boolean containsOrder(long key) {
        return resolveKey(key) != 0;
    }

    /** Returns the key of the last accepted ClOrdID of the order that {@code key} leads to, or 0. */
    long resolveKey(long key) {
        return table.resolveKey(owner, key);
    }

    /** Fills {@code state} and returns true if {@code key} is known. */
    public boolean findOrder(long key, OrderState state) {
        return table.findOrder(owner, key, state);
    }

    AliasType getAliasType(long key) {
        return table.getAliasType(owner, key);
    }

    /** Stores {@code state}. A {@code finished} entry is dropped when the table needs its slot. */
    public void putOrder(long key, OrderState state, boolean finished, long nowNs) {
        if (!finished && !isWithinShare(STORED_ORDERS_PER_FREE_ENTRY) && !containsOrder(key)) {
            hasDroppedOrders = true;
        } else if (!isReleased) {
            openOrderCount += table.putOrder(owner, key, state, finished, nowNs);
        }
    }

    /** Makes {@code key} lead to the order that {@code targetKey} leads to. Does nothing if there is none. */
    void addAlias(long key, AliasType type, long targetKey, long nowNs) {
        long orderKey = resolveKey(targetKey);
        if (orderKey != 0) {
            putAlias(key, type, orderKey, nowNs);
        }
    }

    /** Superseded ClOrdIDs lead to one entry for the OrderID, so a replace redirects all of them in one step. */
    void supersedeKey(long oldKey, long newKey, long orderId, long nowNs) {
        long orderIdKey = mixWord(mixWord(~seed, orderId), seed) | 1;
        putAlias(orderIdKey, AliasType.COMMITTED, newKey, nowNs);
        putAlias(oldKey, AliasType.COMMITTED, orderIdKey, nowNs);
    }

    void removeKey(long key, long nowNs) {
        putAlias(key, AliasType.COMMITTED, 0, nowNs);
    }

    public long getOpenOrderCount() {
        return openOrderCount;
    }

    /** Tells whether the table's budget allows this session another open order. */
    public boolean hasCapacity() {
        return isWithinShare(ADMITTED_ORDERS_PER_FREE_ENTRY);
    }

    /** Tells whether an open order or one of its ClOrdIDs may be missing, because the table had no room for it. */
    public boolean hasDroppedOrders() {
        return hasDroppedOrders || table.hasEvictedAliases(owner);
    }

    /** Lets the table drop every order of this cache, also those that are stored later. */
    public void releaseOrders() {
        table.removeOwner(owner, openOrderCount);
        openOrderCount = 0;
        isReleased = true;
    }

    private void putAlias(long key, AliasType type, long targetKey, long nowNs) {
        if (!isReleased && key != targetKey) {
            openOrderCount += table.putAlias(owner, key, type, targetKey, nowNs);
        }
    }

    private boolean isWithinShare(int ordersPerFreeEntry) {
        return openOrderCount < (table.getMaxOpenOrderCount() - table.getOpenOrderCount()) * ordersPerFreeEntry;
    }

    private static long mixWord(long hash, long word) {
        long value = hash ^ word;
        return value * MULTIPLIER ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }
}
