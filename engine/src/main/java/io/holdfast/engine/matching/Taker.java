package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.PriceBands;
import io.holdfast.engine.matching.book.StaticBands;
import io.holdfast.engine.matching.controls.SessionPolicies;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.protocol.sbe.SelfTradePolicy;

/**
 * The incoming order that is being matched, and the resting orders of the other side, the makers, that it may reach.
 */
final class Taker {
    /** 0 between two takers. */
    int order;

    int sessionId;
    int firmId;
    boolean isMarketOrder;
    /** Unless this much can trade at once, nothing does: all of a fill-or-kill order, the MinQty, or 0. */
    int minQuantity;

    boolean checksNotionalAtFills;

    /** A fill at a higher price could exceed the firm's daily limit. */
    long maxFirmPrice;

    SelfTradePolicy selfTradePolicy = SelfTradePolicy.ALLOW;
    boolean isMakerBuy;
    int makerBook;
    long maxMakerKey;

    /** The count of {@link #minQuantity} omits the makers with a lower key. */
    long minMakerKey;

    private long unconfinedMaxMakerKey;

    /** The price band at the taker's arrival applies to all its fills. */
    boolean hasBand;

    // The static band, which has every price for an instrument without one.
    long minStaticPrice;
    long maxStaticPrice;

    /** The taker has counted its quantity within the static band, and starts no auction. */
    boolean isConfinedToStaticBand;

    private final StaticBands staticBands;
    private final Orders orders;
    private final SessionPolicies policies;
    private final PriceBands bands;

    Taker(Orders orders, SessionPolicies policies, PriceBands bands, StaticBands staticBands) {
        this.staticBands = staticBands;
        this.bands = bands;
        this.orders = orders;
        this.policies = policies;
    }

    void setOrder(int sessionId, int order, Instrument instrument) {
        this.order = order;
        this.sessionId = sessionId;
        firmId = policies.getFirmId(sessionId);
        isMarketOrder = orders.isMarketOrder(order);
        minQuantity = orders.isFillOrKill(order)
                ? orders.getQuantity(order)
                : orders.getExtendedTerms(order).minQuantity();
        selfTradePolicy = policies.getSelfTradePolicy(sessionId);
        isMakerBuy = !orders.isBuy(order);
        makerBook = instrument.getBook(isMakerBuy);
        hasBand = instrument.hasBand();
        boolean hasStaticBand = staticBands.hasBand(instrument.index());
        minStaticPrice = hasStaticBand ? staticBands.getLimit(instrument, false) : 0;
        maxStaticPrice = hasStaticBand ? staticBands.getLimit(instrument, true) : Long.MAX_VALUE;
        isConfinedToStaticBand = false;
        if (!isMarketOrder) {
            maxMakerKey = instrument.toLevelKey(isMakerBuy, orders.getPrice(order));
        } else {
            maxMakerKey = hasBand
                    ? instrument.toLevelKey(isMakerBuy, bands.getLimit(instrument, !isMakerBuy))
                    : Long.MAX_VALUE;
        }
    }

    void endConfinement() {
        if (isConfinedToStaticBand) {
            isConfinedToStaticBand = false;
            maxMakerKey = unconfinedMaxMakerKey;
        }
    }

    void confineToStaticBand(Instrument instrument) {
        if (minStaticPrice != 0) {
            isConfinedToStaticBand = true;
            unconfinedMaxMakerKey = maxMakerKey;
            maxMakerKey = Math.min(
                    maxMakerKey, instrument.toLevelKey(isMakerBuy, isMakerBuy ? minStaticPrice : maxStaticPrice));
        }
    }

    boolean isOutsideStaticBand(long price) {
        return price < minStaticPrice || price > maxStaticPrice;
    }

    int getQuantity() {
        return orders.getQuantity(order);
    }

    /** Tells whether the taker's policy forbids a trade with an order of {@code makerSessionId}. */
    boolean isSelfTrade(int makerSessionId) {
        return selfTradePolicy != SelfTradePolicy.ALLOW && policies.getFirmId(makerSessionId) == firmId;
    }

    boolean stopsAtOwnOrder() {
        return selfTradePolicy != SelfTradePolicy.ALLOW && selfTradePolicy != SelfTradePolicy.CANCEL_RESTING;
    }
}
