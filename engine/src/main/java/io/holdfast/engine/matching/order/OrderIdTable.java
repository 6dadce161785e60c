package io.holdfast.engine.matching.order;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;

/**
 * Finds the orders that got their OrderID since the last close or forced recovery. An element is the order's handle, or the
 * complement of its record number in the history. It is a cache outside the image.
 */
public final class OrderIdTable {
    public static final int NO_RECORD = -1;

    private static final String REGION_NAME = "history.order-ids";

    /** The OrderIDs that the table covered at one time. A close or a forced recovery does not affect a worker that holds it. */
    public record Range(RegionView elements, long baseOrderId, long lastOrderId) {
        /** Returns false if {@code orderId} is not covered. */
        public boolean trySetRecord(long orderId, int record) {
            boolean isCovered = orderId > baseOrderId && orderId <= lastOrderId;
            if (isCovered) {
                elements.putInt(toAddress(orderId, baseOrderId), ~record);
            }
            return isCovered;
        }
    }

    private final StateMemory cacheMemory;
    private final Orders orders;
    private final Counters counters;
    private RegionView elements;

    public OrderIdTable(StateMemory cacheMemory, Orders orders, Counters counters) {
        this.cacheMemory = cacheMemory;
        this.orders = orders;
        this.counters = counters;
        elements = new RegionView(cacheMemory, REGION_NAME);
        // A write beyond the allocated prefix of a region is slow.
        allocateRange();
        for (int order = 1; order <= orders.getHighestOrder(); order++) {
            if (orders.isAllocated(order) && coversOrderId(orders.getOrderId(order))) {
                setOrder(orders.getOrderId(order), order);
            }
        }
    }

    public boolean coversOrderId(long orderId) {
        return orderId > counters.getDenseOrderIdBase() && orderId <= counters.getLastOrderId();
    }

    /** Requires {@link #coversOrderId}. */
    public void setOrder(long orderId, int order) {
        elements.putInt(toAddress(orderId), order);
    }

    public Range getRange() {
        return new Range(elements, counters.getDenseOrderIdBase(), counters.getLastOrderId());
    }

    /** Like {@link #getRange}, for several workers. */
    public Range allocateRange() {
        if (coversOrderId(counters.getLastOrderId())) {
            elements.allocatePrefix(toAddress(counters.getLastOrderId() + 1));
        }
        return getRange();
    }

    /** Returns 0 unless the order is covered and in the state. */
    public int findOrder(long orderId) {
        int order = getElement(orderId);
        return orders.isAllocated(order) && orders.getOrderId(order) == orderId ? order : 0;
    }

    /** Returns {@link #NO_RECORD} unless the order is covered and in the history. */
    public int findRecord(long orderId) {
        return Math.max(NO_RECORD, ~getElement(orderId));
    }

    public void prefetchOrderId(long orderId, PrefetchQueue queue) {
        elements.prefetchLine(toAddress(orderId), queue);
    }

    /** Must follow a change of the base if there are record numbers, because only a handle can be validated. */
    public void clearElements() {
        cacheMemory.removeRegion(REGION_NAME);
        elements = new RegionView(cacheMemory, REGION_NAME);
    }

    /** The result is not validated, so only a prefetch may use it elsewhere. */
    public int getElement(long orderId) {
        return coversOrderId(orderId) ? elements.getInt(toAddress(orderId)) : 0;
    }

    private long toAddress(long orderId) {
        return toAddress(orderId, counters.getDenseOrderIdBase());
    }

    private static long toAddress(long orderId, long baseOrderId) {
        return (orderId - baseOrderId) * Integer.BYTES;
    }
}
