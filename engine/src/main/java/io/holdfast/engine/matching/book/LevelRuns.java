package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.table.RecordPool;

/**
 * Splits the queue of a price level into runs of consecutive orders, each with a summary of all that ever joined it, so
 * that a bulk cancel can be tested against a whole run. A run is a level record, and a level is its own first run.
 */
public final class LevelRuns {
    public static final int MIXED_SESSIONS = -1;

    /** The first run's is the last run, or 0 if there is no other. */
    private static final int PREVIOUS_RUN = 16;

    private static final int NEXT_RUN = 20;
    private static final int SUMMARY = 24;

    /** The next run of one that has left its book, and only waits for its orders to be closed. */
    private static final int DETACHED = -1;

    /** The next run of a detached one in {@code SelfTradeCancels}. Its previous run is the next in that queue. */
    private static final int QUEUED = -2;

    // From the low end, a summary holds a flag for a GTC order, the only session's ID plus 1, and the highest OrderID.
    private static final long GOOD_TILL_CANCEL_FLAG = 1;
    private static final int SESSION_SHIFT = 1;
    private static final int SESSION_MASK = (1 << 18) - 1;
    private static final int ORDER_ID_SHIFT = 19;

    /** A run with a GTC order and mixed sessions is never cancelled as a whole, so its OrderID does not matter. */
    private static final long OVERFLOWED_SUMMARY = -1L << ORDER_ID_SHIFT | GOOD_TILL_CANCEL_FLAG;

    private final PriceLevels levels;
    private final RecordPool records;

    public LevelRuns(PriceLevels levels) {
        this.levels = levels;
        this.records = levels.getLevelRecords();
    }

    public int getLastRun(int level) {
        int last = records.getInt(level, PREVIOUS_RUN);
        return last == 0 ? level : last;
    }

    /** Returns 0 after the last run of a level. */
    public int getNextRun(int run) {
        return records.getInt(run, NEXT_RUN);
    }

    /** Returns 0 for the first run of a level. */
    int getPreviousRun(int run) {
        int previous = records.getInt(run, PREVIOUS_RUN);
        return previous != 0 && getNextRun(previous) == run ? previous : 0;
    }

    int appendRun(int level) {
        int last = getLastRun(level);
        int run = levels.allocateLevel(levels.getKey(level));
        records.putInt(run, PREVIOUS_RUN, last);
        records.putInt(last, NEXT_RUN, run);
        records.putInt(level, PREVIOUS_RUN, run);
        return run;
    }

    void addToSummary(int run, int sessionId, long orderId, boolean isGoodTillCancel) {
        long summary = records.getLong(run, SUMMARY);
        boolean isOnlySession = (summary == 0 || getSessionId(run) == sessionId) && sessionId < SESSION_MASK;
        // The IDs after a forced recovery would not fit. An earlier summary then reads too high, which is safe.
        long storedOrderId =
                Math.max(1, Math.max(orderId - levels.skippedOrderIdCount.getAsLong(), summary >>> ORDER_ID_SHIFT));
        long newSummary = storedOrderId << ORDER_ID_SHIFT
                | (isOnlySession ? sessionId + 1L : 0) << SESSION_SHIFT
                | (isGoodTillCancel ? GOOD_TILL_CANCEL_FLAG : summary & GOOD_TILL_CANCEL_FLAG);
        records.putLong(
                run,
                SUMMARY,
                Long.numberOfLeadingZeros(storedOrderId) < ORDER_ID_SHIFT ? OVERFLOWED_SUMMARY : newSummary);
    }

    /** Returns the session of all the run's orders, or MIXED_SESSIONS. */
    public int getSessionId(int run) {
        return (int) (records.getLong(run, SUMMARY) >>> SESSION_SHIFT & SESSION_MASK) - 1;
    }

    public long getHighestOrderId(int run) {
        return (records.getLong(run, SUMMARY) >>> ORDER_ID_SHIFT) + levels.skippedOrderIdCount.getAsLong();
    }

    public boolean hasGoodTillCancelOrder(int run) {
        return (records.getLong(run, SUMMARY) & GOOD_TILL_CANCEL_FLAG) != 0;
    }

    /** Takes a run out of its book, and the level too if it has no other. The run's orders stay linked to it. */
    void detachRun(int book, int run) {
        int previous = records.getInt(run, PREVIOUS_RUN);
        int next = getNextRun(run);
        if (previous == 0) {
            levels.removeLevel(book, run);
        } else if (getNextRun(previous) != run) {
            levels.replaceLevel(book, run, next);
            setLastRun(next, previous);
        } else {
            records.putInt(previous, NEXT_RUN, next);
            if (next != 0) {
                records.putInt(next, PREVIOUS_RUN, previous);
            } else {
                setLastRun(levels.findOrCreateLevel(book, levels.getKey(run)), previous);
            }
        }
        markDetached(run);
    }

    /** Records that a run has left its book. */
    public void markDetached(int run) {
        records.putInt(run, NEXT_RUN, DETACHED);
    }

    boolean isDetached(int run) {
        return getNextRun(run) < 0;
    }

    public void markQueued(int run) {
        records.putInt(run, NEXT_RUN, QUEUED);
        setNextQueuedRun(run, 0);
    }

    public boolean isQueued(int run) {
        return getNextRun(run) == QUEUED;
    }

    public void setNextQueuedRun(int run, int nextRun) {
        records.putInt(run, PREVIOUS_RUN, nextRun);
    }

    /** Returns the next run of its queue, or 0. */
    public int freeQueuedRun(int run) {
        int nextRun = records.getInt(run, PREVIOUS_RUN);
        records.freeRecord(run);
        return nextRun;
    }

    /** Frees a run whose last order has left. A queued one only becomes empty, because its queue refers to it. */
    void freeRun(int book, int run) {
        if (isQueued(run)) {
            levels.setOrder(run, PriceLevels.FIRST_ORDER, 0);
            return;
        }
        if (getNextRun(run) != DETACHED) {
            detachRun(book, run);
        }
        records.freeRecord(run);
    }

    private void setLastRun(int level, int run) {
        records.putInt(level, PREVIOUS_RUN, run == level ? 0 : run);
    }
}
