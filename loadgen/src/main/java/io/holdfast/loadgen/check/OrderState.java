package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.options.LoadOptions;
import org.jspecify.annotations.Nullable;

/** An accepted order, as its requests and the reports so far describe it. */
final class OrderState {
    private static final int CENTITICKS_PER_TICK = 100;

    final int requestIndex;
    final int acknowledgementIndex;
    final int orderIdHash;
    final int symbol;
    final byte side;
    final byte timeInForce;
    final boolean isMarket;
    final boolean isPostOnly;
    final int minQuantity;
    final int expireDate;

    /** Null without a MaxFloor. */
    final @Nullable Peak peak;

    /** The new order or the last accepted replace. */
    int termsRequestIndex;

    /** The last accepted request of any type. The order cannot have finished before that was sent. */
    int lastRequestIndex;

    /** Its later cancels are refused too, until its instrument is resumed. */
    boolean hasQuarantinedCancel;

    int currentClOrdId;
    int quantity;
    int priceTicks;
    int cumulativeQuantity;
    byte status = Codes.NEW;
    byte fieldSet;
    private long notionalTicks;

    OrderState(Event request, Event acknowledgement) {
        requestIndex = request.getIndex();
        acknowledgementIndex = acknowledgement.getIndex();
        orderIdHash = acknowledgement.getOrderIdHash();
        symbol = request.getSymbol();
        side = request.getSide();
        // An order that reuses the ClOrdID of a good-till-date one has no ExpireDate, so it is sent without a
        // TimeInForce.
        boolean hasNoTimeInForce = request.getTimeInForce() == Codes.GOOD_TILL_DATE && request.getExpireDate() == 0;
        timeInForce = hasNoTimeInForce ? Codes.DAY : request.getTimeInForce();
        isMarket = request.getOrdType() == Codes.MARKET;
        isPostOnly = request.isPostOnly();
        minQuantity = request.getMinQuantity();
        expireDate = request.getExpireDate();
        peak = request.getMaxFloor() == 0 ? null : new Peak(request);
        applyTerms(request);
    }

    /** Takes the ClOrdID, quantity and price of a new order or a replace, which ends the order at CumQty or less. */
    void applyTerms(Event request) {
        if (peak != null && (request.getPriceTicks() != priceTicks || request.getOrderQuantity() >= quantity)) {
            peak.refill();
        }
        termsRequestIndex = request.getIndex();
        currentClOrdId = request.getClOrdId();
        quantity = Math.max(request.getOrderQuantity(), cumulativeQuantity);
        priceTicks = request.getPriceTicks();
        fieldSet = request.getFieldSet() == 0 ? fieldSet : request.getFieldSet();
        if (quantity == cumulativeQuantity) {
            status = Codes.FILLED;
        }
    }

    void applyFill(Event fill) {
        if (peak != null) {
            peak.applyFill(fill);
        }
        cumulativeQuantity += fill.getLastQuantity();
        notionalTicks += (long) fill.getLastQuantity() * fill.getPriceTicks();
        status = cumulativeQuantity >= quantity ? Codes.FILLED : Codes.PARTIALLY_FILLED;
    }

    /** The quantity does not return to the book, so a finished order keeps its status. */
    void removeFill(Event tradeCancel) {
        quantity -= tradeCancel.getLastQuantity();
        cumulativeQuantity -= tradeCancel.getLastQuantity();
        notionalTicks -= (long) tradeCancel.getLastQuantity() * tradeCancel.getPriceTicks();
        if (isOpen() && cumulativeQuantity == 0) {
            status = Codes.NEW;
        }
    }

    boolean isOpen() {
        return Codes.isOpen(status);
    }

    boolean isImmediate() {
        return isMarket || timeInForce == Codes.IMMEDIATE_OR_CANCEL || timeInForce == Codes.FILL_OR_KILL;
    }

    boolean allowsPrice(int fillPriceTicks) {
        return fillPriceTicks > 0
                && (isMarket || (side == Codes.BUY ? fillPriceTicks <= priceTicks : fillPriceTicks >= priceTicks));
    }

    int getLeavesQuantity() {
        return isOpen() ? quantity - cumulativeQuantity : 0;
    }

    boolean mayExpire() {
        return timeInForce == Codes.GOOD_TILL_DATE
                ? expireDate != LoadOptions.DISTANT_EXPIRE_DATE
                : timeInForce == Codes.DAY;
    }

    boolean isGoodTillCancelOrDate() {
        return timeInForce == Codes.GOOD_TILL_CANCEL || timeInForce == Codes.GOOD_TILL_DATE;
    }

    int getVisibleQuantity() {
        return peak == null ? getLeavesQuantity() : peak.getVisibleQuantity(getLeavesQuantity());
    }

    boolean hasOrderIdOf(Event report) {
        return report.getOrderIdHash() == orderIdHash;
    }

    boolean hasSymbolAndSideOf(Event event) {
        return event.getSymbol() == symbol && event.getSide() == side;
    }

    /** Returns true if the quantities and the average price of {@code report} are this order's. */
    boolean isDescribedBy(Event report) {
        long averagePrice = cumulativeQuantity == 0 ? 0 : notionalTicks * CENTITICKS_PER_TICK / cumulativeQuantity;
        return report.getOrderQuantity() == quantity
                && report.getCumulativeQuantity() == cumulativeQuantity
                && report.getLeavesQuantity() == getLeavesQuantity()
                && Math.abs(report.getAveragePriceCentiticks() - averagePrice) <= 1;
    }

    @Override
    public String toString() {
        return "order #%d has 11=#%d 39=%c 38=%d 14=%d 151=%d"
                .formatted(
                        requestIndex, currentClOrdId, (char) status, quantity, cumulativeQuantity, getLeavesQuantity());
    }
}
