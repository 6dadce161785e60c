package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.sbe.Reason;

/** The one way by which an accepted order leaves the open state. */
final class OrderCloser {
    private final MatchingState state;
    private final Orders orders;
    private final ReportWriter reports;

    OrderCloser(MatchingState state, ReportWriter reports) {
        this.state = state;
        this.orders = state.orders;
        this.reports = reports;
    }

    /** Closes an open order. The caller reports it. */
    void closeOrder(int sessionId, int order, byte status, Reason reason) {
        state.firms.removeOrder(sessionId, order);
        state.books.removeOrder(order);
        state.bookEvents.onOrderRemoved(order);
        state.sessionOrders.removeOrder(sessionId, order);
        // A day order that is swept after the close still belongs to the day that ended.
        boolean belongsToEarlierDay =
                orders.getOrderId(order) < state.counters.getEndOfDayBarrier() && !orders.isGoodTillCancel(order);
        orders.closeOrder(order, status, reason, state.counters.getDay() - (belongsToEarlierDay ? 1 : 0));
        if (!belongsToEarlierDay && state.clOrdIdChains.isLinking()) {
            state.sessionOrders.addFinishedOrder(sessionId, order);
        }
    }

    /** Cancels or expires an open order without a request for it, and reports that. */
    void cancelOrder(int sessionId, int order, Reason reason) {
        closeOrder(sessionId, order, reason == Reason.END_OF_DAY ? FixCodes.EXPIRED : FixCodes.CANCELED, reason);
        reports.reportClosedOrder(order);
    }

    /** Closes and reports {@code order} if it is logically cancelled, and tells whether it is open afterwards. */
    boolean applyBarriers(int sessionId, int order) {
        if (!orders.isOpen(order)) {
            return false;
        }
        Reason reason = state.selfTradeCancels.isCancelled(sessionId, order)
                ? Reason.SELF_TRADE
                : state.barriers.getCancelReason(sessionId, order);
        // The trades that an uncross has allocated precede the barrier.
        if (reason == Reason.NONE || state.allocation.containsOrder(order)) {
            return true;
        }
        cancelOrder(sessionId, order, reason);
        return false;
    }
}
