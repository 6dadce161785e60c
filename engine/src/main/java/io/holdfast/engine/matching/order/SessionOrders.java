package io.holdfast.engine.matching.order;

import static io.holdfast.engine.matching.order.Orders.NEXT_IN_SESSION;
import static io.holdfast.engine.matching.order.Orders.PREVIOUS_IN_SESSION;
import static io.holdfast.engine.matching.order.SessionRecord.FIRST_ORDER;
import static io.holdfast.engine.matching.order.SessionRecord.LAST_FINISHED_ORDER;
import static io.holdfast.engine.matching.order.SessionRecord.LAST_ORDER;
import static io.holdfast.engine.matching.order.SessionRecord.ORDER_COUNT;

import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;

/**
 * The resting orders of each session, in OrderID order. A removed order keeps its forward link, so a cursor that
 * points at it still reaches every later order that was resting then, until {@code MemoryReclaimer} or an eviction frees orders.
 * Its backward link serves a second list: the orders that have finished on the current day, latest first.
 */
public final class SessionOrders extends RecordTable {

    /** The backward link of a first order. It is not 0, which marks an order that never rested. */
    private static final int NO_PREVIOUS_ORDER = -1;

    private final Orders orders;
    private final Counters counters;
    private final RecentOrders recentOrders = new RecentOrders();

    public SessionOrders(StateMemory memory, Orders orders, Counters counters) {
        super(memory, SessionRecord.REGION_NAME, SessionRecord.SIZE);
        this.orders = orders;
        this.counters = counters;
    }

    public int getOrderCount(int sessionId) {
        return getInt(sessionId, ORDER_COUNT);
    }

    public int getFirstOrder(int sessionId) {
        return getInt(sessionId, FIRST_ORDER);
    }

    public int getNextOrder(int order) {
        return orders.getLink(order, NEXT_IN_SESSION);
    }

    /** Does nothing if the order is listed already, as after a replace. */
    public void addOrder(int sessionId, int order) {
        if (orders.getLink(order, PREVIOUS_IN_SESSION) == 0) {
            int last = getOrderCount(sessionId) == 0 ? NO_PREVIOUS_ORDER : getInt(sessionId, LAST_ORDER);
            linkNeighbors(sessionId, last, order);
            putInt(sessionId, LAST_ORDER, order);
            addToCounts(sessionId, 1);
        }
    }

    /** Does nothing if the open order never rested. */
    public void removeOrder(int sessionId, int order) {
        int previous = orders.getLink(order, PREVIOUS_IN_SESSION);
        if (previous != 0) {
            linkNeighbors(sessionId, previous, getNextOrder(order));
            addToCounts(sessionId, -1);
        }
    }

    /** Returns 0 if the session has no resting order. */
    public int getLastOrder(int sessionId) {
        return Math.max(0, getInt(sessionId, LAST_ORDER));
    }

    public void addFinishedOrder(int sessionId, int order) {
        orders.setLink(order, PREVIOUS_IN_SESSION, getLastFinishedOrder(sessionId));
        putInt(sessionId, LAST_FINISHED_ORDER, order);
        recentOrders.addOrder(sessionId, order);
    }

    /** Loads what {@link #addFinishedOrder} writes outside the state. */
    public void prefetchSessions(int[] sessionIds, int sessionCount) {
        recentOrders.prefetchSessions(sessionIds, sessionCount);
    }

    /** Queues the start of the session's finished list, whose walk would otherwise miss the cache once for each order. */
    public void prefetchFinishedOrders(int sessionId, PrefetchQueue queue) {
        recentOrders.drainOrders(sessionId, orders, queue);
    }

    /** Lists the orders that finished today before the list was kept. */
    public void addEarlierFinishedOrders() {
        for (int order = 1; order <= orders.getHighestOrder(); order++) {
            if (orders.isAllocated(order)
                    && orders.getOrderId(order) != 0
                    && !orders.isOpen(order)
                    && !orders.wasClosedBefore(order, counters.getDay())) {
                addFinishedOrder(orders.getSessionId(order), order);
            }
        }
    }

    /** Returns the finished order that is the latest afterwards, or 0. */
    public int removeLastFinishedOrder(int sessionId) {
        int previous = getPreviousFinishedOrder(getLastFinishedOrder(sessionId));
        putInt(sessionId, LAST_FINISHED_ORDER, previous);
        return previous;
    }

    public int getLastFinishedOrder(int sessionId) {
        return getInt(sessionId, LAST_FINISHED_ORDER);
    }

    public int getPreviousFinishedOrder(int order) {
        return Math.max(0, orders.getLink(order, PREVIOUS_IN_SESSION));
    }

    public void clearFinishedOrders(int sessionId) {
        putInt(sessionId, LAST_FINISHED_ORDER, 0);
    }

    private void linkNeighbors(int sessionId, int previous, int next) {
        if (previous == NO_PREVIOUS_ORDER) {
            putInt(sessionId, FIRST_ORDER, next);
        } else {
            orders.setLink(previous, NEXT_IN_SESSION, next);
        }
        if (next == 0) {
            putInt(sessionId, LAST_ORDER, previous);
        } else {
            orders.setLink(next, PREVIOUS_IN_SESSION, previous);
        }
    }

    private void addToCounts(int sessionId, int delta) {
        addInt(sessionId, ORDER_COUNT, delta);
        counters.addRestingOrders(delta);
    }
}
