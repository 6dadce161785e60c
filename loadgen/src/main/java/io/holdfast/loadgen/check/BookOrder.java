package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.Comparator;

/** One order of a {@link BookChecker}. */
final class BookOrder {
    /** Market orders first, then by price, then by time. */
    static final Comparator<BookOrder> PRIORITY = Comparator.<BookOrder>comparingLong(order -> -order.getSignedLimit())
            .thenComparingLong(order -> order.priorityExecId);

    final boolean isBuy;
    boolean isMarket;
    int priceTicks;
    int leavesQuantity;
    long priorityExecId;

    /** Of the last report that proves the order to be live. A bulk cancel takes effect some time before its report. */
    long lastLiveExecId;

    BookOrder(boolean isBuy) {
        this.isBuy = isBuy;
    }

    /** That of a sell is negated, so two orders cross if their sum is not negative. */
    long getSignedLimit() {
        return isMarket ? Integer.MAX_VALUE : (isBuy ? priceTicks : -priceTicks);
    }

    boolean allowsPrice(int ticks) {
        return getSignedLimit() >= (isBuy ? ticks : -ticks);
    }

    /** Takes the acknowledgement of a new order or a replace. */
    void applyRequest(Event request, Event report) {
        if (request.getPriceTicks() != priceTicks || report.getLeavesQuantity() >= leavesQuantity) {
            priorityExecId = report.getExecId();
        }
        isMarket = request.getOrdType() == Codes.MARKET;
        priceTicks = request.getPriceTicks();
    }
}
