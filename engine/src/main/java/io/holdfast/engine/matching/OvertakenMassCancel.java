package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.protocol.sbe.Reason;

/**
 * Applies a held mass cancel that later requests of its session have overtaken. It spares an order with a later accepted
 * replace, which a barrier cannot, so it visits the session's orders in steps before the next request.
 */
final class OvertakenMassCancel {
    private final MatchingState state;
    private final Orders orders;
    private final OrderCloser closer;
    private int nextOrder;

    OvertakenMassCancel(MatchingState state, OrderCloser closer) {
        this.state = state;
        this.orders = state.orders;
        this.closer = closer;
    }

    void startCancelling(Request request) {
        nextOrder = state.sessionOrders.getFirstOrder(request.sessionId);
    }

    boolean isRunning() {
        return nextOrder != 0;
    }

    void cancelOrders(Request request, int maxOrderCount) {
        for (int count = 0; count < maxOrderCount && isRunning(); count++) {
            int order = nextOrder;
            nextOrder = orders.getOrderId(order) < request.maxOrderId ? state.sessionOrders.getNextOrder(order) : 0;
            if (isCovered(request, order) && closer.applyBarriers(request.sessionId, order)) {
                closer.cancelOrder(request.sessionId, order, Reason.MASS_CANCEL);
            }
        }
    }

    private boolean isCovered(Request request, int order) {
        return (request.instrument == null || request.instrument.index() == orders.getInstrumentIndex(order))
                && FixCodes.selectsSide(request.side, orders.isBuy(order))
                && !state.positions.isSentAfter(request, orders.getClOrdId(order), order);
    }
}
