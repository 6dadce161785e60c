package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Orders;

/**
 * Selects the orders that match all of its parts.
 *
 * @param firmId or {@link #ANY_ID}
 * @param sessionId or {@link #ANY_ID}
 * @param instrumentIndex or 0 for all
 * @param orderId or 0 for all
 */
public record OrderFilter(int firmId, int sessionId, int instrumentIndex, long orderId) {
    public static final int ANY_ID = -1;
    public static final OrderFilter ALL_ORDERS = new OrderFilter(ANY_ID, ANY_ID, 0, 0);

    boolean selectsSession(MatchingState state, int candidateId) {
        return (sessionId == ANY_ID || sessionId == candidateId)
                && (firmId == ANY_ID || firmId == state.policies.getFirmId(candidateId));
    }

    /** Selects no order that is closed or logically cancelled. */
    boolean selectsOrder(MatchingState state, int order) {
        Orders orders = state.orders;
        return orders.isOpen(order)
                && (orderId == 0 || orderId == orders.getOrderId(order))
                && (instrumentIndex == 0 || instrumentIndex == orders.getInstrumentIndex(order))
                && selectsSession(state, orders.getSessionId(order))
                && !state.isCancelled(order);
    }
}
