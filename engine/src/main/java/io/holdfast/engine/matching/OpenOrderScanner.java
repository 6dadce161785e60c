package io.holdfast.engine.matching;

import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.clordid.RefusedClOrdIds;
import io.holdfast.engine.matching.history.HistoryLister;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.sbe.Reason;
import org.jspecify.annotations.Nullable;

/**
 * Lists a session's open orders page by page without changing state. A cursor is an order's handle and the reclaimer's
 * generation. One that this replica cannot trust restarts the scan, which repeats orders but misses none. An order
 * behind a cancel barrier is listed, because it is open to its broker until its cancel is reported.
 *
 * <p>The day's finished orders follow, latest first, and a cursor among them has FINISHED_BIT. Until the {@code ClOrdIdChains}
 * are complete, the {@link RefusedClOrdIds} follow instead, and the cursor is the negated count of the remaining slots.
 *
 * <p>An order is listed again for each of its other ClOrdIDs, with that as its OrigClOrdID. A cursor inside such a chain is
 * negative, and has the next ClOrdID's handle in place of all but the lowest bit of the generation.
 *
 * <p>Once orders are evicted, a handle may be reused at any time. The low bits of the OrderID then replace the generation, or inside
 * a chain the order's handle. The evicted orders follow last, and a cursor among them has HISTORY_BIT and a record number.
 */
final class OpenOrderScanner {
    private static final int HANDLE_BITS = 31;

    /** Above every order handle, because each order takes two of the 2^31 words of ClOrdID texts. */
    private static final int FINISHED_BIT = 1 << 30;

    private static final long HISTORY_BIT = 1L << HANDLE_BITS;

    private final MatchingState state;
    private final Orders orders;
    private final MemoryReclaimer reclaimer;
    private final ReportWriter reports;
    private final Text clOrdIdText = new Text();
    private @Nullable EvictedOrderWriter evictedOrderWriter;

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
        if (cursor < 0 && cursor >= -RefusedClOrdIds.SLOT_COUNT) {
            return scanRefusedClOrdIds(sessionId, -cursor, maxOrderCount, timestampNs, target);
        }
        if (cursor > 0 && (cursor & HISTORY_BIT) != 0) {
            return scanHistory(sessionId, (int) (cursor >>> Integer.SIZE), maxOrderCount, timestampNs, target);
        }
        boolean isFinished = (cursor & FINISHED_BIT) != 0;
        int clOrdId = cursor < 0 ? (int) (cursor >>> HANDLE_BITS) & Integer.MAX_VALUE : 0;
        boolean evictsOrders = state.rules.evictsFinishedOrders();
        int order = evictsOrders && clOrdId != 0 ? state.clOrdIds.getOrder(clOrdId) : (int) cursor & (FINISHED_BIT - 1);
        if (!orders.isAllocated(order)
                || cursor != toCursor(isFinished, order, clOrdId)
                // The forward link of a closed order may lead to an evicted one.
                || (!isFinished && !orders.isOpen(order) && state.history.hasRecords(sessionId))
                || (orders.getOrderId(order) == 0 && !isFinished)
                || (clOrdId != 0 && state.clOrdIds.getOrder(clOrdId) != order)) {
            order = getFirstOrder(sessionId, isFinished);
            clOrdId = 0;
        }
        for (int count = 0; ; count++) {
            if (order == 0 && !isFinished) {
                if (!state.clOrdIdChains.isComplete()) {
                    return scanRefusedClOrdIds(sessionId, Long.MAX_VALUE, maxOrderCount - count, timestampNs, target);
                }
                isFinished = true;
                order = getFirstOrder(sessionId, isFinished);
            }
            if (order == 0) {
                return state.history.hasRecords(sessionId) ? toHistoryCursor(HistoryLister.START) : 0;
            }
            if (count >= maxOrderCount) {
                return toCursor(isFinished, order, clOrdId);
            }
            if (!mayBeInList(sessionId, isFinished, order)) {
                order = getFirstOrder(sessionId, isFinished);
                clOrdId = 0;
                continue;
            }
            clOrdId = isFinished || orders.isOpen(order) ? listChainItem(order, clOrdId, timestampNs, target) : 0;
            if (clOrdId == 0) {
                order = isFinished
                        ? state.sessionOrders.getPreviousFinishedOrder(order)
                        : state.sessionOrders.getNextOrder(order);
            }
        }
    }

    boolean tryListOrder(int sessionId, byte[] clOrdIdField, long timestampNs, ReportSink target) {
        ClOrdIds clOrdIds = state.clOrdIds;
        clOrdIdText.decodeField(clOrdIdField, 0, Text.MAX_LENGTH);
        int clOrdId = clOrdIds.findClOrdId(sessionId, clOrdIdText, clOrdIds.computeHash(sessionId, clOrdIdText));
        int order = clOrdIds.getOrder(clOrdId);
        if (order != 0 && !clOrdIds.isReleased(clOrdId)) {
            listChainItem(order, clOrdId == orders.getClOrdId(order) ? 0 : clOrdId, timestampNs, target);
            return true;
        }
        return !state.history.hasRecords(sessionId)
                || (!state.history.isLoading()
                        && state.history
                                .getLister()
                                .tryListOrder(
                                        sessionId,
                                        clOrdIdText,
                                        clOrdIds.computeLongHash(sessionId, clOrdIdText),
                                        createOrderConsumer(timestampNs, target)));
    }

    private long scanHistory(int sessionId, int record, int maxOrderCount, long timestampNs, ReportSink target) {
        if (!state.history.hasRecords(sessionId)) {
            return 0;
        }
        int nextRecord = state.history.isLoading()
                ? record
                : state.history
                        .getLister()
                        .listOrders(sessionId, record, maxOrderCount, createOrderConsumer(timestampNs, target));
        return nextRecord == HistoryLister.END ? 0 : toHistoryCursor(nextRecord);
    }

    private HistoryLister.OrderConsumer createOrderConsumer(long timestampNs, ReportSink target) {
        EvictedOrderWriter writer = evictedOrderWriter == null ? new EvictedOrderWriter(state) : evictedOrderWriter;
        evictedOrderWriter = writer;
        return (sessionId, order, accepted, alias, reason) ->
                writer.describeOrder(sessionId, order, accepted, alias, reason, timestampNs, target);
    }

    private static long toHistoryCursor(int record) {
        return (long) record << Integer.SIZE | HISTORY_BIT;
    }

    private int getFirstOrder(int sessionId, boolean isFinished) {
        return isFinished
                ? state.sessionOrders.getLastFinishedOrder(sessionId)
                : state.sessionOrders.getFirstOrder(sessionId);
    }

    private boolean mayBeInList(int sessionId, boolean isFinished, int order) {
        if (!orders.isAllocated(order)) {
            return false;
        }
        if (orders.isOpen(order)) {
            return !isFinished && orders.getSessionId(order) == sessionId;
        }
        return !isFinished
                || (!orders.wasClosedBefore(order, state.counters.getDay()) && orders.getSessionId(order) == sessionId);
    }

    /** Lists the order itself if {@code clOrdId} is 0. Returns the next ClOrdID to list, or 0 after the last. */
    private int listChainItem(int order, int clOrdId, long timestampNs, ReportSink target) {
        int accepted = orders.getClOrdId(order);
        if (clOrdId == 0) {
            reports.describeOrder(order, timestampNs, target);
        } else {
            listClOrdId(order, clOrdId, timestampNs, target);
        }
        int next = state.clOrdIdChains.getNextClOrdId(clOrdId == 0 ? accepted : clOrdId);
        return next == accepted || next == clOrdId ? 0 : next;
    }

    /** Skips a reusable ClOrdID that leads to another order by now. */
    private void listClOrdId(int order, int clOrdId, long timestampNs, ReportSink target) {
        ClOrdIds clOrdIds = state.clOrdIds;
        int sessionId = orders.getSessionId(order);
        int hash = clOrdIds.computeHash(sessionId, clOrdIds.loadText(clOrdId, clOrdIdText));
        int used = clOrdIds.findClOrdId(sessionId, clOrdIdText, hash);
        if (used == clOrdId) {
            reports.describeOrder(order, clOrdIdText, Reason.NONE, timestampNs, target);
        } else if ((clOrdIds.getOrder(used) == 0 || (clOrdIds.isReleased(used) && !state.rules.isVersion4Active()))
                && clOrdIds.findClOrdId(sessionId, clOrdIdText, ClOrdIds.toReusableHash(hash)) == clOrdId
                && !clOrdIds.isShadowed(clOrdId, ClOrdIds.toReusableHash(hash))) {
            reports.describeOrder(order, clOrdIdText, Reason.EXPIRED, timestampNs, target);
        }
    }

    private long scanRefusedClOrdIds(
            int sessionId, long endSlotIndex, int maxOrderCount, long timestampNs, ReportSink target) {
        long slotIndex = Math.min(endSlotIndex, state.refusedClOrdIds.getUsedSlotCount(sessionId));
        for (int count = 0; slotIndex > 0 && count < maxOrderCount; slotIndex--) {
            int clOrdId = state.refusedClOrdIds.getClOrdId(sessionId, slotIndex - 1);
            int order = state.clOrdIds.getOrder(clOrdId);
            if (order != 0 && orders.isOpen(order) && orders.getSessionId(order) == sessionId) {
                listClOrdId(order, clOrdId, timestampNs, target);
                count++;
            }
        }
        return -slotIndex;
    }

    private long toCursor(boolean isFinished, int order, int clOrdId) {
        if (state.rules.evictsFinishedOrders()) {
            long orderIdBits = orders.getOrderId(order) & (FINISHED_BIT - 1);
            return (isFinished ? FINISHED_BIT : 0)
                    | (clOrdId == 0
                            ? orderIdBits << Integer.SIZE | order
                            : Long.MIN_VALUE | (long) clOrdId << HANDLE_BITS | orderIdBits);
        }
        long generation = reclaimer.getGeneration();
        long highBits = clOrdId == 0
                ? generation << Integer.SIZE
                : Long.MIN_VALUE | generation << (2 * HANDLE_BITS) | (long) clOrdId << HANDLE_BITS;
        return highBits | (isFinished ? FINISHED_BIT : 0) | order;
    }
}
