package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.Orders.NEXT_IN_LEVEL;
import static io.holdfast.engine.matching.Orders.PREVIOUS_IN_LEVEL;
import static io.holdfast.engine.matching.PriceLevels.FIRST_ORDER;
import static io.holdfast.engine.matching.PriceLevels.LAST_ORDER;

/**
 * The time-priority queue of each price level, as a doubly linked list through the orders. The outward link of the
 * first and of the last order is the negated level, so an order needs no field for its level.
 */
final class OrderBooks {
    private final Orders orders;
    private final PriceLevels levels;
    private final Instruments instruments;

    OrderBooks(Orders orders, PriceLevels levels, Instruments instruments) {
        this.orders = orders;
        this.levels = levels;
        this.instruments = instruments;
    }

    void addOrder(int order) {
        Instrument instrument = instruments.getInstrument(orders.getInstrumentIndex(order));
        boolean isBuy = orders.isBuy(order);
        long key = instrument.toLevelKey(isBuy, orders.getPrice(order));
        int level = levels.findOrCreateLevel(instrument.getBook(isBuy), key);
        int last = levels.getOrder(level, LAST_ORDER);
        linkNeighbors(last == 0 ? -level : last, order);
        linkNeighbors(order, -level);
    }

    /** Does nothing if the open order is in no book, as while it is being matched. */
    void removeOrder(int order) {
        int previous = orders.getLink(order, PREVIOUS_IN_LEVEL);
        int next = orders.getLink(order, NEXT_IN_LEVEL);
        if (previous != next) {
            linkNeighbors(previous, next);
        } else if (previous != 0) {
            Instrument instrument = instruments.getInstrument(orders.getInstrumentIndex(order));
            levels.removeLevel(instrument.getBook(orders.isBuy(order)), -previous);
        }
        orders.setLink(order, PREVIOUS_IN_LEVEL, 0);
        orders.setLink(order, NEXT_IN_LEVEL, 0);
    }

    /** Returns the order with the highest priority among the levels up to {@code maxKey}, or 0. */
    int getFirstOrder(int book, long maxKey) {
        return levels.hasLevelUpTo(book, maxKey) ? levels.getOrder(levels.getBestLevel(book), FIRST_ORDER) : 0;
    }

    /** Returns the order that follows {@code order} in priority among the levels up to {@code maxKey}, or 0. */
    int getNextOrder(int book, long maxKey, int order) {
        int next = orders.getLink(order, NEXT_IN_LEVEL);
        if (next > 0) {
            return next;
        }
        int level = levels.findNextLevel(book, -next);
        return level != 0 && levels.getKey(level) <= maxKey ? levels.getOrder(level, FIRST_ORDER) : 0;
    }

    private void linkNeighbors(int previous, int next) {
        if (previous > 0) {
            orders.setLink(previous, NEXT_IN_LEVEL, next);
        } else {
            levels.setOrder(-previous, FIRST_ORDER, next);
        }
        if (next > 0) {
            orders.setLink(next, PREVIOUS_IN_LEVEL, previous);
        } else {
            levels.setOrder(-next, LAST_ORDER, previous);
        }
    }
}
