package io.holdfast.engine.matching;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Finds the order of a held cancel by its OrderID, and tells which ClOrdIDs belong to requests that overtook it. */
final class HeldCancelTargets {
    /** A text takes at least two words, so half of its handle is unique. */
    private static final int HANDLES_PER_TEXT = 2;

    private static final long SEQ_NUM_MASK = 0xFFFF_FFFFL;

    /** By session: the OrderID that was allocated when it last went on without all of its held requests. */
    private final LongTable sessionBarriers;

    /** By ClOrdID: a barrier that preceded it. That is its session's last one, if its order is older than that. */
    private final LongTable clOrdIdBarriers;

    /** By the ClOrdID of a held request: its position, which is its session epoch and then its inbound number. */
    private final LongTable heldPositions;

    /** By session: the last epoch before its latest sequence reset. */
    private final LongTable resetEpochs;

    /** The order handles by OrderID, counted from the last close. */
    private final RegionView todaysOrders;

    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final Counters counters;

    /** A cache by session, built at the first lookup. No result depends on when that was. */
    private final Int2ObjectHashMap<OrderIndex> orderIndexes = new Int2ObjectHashMap<>();

    /** The orders of one session that are open or have finished today, except those in {@link #todaysOrders}. */
    private final class OrderIndex {
        private final Long2LongHashMap handles = new Long2LongHashMap(0);

        OrderIndex(int sessionId) {
            for (int order = sessionOrders.getFirstOrder(sessionId);
                    order != 0;
                    order = sessionOrders.getNextOrder(order)) {
                addOrder(order);
            }
            for (int order = sessionOrders.getLastFinishedOrder(sessionId);
                    order != 0;
                    order = sessionOrders.getPreviousFinishedOrder(order)) {
                addOrder(order);
            }
        }

        private void addOrder(int order) {
            long orderId = orders.getOrderId(order);
            if (findTodaysOrder(orderId) == 0) {
                handles.put(orderId, order);
            }
        }
    }

    HeldCancelTargets(StateMemory memory, Orders orders, SessionOrders sessionOrders, Counters counters) {
        sessionBarriers = new LongTable(memory, "matching.heldBarriers", 1);
        clOrdIdBarriers = new LongTable(memory, "matching.clOrdIds.barriers", 1);
        heldPositions = new LongTable(memory, "matching.clOrdIds.heldPositions", 1);
        resetEpochs = new LongTable(memory, "matching.resetEpochs", 1);
        todaysOrders = new RegionView(memory, "matching.ordersById");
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

    void onOrderAccepted(int order, long orderId) {
        todaysOrders.putInt((orderId - counters.getEndOfDayBarrier()) * Integer.BYTES, order);
    }

    void setResetEpoch(int sessionId, int lastEpoch) {
        resetEpochs.setValue(sessionId, 0, lastEpoch);
    }

    void onClOrdIdStored(Request request, int clOrdId, int order) {
        if (request.sessionEpoch != 0) {
            heldPositions.setValue(clOrdId / HANDLES_PER_TEXT, 0, computePosition(request));
        }
        long barrier = Math.min(sessionBarriers.getValue(request.sessionId, 0), request.maxOrderId);
        if (barrier != 0 && order != 0 && orders.getOrderId(order) <= barrier) {
            clOrdIdBarriers.setValue(clOrdId / HANDLES_PER_TEXT, 0, barrier);
        }
    }

    /** Tells whether {@code clOrdId} did not yet lead to {@code order}, which may be 0, when {@code request} was sent. */
    boolean isStoredAfter(Request request, int clOrdId, int order) {
        long orderId = order == 0 ? 0 : orders.getOrderId(order);
        return orderId == 0
                || Math.max(orderId, clOrdIdBarriers.getValue(clOrdId / HANDLES_PER_TEXT, 0)) > request.maxOrderId;
    }

    /** Tells whether the held request with {@code heldClOrdId} was sent after {@code request}, and so has overtaken it. */
    boolean isSentAfter(Request request, int heldClOrdId) {
        long position = heldPositions.getValue(heldClOrdId / HANDLES_PER_TEXT, 0);
        if (request.sessionEpoch != 0) {
            return position > computePosition(request);
        }
        return position >> Integer.SIZE > resetEpochs.getValue(request.sessionId, 0)
                && (position & SEQ_NUM_MASK) > request.inboundSeqNum;
    }

    boolean isReplacedAfter(Request request, int openOrder) {
        return request.maxOrderId != Long.MAX_VALUE && isStoredAfter(request, orders.getClOrdId(openOrder), openOrder);
    }

    /** Returns the session's order with {@code orderId} if it is open or has finished today, else 0. */
    int findOrder(int sessionId, long orderId) {
        int order = findTodaysOrder(orderId);
        return order != 0 && orders.getSessionId(order) == sessionId ? order : findEarlierOrder(sessionId, orderId);
    }

    void prefetchSession(int sessionId, PrefetchQueue queue) {
        sessionBarriers.prefetchRow(sessionId, queue);
    }

    void dropIndexes() {
        orderIndexes.clear();
    }

    private static long computePosition(Request request) {
        return (long) request.sessionEpoch << Integer.SIZE | Math.min(Math.abs(request.inboundSeqNum), SEQ_NUM_MASK);
    }

    private int findTodaysOrder(long orderId) {
        long index = Math.clamp(orderId - counters.getEndOfDayBarrier(), 0, Integer.MAX_VALUE);
        int order = index == 0 ? 0 : todaysOrders.getInt(index * Integer.BYTES);
        return hasOrderId(order, orderId) ? order : 0;
    }

    private int findEarlierOrder(int sessionId, long orderId) {
        int order = (int) orderIndexes
                .computeIfAbsent(sessionId, (int _) -> new OrderIndex(sessionId))
                .handles
                .get(orderId);
        return hasOrderId(order, orderId) && !orders.wasClosedBefore(order, counters.getDay()) ? order : 0;
    }

    private boolean hasOrderId(int order, long orderId) {
        return orders.isAllocated(order) && orders.getOrderId(order) == orderId;
    }
}
