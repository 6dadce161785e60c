package io.holdfast.engine.matching;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import java.util.Arrays;
import org.agrona.collections.Int2ObjectHashMap;

/** Finds the order of a held cancel by its OrderID, and tells whether a later replace has overtaken the cancel. */
final class HeldCancelTargets {
    /** By session: the OrderID that was allocated when it last went on without all of its held requests. */
    private final LongTable sessionBarriers;

    /** By order: its session's barrier at its last replace. A value left by a freed order is below the next one's ID. */
    private final LongTable replaceBarriers;

    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final Counters counters;

    /** A cache by session, built at the first lookup. No result depends on when that was. */
    private final Int2ObjectHashMap<OrderIndex> orderIndexes = new Int2ObjectHashMap<>();

    /** The orders of one session that rested at {@code lastOrderId}, in OrderID order. */
    private final class OrderIndex {
        private final long lastOrderId = counters.getLastOrderId();
        private final long[] orderIds;
        private final int[] handles;

        OrderIndex(int sessionId) {
            handles = new int[sessionOrders.getOrderCount(sessionId)];
            orderIds = new long[handles.length];
            int order = sessionOrders.getFirstOrder(sessionId);
            for (int position = 0; position < handles.length; position++) {
                orderIds[position] = orders.getOrderId(order);
                handles[position] = order;
                order = sessionOrders.getNextOrder(order);
            }
        }
    }

    HeldCancelTargets(StateMemory memory, Orders orders, SessionOrders sessionOrders, Counters counters) {
        sessionBarriers = new LongTable(memory, "matching.heldBarriers", 1);
        replaceBarriers = new LongTable(memory, "matching.replaceBarriers", 1);
        this.orders = orders;
        this.sessionOrders = sessionOrders;
        this.counters = counters;
    }

    /** Separates the session's requests so far from its later ones, and returns the maxOrderId of the former. */
    long addBarrier(int sessionId) {
        long barrier = counters.allocateOrderId();
        sessionBarriers.setValue(sessionId, 0, barrier);
        return barrier - 1;
    }

    void onReplaced(int sessionId, int order) {
        long barrier = sessionBarriers.getValue(sessionId, 0);
        if (orders.getOrderId(order) < barrier) {
            replaceBarriers.setValue(order, 0, barrier);
        }
    }

    boolean isReplacedAfter(Request request, int order) {
        return request.maxOrderId != Long.MAX_VALUE && replaceBarriers.getValue(order, 0) > request.maxOrderId;
    }

    /** Returns the session's resting order with {@code orderId}, or 0. */
    int findRestingOrder(int sessionId, long orderId) {
        OrderIndex index = orderIndexes.get(sessionId);
        if (index == null || index.lastOrderId < Math.min(orderId, counters.getLastOrderId())) {
            index = new OrderIndex(sessionId);
            orderIndexes.put(sessionId, index);
        }
        int position = Arrays.binarySearch(index.orderIds, orderId);
        int order = position < 0 ? 0 : index.handles[position];
        return orders.isAllocated(order) && orders.isOpen(order) && orders.getOrderId(order) == orderId ? order : 0;
    }

    void dropIndexes() {
        orderIndexes.clear();
    }
}
