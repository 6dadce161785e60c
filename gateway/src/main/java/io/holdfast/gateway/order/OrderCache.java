package io.holdfast.gateway.order;

import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;

/**
 * The last reported state of one session's orders, by a seeded 64-bit hash of the ClOrdID, for pending notices. Every ClOrdID
 * of an order but its last accepted one is an <em>alias</em>.
 */
public final class OrderCache {
    private static final long MULTIPLIER = 0x9E37_79B9_7F4A_7C15L;

    /** Beyond what admission allows, so only orders in flight or from another gateway reach it. */
    private static final int STORED_ORDERS_PER_FREE_ENTRY = 3;

    /** From this count on, every key counts as unverified. */
    private static final int MAX_UNVERIFIED_KEY_COUNT = 1024;

    private final OrderTable table;
    private final OrderOwner owner;
    private final long seed;
    private final LongSupplier firmOrderCount;
    private boolean isReleased;
    private boolean isLoading;
    private boolean hasLinkedDuplicate;

    /** The keys of the pending and refused requests from during a load, and of those that have named one of them since. */
    private final LongHashSet unverifiedKeys = new LongHashSet();

    private final AmbiguousKeys ambiguousKeys = new AmbiguousKeys();

    /** Creates the cache of a firm's only session. */
    public OrderCache(OrderTable table) {
        this(table, () -> 0);
    }

    /** The orders take space in {@code table} until {@link #releaseOrders}. {@code firmOrderCount} supplies the open orders of all of the firm's connections. */
    public OrderCache(OrderTable table, LongSupplier firmOrderCount) {
        this.firmOrderCount = firmOrderCount;
        this.table = table;
        owner = table.addOwner();
        seed = mixWord(table.getSeed(), owner.id);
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
        return getOrderHandle(key) != 0;
    }

    /** See {@link OrderTable#getOrderHandle}. */
    int getOrderHandle(long key) {
        return table.getOrderHandle(owner, key);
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
        if (!finished && !isWithinShare() && !containsOrder(key)) {
            owner.hasDroppedOrders = true;
            owner.dropDayStartNs = Long.MIN_VALUE;
        } else if (!isReleased) {
            table.putOrder(owner, key, state, finished, nowNs);
        }
    }

    /** Makes {@code key} lead to the order that {@code targetKey} leads to. Does nothing if there is none. */
    void addAlias(long key, AliasType type, long targetKey, long nowNs) {
        if (!isReleased) {
            table.putAlias(owner, key, type, targetKey, nowNs);
        }
    }

    /** Makes {@code newKey} the last accepted ClOrdID of the order that {@code oldKey} leads to. */
    void supersedeKey(long oldKey, long newKey, long nowNs) {
        addAlias(newKey, AliasType.NONE, oldKey, nowNs);
        addAlias(oldKey, AliasType.COMMITTED, newKey, nowNs);
    }

    void removeKey(long key, long nowNs) {
        if (!isReleased) {
            table.removeKey(owner, key, nowNs);
        }
    }

    public AmbiguousKeys getAmbiguousKeys() {
        return ambiguousKeys;
    }

    /** Tells whether the order of {@code key} has an alias. */
    boolean hasSeveralKeys(long key) {
        return table.hasSeveralKeys(owner, key);
    }

    /** Takes note of a ClOrdID that is in use, without its order. Eviction does the same. */
    void addMissingKey(long key) {
        table.addMissingKey(owner, key);
    }

    /** Returns true for each key of {@link #addMissingKey}, and rarely for another. */
    boolean mayBeMissing(long key) {
        return table.mayBeMissing(owner, key);
    }

    /** {@code isLoading} says that the matchers have yet to list some of the session's ClOrdIDs. */
    public void setLoading(boolean isLoading) {
        this.isLoading = isLoading;
        if (!mayHaveLinkedDuplicate()) {
            unverifiedKeys.clear();
        }
    }

    boolean isLoading() {
        return isLoading;
    }

    void onDuplicateLinked() {
        hasLinkedDuplicate = true;
    }

    /** Tells whether a pending or refused request may have passed for the first use of its ClOrdID, although it is a duplicate. */
    boolean mayHaveLinkedDuplicate() {
        return isLoading || hasLinkedDuplicate;
    }

    /** Takes note that a pending or refused request has passed for the first use of {@code key}. {@code targetKey} is what it names, or 0. */
    void onKeyAssumed(long key, long targetKey) {
        if ((isLoading || unverifiedKeys.contains(targetKey)) && unverifiedKeys.size() < MAX_UNVERIFIED_KEY_COUNT) {
            unverifiedKeys.add(key);
        }
    }

    /** Tells whether the pending or refused request with {@code key} may be a duplicate, or may have named one. */
    boolean mayFollowDuplicate(long key) {
        return isLoading || unverifiedKeys.size() >= MAX_UNVERIFIED_KEY_COUNT || unverifiedKeys.contains(key);
    }

    public long getOpenOrderCount() {
        return owner.openOrderCount;
    }

    /** Tells whether an open order or one of its ClOrdIDs may be missing, because the table had no room for it. */
    public boolean hasDroppedOrders() {
        return owner.hasDroppedOrders;
    }

    /** Tells whether the table has evicted a ClOrdID of an order that finished at or after {@code epochNs}. */
    boolean hasEvictedOrdersSince(long epochNs) {
        return owner.evictedFinishTimeNs >= epochNs;
    }

    /** Like {@link #hasEvictedOrdersSince}, for the orders of any session. */
    boolean hasTableEvictedOrdersSince(long epochNs) {
        return table.getEvictedFinishTimeNs() >= epochNs;
    }

    /** Lets the table drop every order of this cache, also those that are stored later. */
    public void releaseOrders() {
        table.removeOwner(owner);
        isReleased = true;
    }

    private boolean isWithinShare() {
        long maxFirmOrderCount =
                (table.getMaxOpenOrderCount() - table.getOpenOrderCount()) * STORED_ORDERS_PER_FREE_ENTRY;
        return table.getOpenOrderCount() < maxFirmOrderCount
                || Math.max(owner.openOrderCount, firmOrderCount.getAsLong()) < maxFirmOrderCount;
    }

    private static long mixWord(long hash, long word) {
        long value = hash ^ word;
        return value * MULTIPLIER ^ Math.unsignedMultiplyHigh(value, MULTIPLIER);
    }
}
