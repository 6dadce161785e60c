package io.holdfast.engine.matching;

import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.jspecify.annotations.Nullable;

/** Returns the first reason to refuse a request, or NONE. {@code instrument} is null for an unknown symbol. */
final class RequestValidator {
    private final MatchingState state;
    private final Orders orders;
    private final SessionPolicies policies;

    RequestValidator(MatchingState state) {
        this.state = state;
        this.orders = state.orders;
        this.policies = state.policies;
    }

    Reason validateNewOrder(Request request, @Nullable Instrument instrument) {
        Reason reason = validateSender(request);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (instrument == null) {
            return Reason.UNKNOWN_SYMBOL;
        }
        if (!FixCodes.isSupportedSide(request.side)) {
            return Reason.UNSUPPORTED_SIDE;
        }
        if (request.orderType == OrderType.NONE) {
            return Reason.UNSUPPORTED_ORDER_TYPE;
        }
        if (request.hasUnknownTimeInForce) {
            return Reason.UNSUPPORTED_TIME_IN_FORCE;
        }
        reason = validateTerms(request, instrument);
        return reason == Reason.NONE && request.isRestingOrder() && state.isAtOpenOrderLimit(request.sessionId)
                ? Reason.OPEN_ORDER_LIMIT
                : reason;
    }

    /** Validates a cancel or a replace of {@code order}, which is 0 if OrigClOrdID names none. */
    Reason validateAmendment(Request request, int order) {
        Reason reason = validateSender(request);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (order == 0) {
            return Reason.UNKNOWN_ORDER;
        }
        if (!orders.isOpen(order)) {
            return Reason.ORDER_NOT_OPEN;
        }
        Instrument instrument = request.instrument;
        if (request.side != orders.getSide(order)
                || instrument == null
                || instrument.index() != orders.getInstrumentIndex(order)) {
            return Reason.ORDER_MISMATCH;
        }
        if (request.type == RequestType.CANCEL) {
            return Reason.NONE;
        }
        if (request.orderType != OrderType.LIMIT) {
            return Reason.UNSUPPORTED_ORDER_TYPE;
        }
        reason = validateTerms(request, instrument);
        return reason == Reason.NONE && request.quantity <= orders.getFilledQuantity(order)
                ? Reason.QUANTITY_NOT_ABOVE_FILLED
                : reason;
    }

    Reason validateMassRequest(Request request, @Nullable Instrument instrument) {
        Reason reason = validateSender(request);
        if (reason != Reason.NONE) {
            return reason;
        }
        if (instrument == null && !request.symbol.isEmpty()) {
            return Reason.UNKNOWN_SYMBOL;
        }
        return request.side == FixCodes.BOTH_SIDES || FixCodes.isSupportedSide(request.side)
                ? Reason.NONE
                : Reason.UNSUPPORTED_SIDE;
    }

    private Reason validateSender(Request request) {
        if (request.refusal != Reason.NONE) {
            return request.refusal;
        }
        if (request.type != RequestType.MASS_STATUS && policies.isDropCopy(request.sessionId)) {
            return Reason.READ_ONLY_SESSION;
        }
        // A request that only reduces exposure is also applied on a disabled session.
        if (request.type != RequestType.NEW_ORDER && request.type != RequestType.REPLACE) {
            return Reason.NONE;
        }
        return policies.isEnabled(request.sessionId) ? Reason.NONE : Reason.SESSION_DISABLED;
    }

    private Reason validateTerms(Request request, Instrument instrument) {
        if (instrument.halted()) {
            return Reason.INSTRUMENT_HALTED;
        }
        if (!instrument.isValidQuantity(request.quantity)) {
            return Reason.INVALID_QUANTITY;
        }
        if (request.orderType == OrderType.LIMIT && !instrument.isValidPrice(request.price)) {
            return Reason.INVALID_PRICE;
        }
        if (policies.exceedsQuantityLimit(request.sessionId, request.quantity)) {
            return Reason.QUANTITY_LIMIT;
        }
        return policies.exceedsNotionalLimit(request.sessionId, request.price, request.quantity)
                ? Reason.NOTIONAL_LIMIT
                : Reason.NONE;
    }
}
