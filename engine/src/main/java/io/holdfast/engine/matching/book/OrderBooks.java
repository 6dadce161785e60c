package io.holdfast.engine.matching.book;

import static io.holdfast.engine.matching.book.PriceLevels.FIRST_ORDER;
import static io.holdfast.engine.matching.book.PriceLevels.LAST_ORDER;
import static io.holdfast.engine.matching.order.Orders.NEXT_IN_LEVEL;
import static io.holdfast.engine.matching.order.Orders.PREVIOUS_IN_LEVEL;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import java.util.Arrays;
import org.agrona.collections.Hashing;
import org.agrona.collections.IntArrayList;

/**
 * The time-priority queue of each price level, as {@link LevelRuns} that are doubly linked lists through the orders.
 * The outward link of a run's first and last order is the negated run, so an order needs no field for its level.
 */
public final class OrderBooks {
    /** The sizes of the books are estimated from one order in this many, to spare the others the work. */
    public static final int ORDERS_PER_SAMPLE = 64;

    /** One OrderID in 256 starts a run. A hash picks them, because a level has no room for a count. */
    private static final int RUN_START_MASK = 255;

    /** Bounds the work of one {@link #removeCancelledOrders}. */
    private static final int MAX_SINGLY_REMOVED_ORDERS = 16;

    private final Orders orders;
    private final LevelRuns runs;
    private final Barriers barriers;
    private final PriceLevels levels;
    private final Instruments instruments;
    private final DepthIndex depthIndex;
    private final int minDeepOrderCount;

    /** An estimate of each book's orders. It is not replicated, and starts at 0 after a restore. */
    private int[] orderCounts = new int[0];

    public OrderBooks(
            Orders orders,
            PriceLevels levels,
            Instruments instruments,
            Barriers barriers,
            DepthIndex depthIndex,
            int minDeepOrderCount) {
        this.minDeepOrderCount = minDeepOrderCount;
        this.depthIndex = depthIndex;
        this.runs = new LevelRuns(levels);
        this.barriers = barriers;
        this.orders = orders;
        this.levels = levels;
        this.instruments = instruments;
    }

    /** Returns true for a sampled order of a book that is deep enough to be indexed in advance. */
    public boolean addOrder(int sessionId, int order) {
        Instrument instrument = instruments.getInstrument(orders.getInstrumentIndex(order));
        boolean isBuy = orders.isBuy(order);
        long key = instrument.toRestingKey(isBuy, orders.getPrice(order));
        int level = levels.findOrCreateLevel(instrument.getBook(isBuy), key);
        long orderId = orders.getOrderId(order);
        int run = runs.getLastRun(level);
        if ((Hashing.hash(orderId) & RUN_START_MASK) == 0 && levels.getOrder(run, LAST_ORDER) != 0) {
            run = runs.appendRun(level);
        }
        runs.addToSummary(run, sessionId, orderId, orders.isGoodTillCancel(order));
        int last = levels.getOrder(run, LAST_ORDER);
        linkNeighbors(last == 0 ? -run : last, order);
        linkNeighbors(order, -run);
        depthIndex.onOrderAdded(sessionId, order, key);
        return isSampled(order) && addToOrderCount(order, ORDERS_PER_SAMPLE) > minDeepOrderCount;
    }

    /**
     * Follows the addition of a market order. A bid of Long.MAX_VALUE ticks has the key of market orders, so any such bids go behind it
     * again, in their order.
     */
    public void moveBeforeLimitOrders(int marketOrder) {
        IntArrayList limitOrders = null;
        for (int order = getPreviousInLevel(marketOrder);
                order != 0 && orders.getPrice(order) != 0;
                order = getPreviousInLevel(order)) {
            limitOrders = limitOrders == null ? new IntArrayList() : limitOrders;
            limitOrders.addInt(order);
        }
        while (limitOrders != null && !limitOrders.isEmpty()) {
            int order = limitOrders.popInt();
            removeOrder(order);
            addOrder(orders.getSessionId(order), order);
        }
    }

    /** Takes the first run out of a book and returns it, or returns 0 if it has orders of several sessions. */
    public int detachRunOfOneSession(int book, int firstOrder) {
        int run = -orders.getLink(firstOrder, PREVIOUS_IN_LEVEL);
        if (runs.getSessionId(run) == LevelRuns.MIXED_SESSIONS) {
            return 0;
        }
        runs.detachRun(book, run);
        return run;
    }

    /** Takes an order out of its book, and returns a new run that holds only it. */
    public int detachOrder(int order) {
        removeOrder(order);
        int run = levels.allocateLevel(0);
        linkNeighbors(-run, order);
        linkNeighbors(order, -run);
        return run;
    }

    /**
     * Takes a logically cancelled order out of its book, with cancelled ones that follow it in its run. Returns the
     * order after them among the levels up to {@code maxKey}, or 0. The orders stay open until their sweep reports
     * them.
     */
    public int removeCancelledOrders(int book, long maxKey, int firstOrder) {
        int run = findCancelledRun(firstOrder);
        if (run != 0) {
            int nextOrder = getNextOrder(book, maxKey, levels.getOrder(run, LAST_ORDER));
            runs.detachRun(book, run);
            return nextOrder;
        }
        for (int order = firstOrder, count = 1; ; count++) {
            boolean isLast = getNextInRun(order) == 0 || count == MAX_SINGLY_REMOVED_ORDERS;
            int nextOrder = getNextOrder(book, maxKey, order);
            removeOrder(order);
            if (isLast || !barriers.isCancelled(orders.getSessionId(nextOrder), nextOrder)) {
                return nextOrder;
            }
            order = nextOrder;
        }
    }

    /** Returns 0 for the last order of a run. */
    public int getNextInRun(int order) {
        return Math.max(0, orders.getLink(order, NEXT_IN_LEVEL));
    }

    /** Returns the last order of the cancelled run that {@code order} starts, or {@code order} if it starts none. */
    public int skipCancelledRun(int order) {
        int run = findCancelledRun(order);
        return run != 0 ? levels.getOrder(run, LAST_ORDER) : order;
    }

    /** Does nothing if the open order is in no book, as while it is being matched. */
    public void removeOrder(int order) {
        depthIndex.onQuantityLowered(order, 0);
        int previous = orders.getLink(order, PREVIOUS_IN_LEVEL);
        int next = orders.getLink(order, NEXT_IN_LEVEL);
        if (isSampled(order) && previous != 0) {
            addToOrderCount(order, -ORDERS_PER_SAMPLE);
        }
        if (previous != next) {
            linkNeighbors(previous, next);
        } else if (previous != 0) {
            Instrument instrument = instruments.getInstrument(orders.getInstrumentIndex(order));
            runs.freeRun(instrument.getBook(orders.isBuy(order)), -previous);
        }
        orders.setLink(order, PREVIOUS_IN_LEVEL, 0);
        orders.setLink(order, NEXT_IN_LEVEL, 0);
    }

    /** Returns the order with the highest priority among the levels up to {@code maxKey}, or 0. */
    public int getFirstOrder(int book, long maxKey) {
        return levels.hasLevelUpTo(book, maxKey) ? levels.getOrder(levels.getBestLevel(book), FIRST_ORDER) : 0;
    }

    /**
     * Returns the order with the highest priority among the levels above {@code key} and up to {@code maxKey}, or 0.
     */
    public int getFirstOrderAbove(int book, long key, long maxKey) {
        return getFirstOrderOfRun(key < 0 ? levels.getBestLevel(book) : levels.findLevelAbove(book, key), maxKey);
    }

    public long getLevelKey(int order) {
        Instrument instrument = instruments.getInstrument(orders.getInstrumentIndex(order));
        return instrument.toRestingKey(orders.isBuy(order), orders.getPrice(order));
    }

    /** Returns the order that follows {@code order} in priority among the levels up to {@code maxKey}, or 0. */
    public int getNextOrder(int book, long maxKey, int order) {
        int next = orders.getLink(order, NEXT_IN_LEVEL);
        if (next > 0) {
            return next;
        }
        int nextRun = runs.getNextRun(-next);
        return getFirstOrderOfRun(nextRun != 0 ? nextRun : levels.findLevelAbove(book, levels.getKey(-next)), maxKey);
    }

    /** Tells whether an open order is in its book, and not in a run that has left it. It takes a walk to the end of the run. */
    public boolean isInBook(int order) {
        int link = order;
        while (link > 0) {
            link = orders.getLink(link, NEXT_IN_LEVEL);
        }
        return link != 0 && !runs.isDetached(-link);
    }

    /** Tells whether an open order is in the book of {@code otherOrder}, and not behind that. It takes a walk over the level's runs. */
    public boolean isAtOrBefore(int order, int otherOrder) {
        if (!isInBook(order)) {
            return false;
        }
        if (getLevelKey(order) != getLevelKey(otherOrder)) {
            return getLevelKey(order) < getLevelKey(otherOrder);
        }
        int link = order;
        while (link > 0 && link != otherOrder) {
            link = orders.getLink(link, NEXT_IN_LEVEL);
        }
        if (link == otherOrder) {
            return true;
        }
        int otherLink = otherOrder;
        while (otherLink > 0) {
            otherLink = orders.getLink(otherLink, NEXT_IN_LEVEL);
        }
        int run = runs.getNextRun(-link);
        while (run != 0 && run != -otherLink) {
            run = runs.getNextRun(run);
        }
        return run != 0;
    }

    /** Returns the run that {@code order} starts if a barrier covers all of it, or 0. */
    private int findCancelledRun(int order) {
        int run = -orders.getLink(order, PREVIOUS_IN_LEVEL);
        return run > 0
                        && runs.getHighestOrderId(run)
                                < barriers.findRunBarrier(
                                        runs.getSessionId(run), order, runs.hasGoodTillCancelOrder(run))
                ? run
                : 0;
    }

    /** Returns 0 for the first order of a level. */
    private int getPreviousInLevel(int order) {
        int previous = orders.getLink(order, PREVIOUS_IN_LEVEL);
        if (previous > 0) {
            return previous;
        }
        int previousRun = runs.getPreviousRun(-previous);
        return previousRun == 0 ? 0 : levels.getOrder(previousRun, LAST_ORDER);
    }

    private static boolean isSampled(int order) {
        return (Hashing.hash(order) & (ORDERS_PER_SAMPLE - 1)) == 0;
    }

    private int addToOrderCount(int order, int delta) {
        int slot = DepthIndex.toPairKey(orders.getInstrumentIndex(order), orders.isBuy(order));
        if (slot >= orderCounts.length) {
            orderCounts = Arrays.copyOf(orderCounts, 2 * slot);
        }
        orderCounts[slot] = Math.max(0, orderCounts[slot] + delta);
        return orderCounts[slot];
    }

    private int getFirstOrderOfRun(int run, long maxKey) {
        return run != 0 && levels.getKey(run) <= maxKey ? levels.getOrder(run, FIRST_ORDER) : 0;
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
