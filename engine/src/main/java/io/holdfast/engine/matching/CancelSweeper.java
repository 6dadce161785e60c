package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.Reason;

/**
 * Closes a session's logically cancelled orders: first its {@code SelfTradeCancels}, then those that {@code
 * CancelBarriers} cover, in passes over its resting orders. All barriers that arrive during one pass share the next.
 */
final class CancelSweeper {
    private static final int RECORD_SIZE = 16;
    /** The latest barrier when the pass started, or 0 between passes. */
    private static final int PASS_BARRIER = 0;

    private static final int CURSOR = 8;

    /** The latest day during which a whole pass ran. */
    private static final int SWEPT_DAY = 12;

    private final RecordTable passes;
    private final MatchingState state;
    private final OrderCloser closer;

    CancelSweeper(StateMemory memory, MatchingState state, OrderCloser closer) {
        this.passes = new RecordTable(memory, "matching.cancelSweeps", RECORD_SIZE);
        this.state = state;
        this.closer = closer;
    }

    boolean hasWork(int sessionId) {
        return state.barriers.getUnsweptBarrier(sessionId) != 0 || state.selfTradeCancels.hasRuns(sessionId);
    }

    /** Tells whether the session may still have open orders that the last close of the day has expired. */
    boolean hasUnreportedExpiries(int sessionId) {
        return state.barriers.getUnsweptBarrier(sessionId) != 0
                && passes.getInt(sessionId, SWEPT_DAY) != state.counters.getDay();
    }

    /** Returns the next order of a running pass, or 0. */
    int getCursor(int sessionId) {
        return passes.getLong(sessionId, PASS_BARRIER) == 0 ? 0 : passes.getInt(sessionId, CURSOR);
    }

    /** Visits one order, or ends the pass. Requires {@link #hasWork}. */
    void sweepNextOrder(int sessionId) {
        if (!state.selfTradeCancels.hasRuns(sessionId)) {
            advancePass(sessionId);
            return;
        }
        int order = state.selfTradeCancels.pollOrder(sessionId);
        if (order != 0) {
            closer.cancelOrder(sessionId, order, Reason.SELF_TRADE);
        }
    }

    /** Closes an order without visiting any live one. Returns false if no order is logically cancelled. */
    boolean tryCloseIndexedOrder(int sessionId) {
        if (state.selfTradeCancels.hasRuns(sessionId)) {
            sweepNextOrder(sessionId);
            return true;
        }
        int order = state.barriers.findCancelledOrder(sessionId, state.sessionOrders);
        return order != 0 && !closer.applyBarriers(sessionId, order);
    }

    private void advancePass(int sessionId) {
        long barrier = passes.getLong(sessionId, PASS_BARRIER);
        int order = passes.getInt(sessionId, CURSOR);
        if (barrier == 0) {
            barrier = state.barriers.getUnsweptBarrier(sessionId);
            order = state.sessionOrders.getFirstOrder(sessionId);
            passes.putLong(sessionId, PASS_BARRIER, barrier);
        }
        if (order != 0 && state.orders.getOrderId(order) < barrier) {
            if (state.allocation.mayContainOrder(order) && state.barriers.isCancelled(sessionId, order)) {
                // The end of the pass would lift the barrier from a remainder, so the pass waits for the uncross.
                passes.putInt(sessionId, CURSOR, order);
                return;
            }
            passes.putInt(sessionId, CURSOR, state.sessionOrders.getNextOrder(order));
            closer.applyBarriers(sessionId, order);
        } else {
            passes.putLong(sessionId, PASS_BARRIER, 0);
            state.barriers.markSwept(sessionId, barrier);
            if (state.rules.isVersion2Active() && barrier >= state.counters.getEndOfDayBarrier()) {
                passes.putInt(sessionId, SWEPT_DAY, state.counters.getDay());
            }
        }
    }
}
