package io.holdfast.engine.matching;

import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.engine.matching.controls.SessionPolicies;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.jspecify.annotations.Nullable;

/** Returns the first reason to refuse a request, or NONE. {@code instrument} is null for an unknown symbol. */
final class RequestValidator {
    private final MatchingState state;
    private final Orders orders;
    private final SessionPolicies policies;
    private final StorageQuota quota;

    RequestValidator(MatchingState state, StorageQuota quota) {
        this.quota = quota;
        this.state = state;
        this.orders = state.orders;
        this.policies = state.policies;
    }

    Reason validateNewOrder(Request request, @Nullable Instrument instrument) {
        Reason reason = validateSender(request, /* allowsDisabledSession= */ false);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (instrument == null) {
            return request.hasInstrumentMismatch ? Reason.INSTRUMENT_MISMATCH : Reason.UNKNOWN_SYMBOL;
        }
        if (!FixCodes.isSupportedSide(request.side)) {
            return Reason.UNSUPPORTED_SIDE;
        }
        if (request.orderType == OrderType.NONE) {
            return Reason.UNSUPPORTED_ORDER_TYPE;
        }
        if (request.hasUnknownTimeInForce || (request.isAuctionOnly() && !state.rules.hasAuctions())) {
            return Reason.UNSUPPORTED_TIME_IN_FORCE;
        }
        reason = validateTerms(request, instrument, request.isAuctionOnly());
        if (reason != Reason.NONE) {
            return reason;
        }
        if (request.isRestingOrder() && state.isAtOpenOrderLimit(request.sessionId)) {
            return Reason.OPEN_ORDER_LIMIT;
        }
        // Nothing bounds the price of a market order that waits for an uncross.
        if (request.orderType == OrderType.MARKET
                && request.isRestingOrder()
                && state.firms.hasExecutedLimit(request.sessionId)) {
            return Reason.FIRM_EXECUTED_LIMIT;
        }
        return state.firms.findExceededLimit(request, 0);
    }

    /** Validates a cancel or a replace of {@code order}, which is 0 if OrigClOrdID names none. */
    Reason validateAmendment(Request request, int order) {
        boolean endsOrder = request.type == RequestType.CANCEL || isReplaceToFilledQuantity(request, order);
        Reason reason = validateSender(request, endsOrder);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (order == 0) {
            return Reason.UNKNOWN_ORDER;
        }
        if (request.namesOtherOrderId(orders.getOrderId(order))) {
            return Reason.ORDER_ID_MISMATCH;
        }
        if (!orders.isOpen(order)) {
            return Reason.ORDER_NOT_OPEN;
        }
        if (state.positions.isSentAfter(request, orders.getClOrdId(order), order)) {
            return Reason.ORDER_REPLACED_LATER;
        }
        Instrument instrument = request.instrument;
        if (request.side != orders.getSide(order)
                || instrument == null
                || instrument.index() != orders.getInstrumentIndex(order)) {
            return request.hasInstrumentMismatch ? Reason.INSTRUMENT_MISMATCH : Reason.ORDER_MISMATCH;
        }
        if (state.allocation.containsOrder(order)) {
            return Reason.FILLED_BY_UNCROSS;
        }
        return request.type == RequestType.CANCEL
                ? Reason.NONE
                : validateReplace(request, order, instrument, endsOrder);
    }

    private boolean isReplaceToFilledQuantity(Request request, int order) {
        return order != 0
                && request.quantity <= orders.getFilledQuantity(order)
                && request.quantity > 0
                && state.rules.isVersion2Active();
    }

    /** Like a cancel, a replace that ends its order is subject to no halt, limit or budget. */
    private Reason validateReplace(Request request, int order, Instrument instrument, boolean endsOrder) {
        if (request.orderType != OrderType.LIMIT || orders.isMarketOrder(order)) {
            return Reason.UNSUPPORTED_ORDER_TYPE;
        }
        if (!request.keepsTimeInForce
                && (request.hasUnknownTimeInForce || request.timeInForce.value() != orders.getTimeInForceValue(order))
                && state.rules.isVersion2Active()) {
            return Reason.TIME_IN_FORCE_MISMATCH;
        }
        if (!orders.hasRoomForAttributes(order, request)) {
            return Reason.REGULATORY_FIELDS_LIMIT;
        }
        if (endsOrder) {
            boolean keepsPrice = request.price == orders.getPrice(order) && state.rules.isVersion4Active();
            return keepsPrice || instrument.isValidPrice(request.price) ? Reason.NONE : Reason.INVALID_PRICE;
        }
        Reason reason = validateTerms(request, instrument, orders.getOnlyAuction(order) != AuctionKind.NONE);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (request.quantity <= orders.getFilledQuantity(order)) {
            return Reason.QUANTITY_NOT_ABOVE_FILLED;
        }
        return state.firms.findExceededLimit(request, order);
    }

    Reason validateMassRequest(Request request, @Nullable Instrument instrument) {
        Reason reason =
                validateSender(request, request.type == RequestType.MASS_CANCEL || !state.rules.isVersion2Active());
        if (reason != Reason.NONE) {
            return reason;
        }
        if (instrument == null && (!request.symbol.isEmpty() || request.hasInstrumentMismatch)) {
            return request.hasInstrumentMismatch ? Reason.INSTRUMENT_MISMATCH : Reason.UNKNOWN_SYMBOL;
        }
        if (request.side != FixCodes.BOTH_SIDES && !FixCodes.isSupportedSide(request.side)) {
            return Reason.UNSUPPORTED_SIDE;
        }
        // A mass status stores a report for each order, and the budget reserves room only for their cancels.
        return request.type == RequestType.MASS_STATUS && quota.isRestricted(request.sessionId)
                ? Reason.STORAGE_BUDGET
                : Reason.NONE;
    }

    /** Validates a request for a TradingSessionStatus, a SecurityStatus or a SecurityList, which any session may send. */
    Reason validateMarketRequest(Request request) {
        if (request.refusal != Reason.NONE) {
            return request.refusal;
        }
        if (request.isTruncated || state.texts.isFull()) {
            return Reason.CAPACITY_EXHAUSTED;
        }
        if (request.instrument == null && (request.type == RequestType.SECURITY_STATUS || !request.symbol.isEmpty())) {
            return Reason.UNKNOWN_SYMBOL;
        }
        if (request.type == RequestType.SECURITY_LIST
                && request.instrument != null
                && request.instrument.isDelisted()) {
            return Reason.UNKNOWN_SYMBOL;
        }
        boolean mayHaveManyAnswers = request.side == MarketStatus.SUBSCRIBE
                || (request.type == RequestType.SECURITY_LIST && request.instrument == null);
        return mayHaveManyAnswers && quota.isRestricted(request.sessionId) ? Reason.STORAGE_BUDGET : Reason.NONE;
    }

    /** A request that only reduces exposure is also applied on a disabled session. */
    private Reason validateSender(Request request, boolean allowsDisabledSession) {
        boolean isWaivable = (request.refusal == Reason.STORAGE_BUDGET && state.rules.isVersion3Active())
                || (request.refusal == Reason.THROTTLED
                        && request.type == RequestType.REPLACE
                        && state.rules.isVersion4Active());
        if (request.refusal != Reason.NONE && !(isWaivable && allowsDisabledSession)) {
            return request.refusal;
        }
        if (request.type != RequestType.MASS_STATUS && policies.isDropCopy(request.sessionId)) {
            return Reason.READ_ONLY_SESSION;
        }
        return allowsDisabledSession || policies.isEnabled(request.sessionId) ? Reason.NONE : Reason.SESSION_DISABLED;
    }

    private Reason validateTerms(Request request, Instrument instrument, boolean isAuctionOnly) {
        if (policies.isFirmBlocked(request.sessionId)) {
            return Reason.FIRM_BLOCKED;
        }
        if (!state.hours.isOpen() || state.hours.isCloseDeferred()) {
            return Reason.VENUE_CLOSED;
        }
        if (instrument.halted()) {
            return instrument.isDelisted() ? Reason.INSTRUMENT_DELISTED : Reason.INSTRUMENT_HALTED;
        }
        if (instrument.isInAuction() && state.auctionTable.getPrice(instrument.index()) != 0) {
            return Reason.AUCTION_UNCROSSING;
        }
        if (instrument.isInAuction() && request.isImmediate()) {
            return Reason.IMMEDIATE_ORDER_IN_AUCTION;
        }
        if (!instrument.isValidQuantity(request.quantity)) {
            return Reason.INVALID_QUANTITY;
        }
        if (request.orderType == OrderType.LIMIT && !instrument.isValidPrice(request.price)) {
            return Reason.INVALID_PRICE;
        }
        if (request.orderType == OrderType.LIMIT
                && !instrument.isInAuction()
                && !isAuctionOnly
                && state.bands.isBeyondBand(instrument, request.side == FixCodes.BUY, request.price)) {
            return Reason.OUTSIDE_PRICE_BAND;
        }
        if (policies.exceedsQuantityLimit(request.sessionId, request.quantity)) {
            return Reason.QUANTITY_LIMIT;
        }
        if (policies.exceedsNotionalLimit(request.sessionId, request.price, request.quantity)) {
            return Reason.NOTIONAL_LIMIT;
        }
        return quota.isRestricted(request.sessionId) ? Reason.STORAGE_BUDGET : Reason.NONE;
    }
}
