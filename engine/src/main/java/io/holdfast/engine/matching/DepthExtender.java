package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.BookDepth;
import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.Orders;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Adds further levels of a book to the {@code DepthIndex}, one order per step. It stops only between two levels,
 * because a level is covered completely or not at all, and relies on no replicated state changing until then.
 */
final class DepthExtender {
    /** How many orders of a deep book are indexed for each sampled one that is added to it. */
    private static final int INDEXED_ORDERS_PER_SAMPLE = 4 * OrderBooks.ORDERS_PER_SAMPLE;

    private final MatchingState state;
    private final Orders orders;
    private final OrderBooks books;
    private final Taker taker;

    private @Nullable BookDepth depth;
    private int nextOrder;
    private long maxKey;
    private long missingQuantity;

    DepthExtender(MatchingState state, Taker taker) {
        this.state = state;
        this.orders = state.orders;
        this.books = state.books;
        this.taker = taker;
    }

    boolean isRunning() {
        return nextOrder != 0;
    }

    /** Extends the taker's {@code makerDepth} until it has gained {@code quantity} with which the taker may trade. */
    void startForTaker(BookDepth makerDepth, long quantity) {
        startExtension(makerDepth, taker.maxMakerKey, quantity);
    }

    /** Spreads the indexing of a deep book over the orders that join it, so that no FOK order has to do all of it. */
    void startForAddedOrder(int order) {
        BookDepth ownDepth = state.depthIndex.findOrCreateDepth(orders.getInstrumentIndex(order), orders.isBuy(order));
        if (ownDepth.coveredKey != Long.MAX_VALUE) {
            ownDepth.extensionCredit += INDEXED_ORDERS_PER_SAMPLE;
            if (ownDepth.extensionCredit > 0) {
                startExtension(ownDepth, Long.MAX_VALUE, 0);
            }
        }
    }

    /** Requires {@link #isRunning}. */
    void runStep() {
        BookDepth extended = Objects.requireNonNull(depth);
        int order = nextOrder;
        int sessionId = orders.getSessionId(order);
        long key = books.getLevelKey(order);
        nextOrder = books.getNextOrder(extended.getBook(), maxKey, books.skipCancelledRun(order));
        if (missingQuantity <= 0) {
            extended.extensionCredit--;
        }
        if (state.barriers.isCancelled(sessionId, order)) {
            extended.cancelledOrderCount++;
            extended.cleanKey = Math.min(extended.cleanKey, key - 1);
        } else {
            state.depthIndex.countOrder(extended, sessionId, order, key);
            missingQuantity -= taker.isSelfTrade(sessionId) ? 0 : orders.getLeavesQuantity(order);
        }
        boolean isSufficient = missingQuantity <= 0 && extended.extensionCredit <= 0;
        if (isSufficient && nextOrder != 0 && orders.getPrice(nextOrder) != orders.getPrice(order)) {
            extended.coveredKey = key;
            nextOrder = 0;
        }
    }

    private void startExtension(BookDepth extended, long lastKey, long quantity) {
        depth = extended;
        maxKey = lastKey;
        missingQuantity = quantity;
        nextOrder = books.getFirstOrderAbove(extended.getBook(), extended.coveredKey, lastKey);
        extended.coveredKey = lastKey;
    }
}
