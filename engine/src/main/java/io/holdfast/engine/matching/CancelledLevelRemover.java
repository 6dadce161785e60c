package io.holdfast.engine.matching;

import java.util.function.IntPredicate;

/**
 * Takes consecutive price levels that a barrier covers out of a book, in one traversal of its trie that reads no order.
 * Their orders stay open until their sweep reports them. See journal/cancelled-makers.md.
 */
final class CancelledLevelRemover {
    /** Bounds the work of one call. */
    private static final int MAX_LEVEL_COUNT = 256;

    private static final int NO_SESSION = Integer.MIN_VALUE;

    private final PriceLevels levels;
    private final LevelRuns runs;
    private final CancelBarriers barriers;
    private final IntPredicate detachIfCancelled = this::detachIfCancelled;

    private long maxKey;
    private int bookOrder;
    private int removedCount;

    // Consecutive levels mostly share their barrier, and finding it costs more than removing a level.
    private int cachedSessionId;
    private boolean isCachedForGoodTillCancel;
    private long cachedBarrier;

    CancelledLevelRemover(PriceLevels levels, CancelBarriers barriers) {
        this.levels = levels;
        this.runs = new LevelRuns(levels);
        this.barriers = barriers;
    }

    /**
     * Removes levels from {@code minKey} up to {@code maxKey} until one is not a single cancelled run, and returns their
     * count. {@code bookOrder} is any order of the book's instrument and side.
     */
    int removeLevels(int book, long minKey, long maxKey, int bookOrder) {
        this.maxKey = maxKey;
        this.bookOrder = bookOrder;
        removedCount = 0;
        cachedSessionId = NO_SESSION;
        levels.removeLevelsWhile(book, minKey, detachIfCancelled);
        return removedCount;
    }

    private boolean detachIfCancelled(int level) {
        if (removedCount == MAX_LEVEL_COUNT
                || levels.getKey(level) > maxKey
                || runs.getNextRun(level) != 0
                || runs.getHighestOrderId(level) >= findBarrier(level)) {
            return false;
        }
        runs.markDetached(level);
        removedCount++;
        return true;
    }

    private long findBarrier(int level) {
        int sessionId = runs.getSessionId(level);
        boolean hasGoodTillCancelOrder = runs.hasGoodTillCancelOrder(level);
        if (sessionId != cachedSessionId || hasGoodTillCancelOrder != isCachedForGoodTillCancel) {
            cachedSessionId = sessionId;
            isCachedForGoodTillCancel = hasGoodTillCancelOrder;
            cachedBarrier = barriers.findRunBarrier(sessionId, bookOrder, hasGoodTillCancelOrder);
        }
        return cachedBarrier;
    }
}
