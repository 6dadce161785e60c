package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import java.util.Objects;

/** Lists the price levels of one instrument in pages. It changes no state, and keeps none between two pages. */
public final class BookLister {
    /** Receives the fields of a BookLevel. */
    public interface LevelSink {
        void onLevel(boolean isBuy, long price, long quantity, boolean isContinuation);
    }

    /** A level is one item of the page, so it counts as this many orders. */
    private static final int VISITS_PER_LEVEL = 8;

    private final MatchingState state;
    private final Orders orders;
    private final Instrument instrument;
    private final LevelSink sink;
    private int remainingVisitCount;

    BookLister(MatchingState state, Instrument instrument, int maxVisitCount, LevelSink sink) {
        this.state = state;
        this.orders = state.orders;
        this.instrument = instrument;
        this.sink = sink;
        remainingVisitCount = maxVisitCount;
    }

    /**
     * Lists one page, and returns the next cursor or 0. A level whose next order has changed since the previous page starts again.
     *
     * @param isBuy unless {@code cursor} is 0, that of the last level of the previous page, as is {@code price}
     */
    public long listPage(long cursor, boolean isBuy, long price) {
        long nextCursor;
        if (cursor == 0) {
            nextCursor = listSide(/* isBuy= */ true);
        } else if (isValidCursor(cursor, isBuy, price)) {
            nextCursor = listLevels(isBuy, (int) cursor, /* isContinuation= */ true);
        } else {
            sink.onLevel(isBuy, price, 0, /* isContinuation= */ false);
            int order = state.books.getFirstOrderAbove(
                    instrument.getBook(isBuy), instrument.toRestingKey(isBuy, price) - 1, Long.MAX_VALUE);
            nextCursor = listLevels(isBuy, order, /* isContinuation= */ false);
        }
        return nextCursor == 0 && (cursor == 0 || isBuy) ? listSide(/* isBuy= */ false) : nextCursor;
    }

    private long listSide(boolean isBuy) {
        return listLevels(
                isBuy,
                state.books.getFirstOrder(instrument.getBook(isBuy), Long.MAX_VALUE),
                /* isContinuation= */ false);
    }

    private long listLevels(boolean isBuy, int firstOrder, boolean isContinuation) {
        for (int order = firstOrder; order != 0; remainingVisitCount -= VISITS_PER_LEVEL) {
            boolean continuesLevel = isContinuation && order == firstOrder;
            long price = orders.getPrice(order);
            long quantity = 0;
            for (; order != 0 && orders.getPrice(order) == price; remainingVisitCount--) {
                if (remainingVisitCount <= 0) {
                    sink.onLevel(isBuy, price, quantity, continuesLevel);
                    return toCursor(order);
                }
                if (!state.barriers.isCancelled(orders.getSessionId(order), order)) {
                    quantity += orders.getLeavesQuantity(order);
                }
                order = state.books.getNextOrder(instrument.getBook(isBuy), Long.MAX_VALUE, order);
            }
            sink.onLevel(isBuy, price, quantity, continuesLevel);
        }
        return 0;
    }

    private boolean isValidCursor(long cursor, boolean isBuy, long price) {
        int order = (int) cursor;
        return orders.isAllocated(order)
                && orders.isOpen(order)
                && toCursor(order) == cursor
                && orders.getInstrumentIndex(order) == instrument.index()
                && orders.isBuy(order) == isBuy
                && orders.getPrice(order) == price
                && state.books.isInBook(order);
    }

    /** A handle may be used again, and a replace or a trade may move its order within the level. The upper half detects that. */
    private long toCursor(int order) {
        int hash = Objects.hash(orders.getOrderId(order), orders.getClOrdId(order), orders.getFilledQuantity(order));
        return (long) (hash & Integer.MAX_VALUE) << Integer.SIZE | order;
    }
}
