package io.holdfast.gateway.order;

import org.agrona.DirectBuffer;

/**
 * The last reported state of one session's orders, by a seeded 64-bit hash of the ClOrdID, for pending notices. Finished
 * orders stay for two seconds, because a cancel may have crossed their last report.
 */
public final class OrderCache {
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    // A session may have this many open orders for each that the table still has room for, so the heaviest stop first.
    // The second limit is reached only by orders that were in flight, or that were placed through another gateway.
    private static final int ADMITTED_ORDERS_PER_FREE_ENTRY = 2;
    private static final int STORED_ORDERS_PER_FREE_ENTRY = 3;

    private final OrderTable table;
    private final long owner;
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
        return table.containsOrder(owner, key);
    }

    /** Fills {@code state} and returns true if {@code key} is known. */
    public boolean findOrder(long key, OrderState state) {
        if (!containsOrder(key)) {
            return false;
        }
        table.getOrder(owner, key, state);
        return true;
    }

    /** Stores {@code state}. A {@code finished} entry is dropped some time after its retention. */
    public void putOrder(long key, OrderState state, boolean finished, long nowNs) {
        if (!finished && !isWithinShare(STORED_ORDERS_PER_FREE_ENTRY) && !containsOrder(key)) {
            hasDroppedOrders = true;
        } else if (!isReleased) {
            openOrderCount += table.putOrder(owner, key, state, finished, nowNs);
        }
    }

    /** Tells whether the table's budget allows this session another open order. */
    public boolean hasCapacity() {
        return isWithinShare(ADMITTED_ORDERS_PER_FREE_ENTRY);
    }

    /** Tells whether an open order may be missing, because the table had no room for it. */
    public boolean hasDroppedOrders() {
        return hasDroppedOrders;
    }

    /** Lets the table drop every order of this cache, also those that are stored later. */
    public void releaseOrders() {
        table.removeOwner(owner, openOrderCount);
        openOrderCount = 0;
        isReleased = true;
    }

    private boolean isWithinShare(int ordersPerFreeEntry) {
        return openOrderCount < (table.getMaxOpenOrderCount() - table.getOpenOrderCount()) * ordersPerFreeEntry;
    }

    private static long mixWord(long hash, long word) {
        long value = hash ^ word;
        return value * MULTIPLIER ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }
}
