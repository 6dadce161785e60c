package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.LevelRuns;
import io.holdfast.engine.matching.book.PriceLevels;
import io.holdfast.engine.matching.bulk.CancelBarriers;
import io.holdfast.engine.matching.bulk.SelfTradeCancels;
import java.util.function.IntPredicate;

/**
 * Takes consecutive price levels that a barrier or self-trade prevention cancels out of a book, in one traversal of its
 * trie that reads no order. Their orders stay open until their sweep reports them. See
 * journal/decisions/cancelled-makers.md.
 */
final class CancelledLevelRemover {
    /** Bounds the work of one call. */
    private static final int MAX_LEVEL_COUNT = 256;

    private static final int NO_SESSION = Integer.MIN_VALUE;

    private final PriceLevels levels;
    private final LevelRuns runs;
    private final CancelBarriers barriers;
    private final SelfTradeCancels selfTradeCancels;
    private final Taker taker;
    private final IntPredicate detachIfCancelled = this::detachIfCancelled;
    private final IntPredicate queueIfSelfTrade = this::queueIfSelfTrade;

    private int bookOrder;
    private int removedCount;

    // Consecutive levels mostly share their barrier, and finding it costs more than removing a level.
    private int cachedSessionId;
    private boolean isCachedForGoodTillCancel;
    private long cachedBarrier;

    CancelledLevelRemover(MatchingState state, Taker taker) {
        this.levels = state.levels;
        this.runs = new LevelRuns(levels);
        this.barriers = state.barriers;
        this.selfTradeCancels = state.selfTradeCancels;
        this.taker = taker;
    }

    /**
     * Removes the taker's levels from {@code minKey} on until one is not a single cancelled run, and returns their
     * count. {@code bookOrder} is any order of the book's instrument and side.
     */
    int removeCancelledLevels(long minKey, int bookOrder) {
        cachedSessionId = NO_SESSION;
        return removeLevels(minKey, bookOrder, detachIfCancelled);
    }

    /** Does the same from the best level on, for levels that are a single live run of the taker's firm. */
    int removeSelfTradeLevels(int bookOrder) {
        return removeLevels(0, bookOrder, queueIfSelfTrade);
    }

    private int removeLevels(long minKey, int bookOrder, IntPredicate isRemovable) {
        this.bookOrder = bookOrder;
        removedCount = 0;
        levels.removeLevelsWhile(taker.makerBook, minKey, isRemovable);
        return removedCount;
    }

    private boolean isCandidate(int level) {
        return removedCount < MAX_LEVEL_COUNT
                && levels.getKey(level) <= taker.maxMakerKey
                && runs.getNextRun(level) == 0;
    }

    private boolean queueIfSelfTrade(int level) {
        int sessionId = runs.getSessionId(level);
        if (!isCandidate(level)
                || sessionId == LevelRuns.MIXED_SESSIONS
                || !taker.isSelfTrade(sessionId)
                || barriers.getUnsweptBarrier(sessionId) != 0) {
            return false;
        }
        selfTradeCancels.addRun(sessionId, level, bookOrder);
        removedCount++;
        return true;
    }

    private boolean detachIfCancelled(int level) {
        if (!isCandidate(level) || runs.getHighestOrderId(level) >= findBarrier(level)) {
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
