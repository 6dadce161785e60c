package io.holdfast.engine.matching.bulk;

import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds a session's logically cancelled orders without a pass over all of its orders. It is a cache outside the replicated
 * state: its results depend only on the session's orders and barriers.
 */
final class CancelledOrderFinder {
    // A scope is one side of one instrument, GTC or not. Of its orders, a barrier cancels all below some OrderID.
    private static final int GOOD_TILL_CANCEL_FLAG = 1;
    private static final int BUY_FLAG = 1 << 30;

    private static final int MIN_STALE_ORDER_COUNT = 1024;

    private record IndexedOrder(int handle, long orderId) {}

    private final int sessionId;
    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final CancelBarriers barriers;

    /** Oldest first. A closed order stays until it is the first. */
    private final NavigableMap<Integer, Deque<IndexedOrder>> ordersByScope = new TreeMap<>();

    /** The scopes that may have a cancelled order. */
    private final NavigableMap<Integer, Deque<IndexedOrder>> uncheckedScopes = new TreeMap<>();

    private boolean areBuysUnchecked;
    private boolean areSellsUnchecked;
    private long lastIndexedOrderId;
    private long indexedOrderCount;

    CancelledOrderFinder(int sessionId, Orders orders, SessionOrders sessionOrders, CancelBarriers barriers) {
        this.sessionId = sessionId;
        this.orders = orders;
        this.sessionOrders = sessionOrders;
        this.barriers = barriers;
    }

    /** {@code instrumentIndex} is 0 for all. */
    void onBarrierAdded(int instrumentIndex, byte side) {
        if (instrumentIndex == 0) {
            areBuysUnchecked |= FixCodes.selectsSide(side, true);
            areSellsUnchecked |= FixCodes.selectsSide(side, false);
        } else {
            for (boolean isBuy : new boolean[] {true, false}) {
                uncheckedScopes.putAll(ordersByScope.subMap(
                        toScope(instrumentIndex, isBuy, false), true, toScope(instrumentIndex, isBuy, true), true));
            }
        }
    }

    /** Returns the oldest cancelled order of the lowest scope that has one, or 0. */
    int findCancelledOrder() {
        indexNewOrders();
        if (areBuysUnchecked) {
            uncheckedScopes.putAll(ordersByScope.tailMap(BUY_FLAG));
        }
        if (areSellsUnchecked) {
            uncheckedScopes.putAll(ordersByScope.headMap(BUY_FLAG));
        }
        areBuysUnchecked = false;
        areSellsUnchecked = false;
        for (; !uncheckedScopes.isEmpty(); uncheckedScopes.pollFirstEntry()) {
            int order = findOldestOpenOrder(uncheckedScopes.firstEntry().getValue());
            if (order == 0) {
                ordersByScope.remove(uncheckedScopes.firstKey());
            } else if (barriers.isCancelled(sessionId, order)) {
                return order;
            }
        }
        return 0;
    }

    /** A handle may have been freed and used again, so the OrderID identifies the order. */
    private int findOldestOpenOrder(Deque<IndexedOrder> scopeOrders) {
        for (; !scopeOrders.isEmpty(); scopeOrders.removeFirst()) {
            IndexedOrder first = scopeOrders.getFirst();
            if (orders.isOpen(first.handle) && orders.getOrderId(first.handle) == first.orderId) {
                return first.handle;
            }
        }
        return 0;
    }

    private void indexNewOrders() {
        if (indexedOrderCount > 2L * sessionOrders.getOrderCount(sessionId) + MIN_STALE_ORDER_COUNT) {
            ordersByScope.clear();
            uncheckedScopes.clear();
            lastIndexedOrderId = 0;
            indexedOrderCount = 0;
        }
        int firstNewOrder = 0;
        for (int order = sessionOrders.getLastOrder(sessionId);
                order > 0 && orders.getOrderId(order) > lastIndexedOrderId;
                order = orders.getLink(order, Orders.PREVIOUS_IN_SESSION)) {
            firstNewOrder = order;
        }
        for (int order = firstNewOrder; order != 0; order = sessionOrders.getNextOrder(order)) {
            int scope = toScope(
                    orders.getInstrumentIndex(order),
                    orders.isBuy(order),
                    orders.isGoodTillCancel(order) && !barriers.hasExpiredDate(order));
            Deque<IndexedOrder> scopeOrders = ordersByScope.computeIfAbsent(scope, _ -> new ArrayDeque<>(1));
            lastIndexedOrderId = orders.getOrderId(order);
            indexedOrderCount++;
            scopeOrders.addLast(new IndexedOrder(order, lastIndexedOrderId));
            uncheckedScopes.put(scope, scopeOrders);
        }
    }

    private static int toScope(int instrumentIndex, boolean isBuy, boolean isGoodTillCancel) {
        return (isBuy ? BUY_FLAG : 0) | instrumentIndex << 1 | (isGoodTillCancel ? GOOD_TILL_CANCEL_FLAG : 0);
    }
}
