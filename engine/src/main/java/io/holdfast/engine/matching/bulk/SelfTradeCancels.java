package io.holdfast.engine.matching.bulk;

import static io.holdfast.engine.matching.order.SessionRecord.FIRST_SELF_TRADE_RUN;
import static io.holdfast.engine.matching.order.SessionRecord.LAST_SELF_TRADE_RUN;

import io.holdfast.engine.matching.book.BookDepth;
import io.holdfast.engine.matching.book.DepthIndex;
import io.holdfast.engine.matching.book.LevelRuns;
import io.holdfast.engine.matching.book.PriceLevels;
import io.holdfast.engine.matching.feed.BookEvents;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.table.RecordTable;

/**
 * The resting orders that self-trade prevention has cancelled and that wait for their reports: for each session, a
 * queue of {@link LevelRuns} that have left their books.
 */
public final class SelfTradeCancels {
    private final RecordTable sessionRecords;
    private final Orders orders;
    private final PriceLevels levels;
    private final LevelRuns runs;
    private final DepthIndex depthIndex;
    private final SweepQueue sweepQueue;
    private final BookEvents bookEvents;

    public SelfTradeCancels(
            RecordTable sessionRecords,
            Orders orders,
            PriceLevels levels,
            DepthIndex depthIndex,
            SweepQueue sweepQueue,
            BookEvents bookEvents) {
        this.bookEvents = bookEvents;
        this.sweepQueue = sweepQueue;
        this.sessionRecords = sessionRecords;
        this.orders = orders;
        this.levels = levels;
        this.runs = new LevelRuns(levels);
        this.depthIndex = depthIndex;
    }

    public boolean hasRuns(int sessionId) {
        return sessionRecords.getInt(sessionId, FIRST_SELF_TRADE_RUN) != 0;
    }

    /** Queues a detached run of one session. {@code bookOrder} is any order of the book that the run has left. */
    public void addRun(int sessionId, int run, int bookOrder) {
        runs.markQueued(run);
        bookEvents.onRunRemoved(levels.getOrder(run, PriceLevels.FIRST_ORDER));
        if (hasRuns(sessionId)) {
            runs.setNextQueuedRun(sessionRecords.getInt(sessionId, LAST_SELF_TRADE_RUN), run);
        } else {
            sessionRecords.putInt(sessionId, FIRST_SELF_TRADE_RUN, run);
            sweepQueue.addSession(sessionId);
        }
        sessionRecords.putInt(sessionId, LAST_SELF_TRADE_RUN, run);
        removeFromDepth(run, orders.getInstrumentIndex(bookOrder), orders.isBuy(bookOrder));
    }

    /** Tells whether an open order is queued. While its session has runs, that takes a walk to the end of its run. */
    public boolean isCancelled(int sessionId, int order) {
        if (!hasRuns(sessionId)) {
            return false;
        }
        int link = order;
        while (link > 0) {
            link = orders.getLink(link, Orders.NEXT_IN_LEVEL);
        }
        return link != 0 && runs.isQueued(-link);
    }

    /**
     * Returns the first order of the first run, or frees that run and returns 0 if it is empty. Requires {@link
     * #hasRuns}.
     */
    public int pollOrder(int sessionId) {
        int run = sessionRecords.getInt(sessionId, FIRST_SELF_TRADE_RUN);
        int order = levels.getOrder(run, PriceLevels.FIRST_ORDER);
        if (order == 0) {
            sessionRecords.putInt(sessionId, FIRST_SELF_TRADE_RUN, runs.freeQueuedRun(run));
        }
        return order;
    }

    private void removeFromDepth(int run, int instrumentIndex, boolean isBuy) {
        int order = levels.getOrder(run, PriceLevels.FIRST_ORDER);
        for (BookDepth depth; order > 0 && (depth = depthIndex.findDepth(instrumentIndex, isBuy)) != null; ) {
            depthIndex.removeCancelledOrder(depth, order);
            order = orders.getLink(order, Orders.NEXT_IN_LEVEL);
        }
    }
}
