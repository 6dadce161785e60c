package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.OrderIdTable;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2LongHashMap;

/** Finds the order of a held request by its OrderID. */
public final class HeldCancelTargets {
    private final OrderIdTable todaysOrders;

    /** The handles of {@link #todaysOrders}, in the image. Only release 0.3.0 reads them, so version 5 ends the region. */
    private final RegionView imageOrders;

    private final MatchingRules rules;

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
                    order != 0 && isEarlierOrderId(orders.getOrderId(order));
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
            if (isEarlierOrderId(orderId)) {
                handles.put(orderId, order);
            }
        }
    }

    public HeldCancelTargets(
            StateMemory memory,
            Orders orders,
            SessionOrders sessionOrders,
            Counters counters,
            OrderIdTable todaysOrders,
            MatchingRules rules) {
        imageOrders = new RegionView(memory, "matching.ordersById");
        this.todaysOrders = todaysOrders;
        this.rules = rules;
        this.orders = orders;
        this.sessionOrders = sessionOrders;
        this.counters = counters;
    }

    public void onOrderAccepted(int order, long orderId) {
        todaysOrders.setOrder(orderId, order);
        if (!rules.evictsFinishedOrders() && rules.isVersion3Active()) {
            imageOrders.putInt((orderId - counters.getDenseOrderIdBase()) * Integer.BYTES, order);
        }
    }

    /** Takes note of the new handle of an order that has returned from the history. */
    public void onOrderRestored(int sessionId, int order) {
        long orderId = orders.getOrderId(order);
        if (todaysOrders.coversOrderId(orderId)) {
            todaysOrders.setOrder(orderId, order);
        } else if (orderIndexes.containsKey(sessionId)) {
            orderIndexes.get(sessionId).addOrder(order);
        }
    }

    /** Returns the session's order with {@code orderId} if it is open or has finished today, else 0. */
    public int findOrder(int sessionId, long orderId) {
        if (isEarlierOrderId(orderId)) {
            return findEarlierOrder(sessionId, orderId);
        }
        int order = findTodaysOrder(orderId);
        return order != 0 && orders.getSessionId(order) == sessionId ? order : 0;
    }

    public void dropIndexes() {
        orderIndexes.clear();
    }

    /** Returns the order of any session that got {@code orderId} since the last close or forced recovery, else 0. */
    public int findTodaysOrder(long orderId) {
        return todaysOrders.findOrder(orderId);
    }

    private boolean isEarlierOrderId(long orderId) {
        return orderId <= counters.getDenseOrderIdBase();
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
