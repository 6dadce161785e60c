package io.holdfast.engine.matching;

/**
 * Lists a session's open orders page by page without changing state. A cursor is an order's handle and the reclaimer's
 * generation. One that this replica cannot trust restarts the scan, which repeats orders but misses none. An order
 * behind a cancel barrier is listed, because it is open to its broker until its cancel is reported.
 */
final class OpenOrderScanner {
    private final MatchingState state;
    private final Orders orders;
    private final MemoryReclaimer reclaimer;
    private final ReportWriter reports;

    OpenOrderScanner(MatchingState state, MemoryReclaimer reclaimer, ReportWriter reports) {
        this.state = state;
        this.orders = state.orders;
        this.reclaimer = reclaimer;
        this.reports = reports;
    }

    long scanOpenOrders(int sessionId, long cursor, int maxOrderCount, long timestampNs, ReportSink target) {
        if (!state.policies.isDefined(sessionId)) {
            return 0;
        }
        int firstOrder = state.sessionOrders.getFirstOrder(sessionId);
        int order = (int) cursor;
        if (cursor != toCursor(order) || !orders.isAllocated(order) || orders.getOrderId(order) == 0) {
            order = firstOrder;
        }
        for (int count = 0; order != 0 && count < maxOrderCount; count++) {
            if (!orders.isAllocated(order) || (orders.isOpen(order) && orders.getSessionId(order) != sessionId)) {
                order = firstOrder;
                continue;
            }
            if (orders.isOpen(order)) {
                reports.describeOrder(order, timestampNs, target);
            }
            order = state.sessionOrders.getNextOrder(order);
        }
        return order == 0 ? 0 : toCursor(order);
    }

    private long toCursor(int order) {
        return (long) reclaimer.getGeneration() << Integer.SIZE | order;
    }
}
