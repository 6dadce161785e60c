package io.holdfast.engine.matching;

import java.util.function.IntPredicate;

/**
 * Takes consecutive price levels that a barrier covers out of a book, in one traversal of its trie that reads no order.
 * Their orders stay open until their sweep reports them. See journal/cancelled-makers.md.
 */
final class CancelledLevelRemover {
    /** Bounds the work of one call. */
    private static final int MAX_LEVEL_COUNT = 256;

    private final PriceLevels levels;
    private final LevelRuns runs;
    private final CancelBarriers barriers;
    private final IntPredicate detachIfCancelled = this::detachIfCancelled;

    private long maxKey;
    private int bookOrder;
    private int removedCount;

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
        levels.removeLevelsWhile(book, minKey, detachIfCancelled);
        return removedCount;
    }

    private boolean detachIfCancelled(int level) {
        if (removedCount == MAX_LEVEL_COUNT
                || levels.getKey(level) > maxKey
                || runs.getNextRun(level) != 0
                || !barriers.coversRun(runs, level, bookOrder)) {
            return false;
        }
        runs.markDetached(level);
        removedCount++;
        return true;
    }
}
