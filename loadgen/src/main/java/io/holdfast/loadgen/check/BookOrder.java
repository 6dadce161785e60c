package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One order of a {@link BookChecker}. */
final class BookOrder {
    /** Market orders first, then by price, then by time. */
    static final Comparator<BookOrder> PRIORITY = Comparator.<BookOrder>comparingLong(order -> -order.getSignedLimit())
            .thenComparingLong(order -> order.priorityExecId);

    final boolean isBuy;
    boolean isMarket;

    /** The reports do not show when it joins the book. */
    boolean isAuctionOnly;

    int priceTicks;
    int leavesQuantity;
    long priorityExecId;

    /** Of the last report that proves the order to be live. A bulk cancel takes effect some time before its report. */
    long lastLiveExecId;

    /** Null without a MaxFloor. */
    private @Nullable Peak peak;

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

    void applyFill(Event fill) {
        if (peak != null && peak.applyFill(fill)) {
            priorityExecId = fill.getExecId();
        }
    }

    /** Takes the acknowledgement of a new order or a replace. */
    void applyRequest(Event request, Event report) {
        if (request.getPriceTicks() != priceTicks || report.getLeavesQuantity() >= leavesQuantity) {
            priorityExecId = report.getExecId();
            if (peak != null) {
                peak.refill();
            } else if (request.getMaxFloor() != 0) {
                peak = new Peak(request);
            }
        }
        isAuctionOnly = Codes.isAuctionOnly(request.getTimeInForce());
        isMarket = request.getOrdType() == Codes.MARKET;
        priceTicks = request.getPriceTicks();
    }
}
