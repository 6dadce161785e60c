package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.memory.PrefetchQueue;

/**
 * Warms the cache ahead of a walk over one side of a book, and changes no state. The walk has a cache miss for each order, one after
 * the other. Here several runs of orders advance one order per round, so that their misses overlap.
 */
final class BookPrefetcher {
    /** A run has about 256 orders, so the lines of one batch fit in the L2 cache. */
    private static final int RUNS_PER_BATCH = 16;

    private static final int MAX_LINES_PER_ORDER = 16;

    private final MatchingState state;
    private final boolean removesOrders;
    private final PrefetchQueue queue = new PrefetchQueue(RUNS_PER_BATCH * MAX_LINES_PER_ORDER);
    private final int[] chainOrders = new int[RUNS_PER_BATCH];
    private int book;
    private long maxKey;
    private int lastOrder;
    private int remainingOrderCount;

    /** With {@code removesOrders} it also reads what closing and reporting an order needs. */
    BookPrefetcher(MatchingState state, boolean removesOrders) {
        this.state = state;
        this.removesOrders = removesOrders;
    }

    void startWalk(int newBook, long newMaxKey) {
        book = newBook;
        maxKey = newMaxKey;
        lastOrder = 0;
        remainingOrderCount = 0;
    }

    /** Takes each order of the walk, before that reads it. An order may be repeated. */
    void visitOrder(int order) {
        if (order != lastOrder && --remainingOrderCount < 0) {
            remainingOrderCount = prefetchBatch(order) - 1;
        }
        lastOrder = order;
    }

    /** Returns how many orders it has read. */
    private int prefetchBatch(int firstOrder) {
        int chainCount = state.books.listRunHeads(book, maxKey, firstOrder, chainOrders);
        int orderCount = 0;
        state.orders.prefetchRecords(chainOrders, chainCount, queue);
        while (chainCount > 0) {
            queue.readLines();
            orderCount += chainCount;
            int nextCount = 0;
            for (int index = 0; index < chainCount; index++) {
                int order = chainOrders[index];
                int nextOrder = state.orders.getLink(order, Orders.NEXT_IN_LEVEL);
                if (removesOrders) {
                    state.orders.prefetchReferences(order, queue);
                    state.clOrdIdChains.prefetchLink(order, queue);
                } else {
                    state.orders.prefetchRecord(nextOrder, queue);
                }
                if (nextOrder > 0) {
                    chainOrders[nextCount++] = nextOrder;
                }
            }
            chainCount = nextCount;
        }
        queue.readLines();
        return orderCount;
    }
}
