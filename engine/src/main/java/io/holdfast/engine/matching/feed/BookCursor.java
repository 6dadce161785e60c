package io.holdfast.engine.matching.feed;

import io.holdfast.engine.matching.book.Instruments;
import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.order.Instrument;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.IntPredicate;

/** Visits each instrument, and then its orders that the feed shows, in priority. The books must not change meanwhile. */
final class BookCursor {
    private final Instruments instruments;
    private final OrderBooks books;
    private final IntPredicate isInvisible;
    private int instrumentIndex;
    private boolean isBuy;
    private int book;
    private int order;

    BookCursor(Instruments instruments, OrderBooks books, IntPredicate isInvisible) {
        this.instruments = instruments;
        this.books = books;
        this.isInvisible = isInvisible;
    }

    /** Returns true at the end. */
    boolean visitBooks(long maxStepCount, Consumer<Instrument> instrumentVisitor, IntConsumer orderVisitor) {
        for (long stepCount = 0; stepCount < maxStepCount; stepCount++) {
            if (order != 0) {
                if (!isInvisible.test(order)) {
                    orderVisitor.accept(order);
                }
                order = books.getNextOrder(book, Long.MAX_VALUE, order);
            } else if (isBuy) {
                startSide(/* isBuySide= */ false);
            } else if (instrumentIndex == instruments.getCount()) {
                return true;
            } else if (!instruments.isSuperseded(++instrumentIndex)) {
                instrumentVisitor.accept(instruments.getInstrument(instrumentIndex));
                startSide(/* isBuySide= */ true);
            }
        }
        return false;
    }

    private void startSide(boolean isBuySide) {
        isBuy = isBuySide;
        book = instruments.getInstrument(instrumentIndex).getBook(isBuy);
        order = books.getFirstOrder(book, Long.MAX_VALUE);
    }
}
