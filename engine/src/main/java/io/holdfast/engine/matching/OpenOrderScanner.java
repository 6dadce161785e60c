package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Text;

/**
 * Lists a session's open orders page by page without changing state. A cursor is an order's handle and the reclaimer's
 * generation. One that this replica cannot trust restarts the scan, which repeats orders but misses none. An order
 * behind a cancel barrier is listed, because it is open to its broker until its cancel is reported.
 *
 * <p>At the end, an order is listed again for each of its {@link RefusedClOrdIds}, with that as its OrigClOrdID. The cursor
 * is then the negated count of the remaining slots.
 */
final class OpenOrderScanner {
    private final MatchingState state;
    private final Orders orders;
    private final MemoryReclaimer reclaimer;
    private final ReportWriter reports;
    private final Text refusedClOrdId = new Text();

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
        if (cursor < 0) {
            return scanRefusedClOrdIds(sessionId, -cursor, maxOrderCount, timestampNs, target);
        }
        int firstOrder = state.sessionOrders.getFirstOrder(sessionId);
        int order = (int) cursor;
        if (cursor != toCursor(order) || !orders.isAllocated(order) || orders.getOrderId(order) == 0) {
            order = firstOrder;
        }
        int count = 0;
        for (; order != 0 && count < maxOrderCount; count++) {
            if (!orders.isAllocated(order) || (orders.isOpen(order) && orders.getSessionId(order) != sessionId)) {
                order = firstOrder;
                continue;
            }
            if (orders.isOpen(order)) {
                reports.describeOrder(order, timestampNs, target);
            }
            order = state.sessionOrders.getNextOrder(order);
        }
        return order != 0
                ? toCursor(order)
                : scanRefusedClOrdIds(sessionId, Long.MAX_VALUE, maxOrderCount - count, timestampNs, target);
    }

    private long scanRefusedClOrdIds(
            int sessionId, long endSlotIndex, int maxOrderCount, long timestampNs, ReportSink target) {
        long slotIndex = Math.min(endSlotIndex, state.refusedClOrdIds.getUsedSlotCount(sessionId));
        for (int count = 0; slotIndex > 0 && count < maxOrderCount; slotIndex--) {
            int clOrdId = state.refusedClOrdIds.getClOrdId(sessionId, slotIndex - 1);
            int order = state.clOrdIds.getOrder(clOrdId);
            if (order != 0 && orders.isOpen(order) && orders.getSessionId(order) == sessionId) {
                reports.describeOrder(order, state.clOrdIds.loadText(clOrdId, refusedClOrdId), timestampNs, target);
                count++;
            }
        }
        return -slotIndex;
    }

    private long toCursor(int order) {
        return (long) reclaimer.getGeneration() << Integer.SIZE | order;
    }
}
