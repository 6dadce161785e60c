package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.ExtendedTerms;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.protocol.sbe.Reason;

/** Returns the reason to refuse an otherwise valid request for its {@link ExtendedTerms}, or NONE. */
final class TermsValidator {
    /** Bounds the fills that one resting order adds to the work of an incoming one. */
    static final int MAX_SLICE_COUNT = 1000;

    private final MatchingState state;
    private final Orders orders;

    TermsValidator(MatchingState state) {
        this.state = state;
        this.orders = state.orders;
    }

    Reason validateNewOrder(Request request, ExtendedTerms terms, Instrument instrument) {
        if (terms.expireEpochDay() != 0 && terms.expireEpochDay() < state.hours.getTradeEpochDay()) {
            return Reason.EXPIRE_DATE_PASSED;
        }
        if (terms.maxFloor() % instrument.lotSize() != 0) {
            return Reason.INVALID_MAX_FLOOR;
        }
        return validateResting(request, terms, instrument);
    }

    /** A replace may repeat its order's terms or leave them out. A MaxFloor that hides nothing suits a plain order. */
    Reason validateReplace(Request request, int order, Instrument instrument) {
        ExtendedTerms current = orders.getExtendedTerms(order);
        ExtendedTerms requested = ExtendedTerms.readTerms(request);
        boolean keepsMaxFloor = requested.maxFloor() == 0
                || requested.maxFloor() == current.maxFloor()
                || (current.maxFloor() == 0 && requested.maxFloor() >= request.quantity);
        boolean keepsExpireDate = requested.expireEpochDay() == current.expireEpochDay()
                || (requested.expireEpochDay() == 0 && request.keepsTimeInForce);
        if (!keepsMaxFloor || !keepsExpireDate || (requested.isPostOnly() && !current.isPostOnly())) {
            return Reason.ORDER_TERMS_MISMATCH;
        }
        return request.quantity <= orders.getFilledQuantity(order)
                ? Reason.NONE
                : validateResting(request, current, instrument);
    }

    private Reason validateResting(Request request, ExtendedTerms terms, Instrument instrument) {
        if (terms.maxFloor() != 0 && request.quantity > (long) terms.maxFloor() * MAX_SLICE_COUNT) {
            return Reason.INVALID_MAX_FLOOR;
        }
        return terms.isPostOnly() && !instrument.isInAuction() && crossesLiveOrder(request, instrument)
                ? Reason.POST_ONLY_WOULD_TRADE
                : Reason.NONE;
    }

    /** Like a taker, it takes the cancelled orders that it passes out of the book, so each is passed only once. */
    private boolean crossesLiveOrder(Request request, Instrument instrument) {
        boolean isMakerBuy = request.side != FixCodes.BUY;
        int book = instrument.getBook(isMakerBuy);
        long maxKey = instrument.toLevelKey(isMakerBuy, request.price);
        int maker = state.books.getFirstOrder(book, maxKey);
        while (maker != 0 && state.barriers.isCancelled(orders.getSessionId(maker), maker)) {
            maker = state.books.removeCancelledOrders(book, maxKey, maker);
        }
        return maker != 0;
    }
}
