package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.AuctionOnlyOrders;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.Reason;
import java.util.BitSet;

/**
 * One operator's cancel of the orders that a filter selects. It counts them in steps, and then adds barriers, so that the reports
 * follow in the background. Its progress is not replicated, so nothing else may change the state until it has finished.
 */
public final class OperatorCancel {
    private final MatchingState state;
    private final OrderCloser closer;
    private final SweepScheduler sweeps;
    private final OrderFilter filter;

    /** The owners of the selected orders. */
    private final BitSet sessionIds = new BitSet();

    // The position of the walk, which passes either both books of the instrument or the sessions' orders.
    private int nextListIndex;
    private int book;
    private int order;

    private int lastSelectedOrder;
    private long orderCount;

    OperatorCancel(MatchingState state, OrderCloser closer, SweepScheduler sweeps, OrderFilter filter) {
        this.state = state;
        this.closer = closer;
        this.sweeps = sweeps;
        this.filter = filter;
    }

    /** Visits up to {@code maxVisitCount} orders or sessions, and tells whether the cancel has finished. */
    public boolean runStep(int maxVisitCount) {
        if (filter.orderId() > state.counters.getDenseOrderIdBase()) {
            visitOrder(state.heldCancelTargets.findTodaysOrder(filter.orderId()));
        } else if (!walkOrders(maxVisitCount)) {
            return false;
        }
        if (filter.orderId() == 0) {
            sessionIds.stream().forEach(this::addBarrier);
        } else if (lastSelectedOrder != 0) {
            closer.cancelOrder(state.orders.getSessionId(lastSelectedOrder), lastSelectedOrder, Reason.OPERATOR);
        }
        return true;
    }

    public long getOrderCount() {
        return orderCount;
    }

    private boolean walkOrders(int maxVisitCount) {
        boolean walksBooks = filter.instrumentIndex() != 0;
        for (int visitCount = 0; visitCount < maxVisitCount; visitCount++) {
            if (order != 0) {
                visitOrder(order);
                order = walksBooks ? state.books.getNextOrder(book, Long.MAX_VALUE, order) : getNextOrderOfSession();
            } else if (nextListIndex == (walksBooks ? 2 : state.policies.getSessionCount())) {
                if (walksBooks) {
                    visitParkedOrders();
                }
                return true;
            } else if (walksBooks) {
                book = state.instruments.getInstrument(filter.instrumentIndex()).getBook(nextListIndex++ == 0);
                order = state.books.getFirstOrder(book, Long.MAX_VALUE);
            } else {
                startSession(nextListIndex++);
            }
        }
        return false;
    }

    private void visitParkedOrders() {
        for (AuctionKind kind : AuctionOnlyOrders.KINDS) {
            state.auctionOnlyOrders
                    .listOrders(filter.instrumentIndex(), kind)
                    .forEachInt(candidate -> visitOrder(state.orders.isInLevel(candidate) ? 0 : candidate));
        }
    }

    private void startSession(int sessionId) {
        int restingOrderCount = state.sessionOrders.getOrderCount(sessionId);
        if (restingOrderCount == 0 || !filter.selectsSession(state, sessionId)) {
            return;
        }
        if (filter.orderId() == 0 && !sweeps.hasUnreportedCancels(sessionId)) {
            orderCount += restingOrderCount;
            sessionIds.set(sessionId);
        } else {
            order = state.sessionOrders.getFirstOrder(sessionId);
        }
    }

    /** A session's orders are sorted by OrderID. */
    private int getNextOrderOfSession() {
        return filter.orderId() != 0 && state.orders.getOrderId(order) >= filter.orderId()
                ? 0
                : state.sessionOrders.getNextOrder(order);
    }

    private void visitOrder(int candidate) {
        if (candidate != 0 && filter.selectsOrder(state, candidate)) {
            orderCount++;
            lastSelectedOrder = candidate;
            sessionIds.set(state.orders.getSessionId(candidate));
        }
    }

    private void addBarrier(int sessionId) {
        if (filter.instrumentIndex() == 0) {
            state.barriers.addOperatorBarrier(sessionId, Reason.OPERATOR);
        } else {
            state.barriers.addInstrumentBarrier(sessionId, filter.instrumentIndex());
        }
        sweeps.scheduleSweep(sessionId);
    }
}
