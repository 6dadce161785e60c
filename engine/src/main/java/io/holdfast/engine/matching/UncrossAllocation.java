package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/**
 * The orders that an uncross of several entries has yet to fill: on each side, those up to a last one, which alone may keep a
 * remainder. Their trades precede every later cancel. See journal/decisions/uncross-allocation.md.
 */
final class UncrossAllocation {
    private static final int INSTRUMENT_INDEX = 0;
    private static final int LAST_BUY_ORDER = 1;
    private static final int LAST_SELL_ORDER = 2;

    /** The last order of one side if it keeps a remainder, or 0. */
    private static final int PARTLY_FILLED_ORDER = 3;

    private static final int COLUMN_COUNT = 4;

    private final LongTable table;
    private final Orders orders;
    private final OrderBooks books;

    /** A copy of its cell, because every request tests it. */
    private int instrumentIndex;

    UncrossAllocation(StateMemory memory, Orders orders, OrderBooks books) {
        this.table = new LongTable(memory, "matching.uncrossAllocation", COLUMN_COUNT);
        this.orders = orders;
        this.books = books;
        instrumentIndex = (int) table.getValue(0, INSTRUMENT_INDEX);
    }

    boolean isActive() {
        return instrumentIndex != 0;
    }

    int getInstrumentIndex() {
        return instrumentIndex;
    }

    /** No order up to {@code lastBuyOrder} or {@code lastSellOrder} may be logically cancelled. */
    void setAllocation(int newInstrumentIndex, int lastBuyOrder, int lastSellOrder, int partlyFilledOrder) {
        instrumentIndex = newInstrumentIndex;
        table.setValue(0, INSTRUMENT_INDEX, newInstrumentIndex);
        table.setValue(0, LAST_BUY_ORDER, lastBuyOrder);
        table.setValue(0, LAST_SELL_ORDER, lastSellOrder);
        table.setValue(0, PARTLY_FILLED_ORDER, partlyFilledOrder);
    }

    void clearAllocation() {
        if (isActive()) {
            setAllocation(0, 0, 0, 0);
        }
    }

    boolean leavesRemainderOf(int order) {
        return order != 0 && order == table.getValue(0, PARTLY_FILLED_ORDER);
    }

    boolean isLastOrder(int order) {
        return isActive() && order != 0 && order == getLastOrder(orders.isBuy(order));
    }

    /** Like {@link #containsOrder}, in constant time, and true for some other orders. */
    boolean mayContainOrder(int order) {
        return isActive() && orders.getInstrumentIndex(order) == instrumentIndex && orders.isOpen(order);
    }

    boolean containsOrder(int order) {
        return mayContainOrder(order) && books.isAtOrBefore(order, getLastOrder(orders.isBuy(order)));
    }

    private int getLastOrder(boolean isBuy) {
        return (int) table.getValue(0, isBuy ? LAST_BUY_ORDER : LAST_SELL_ORDER);
    }
}
