package io.holdfast.engine.matching;

import io.holdfast.engine.matching.clordid.ClOrdIdRecorder;
import io.holdfast.engine.matching.clordid.ClOrdIdResolver;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.order.ExtendedTerms;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Validates, applies and answers the requests that change orders. It leaves an order that may trade with the matcher. */
final class OrderCommands {
    private final MatchingState state;
    private final ClOrdIdResolver resolver;
    private final ClOrdIdRecorder recorder;
    private final RequestValidator validator;
    private final TermsValidator termsValidator;
    private final Icebergs icebergs;
    private final OrderCloser closer;
    private final OrderMatcher matcher;
    private final SweepScheduler sweeps;
    private final ReportWriter reports;
    private final Orders orders;
    private final ClOrdIds clOrdIds;
    final OvertakenMassCancel overtakenMassCancel;

    OrderCommands(
            MatchingState state,
            ClOrdIdResolver resolver,
            ClOrdIdRecorder recorder,
            RequestValidator validator,
            OrderCloser closer,
            OrderMatcher matcher,
            SweepScheduler sweeps,
            ReportWriter reports) {
        this.state = state;
        this.resolver = resolver;
        this.recorder = recorder;
        this.validator = validator;
        this.closer = closer;
        this.matcher = matcher;
        this.sweeps = sweeps;
        this.reports = reports;
        termsValidator = new TermsValidator(state);
        icebergs = new Icebergs(state);
        orders = state.orders;
        clOrdIds = state.clOrdIds;
        overtakenMassCancel = new OvertakenMassCancel(state, closer);
    }

    void handleNewOrder(Request request) {
        if (request.isFromEarlierDay) {
            refuseUpdate(request, 0, Reason.EXPIRED);
            return;
        }
        Instrument instrument = request.instrument;
        Reason reason = validator.validateNewOrder(request, instrument);
        ExtendedTerms terms = reason == Reason.NONE && hasTerms(request) && !request.isAuctionOnly()
                ? ExtendedTerms.readTerms(request)
                : null;
        if (terms != null) {
            reason = termsValidator.validateNewOrder(request, terms, Objects.requireNonNull(instrument));
        }
        if (reason == Reason.NONE && !request.isAuctionOnly()) {
            reason = validateRefills(request, request.quantity);
        }
        if (reason != Reason.NONE || instrument == null) {
            rejectNewOrder(request, reason);
        } else {
            long orderId = state.counters.allocateOrderId();
            int order = createOrder(request, orderId, terms);
            state.heldCancelTargets.onOrderAccepted(order, orderId);
            state.firms.addOrder(request.sessionId, order);
            reports.reportAnswer(request, order, FixCodes.NEW, Reason.NONE);
            matcher.setTaker(request.sessionId, order, instrument);
        }
    }

    void handleAmendment(Request request) {
        int order = resolver.findAmendedOrder(request);
        if (request.hasAmbiguousIsin && order != 0) {
            state.instruments.resolveAmbiguousIsin(request, orders.getInstrumentIndex(order));
        }
        Reason reason = validator.validateAmendment(request, order);
        if (reason == Reason.NONE
                && request.type == RequestType.REPLACE
                && (orders.hasExtendedTerms(order) || hasTerms(request))) {
            reason = termsValidator.validateReplace(request, order, Objects.requireNonNull(request.instrument));
            // The order keeps its own.
            request.attributes.removeTerms();
        }
        if (reason == Reason.NONE
                && request.type == RequestType.REPLACE
                && orders.getOnlyAuction(order) == AuctionKind.NONE) {
            reason = validateRefills(request, request.quantity - orders.getFilledQuantity(order));
        }
        if (reason != Reason.NONE && state.rules.hasUnstoredAnswer(request)) {
            refuseUpdate(request, order, reason);
            if (state.rules.isVersion4Active()) {
                recorder.recordRefusal(request);
            }
            return;
        }
        if (reason != Reason.NONE) {
            rejectAmendment(request, order, reason);
            return;
        }
        if (state.rules.isVersion2Active()) {
            useLastAcceptedClOrdId(request, order);
        }
        int clOrdId = recorder.storeClOrdId(request, order);
        if (clOrdId != 0) {
            orders.setClOrdId(order, clOrdId);
        }
        if (request.type == RequestType.CANCEL) {
            cancelOrder(request, order);
        } else if (request.quantity <= orders.getFilledQuantity(order)) {
            replaceWithFilledQuantity(request, order);
        } else {
            replaceOrder(request, order);
        }
    }

    private Reason validateRefills(Request request, long leavesQuantity) {
        return state.refillCredits.validateTaker(
                request, Objects.requireNonNull(request.instrument), leavesQuantity, reports.getTimestamp());
    }

    void handleMassCancel(Request request) {
        Reason reason = validator.validateMassRequest(request, request.instrument);
        if (reason == Reason.NONE && state.rules.hasUnstoredAnswer(request) && state.rules.isVersion4Active()) {
            // Only a refused request may leave its ClOrdID free. A session without new orders has each scope stored
            // once.
            if (mayCancelOrders(request)) {
                request.refusal = Reason.NONE;
            } else {
                reason = Reason.NO_MATCHING_ORDERS;
            }
        }
        if (!state.rules.hasUnstoredAnswer(request) || !state.rules.isVersion4Active()) {
            recorder.storeClOrdId(request, 0);
        }
        if (reason != Reason.NONE) {
            refuseUpdate(request, 0, reason);
            return;
        }
        if (request.maxOrderId != Long.MAX_VALUE && state.rules.isVersion4Active()) {
            reports.reportMassCancel(request, state.counters.allocateOrderId(), Reason.NONE);
            overtakenMassCancel.startCancelling(request);
            return;
        }
        reports.reportMassCancel(request, addMassCancelBarrier(request), Reason.NONE);
        sweeps.startSweep(request.sessionId);
    }

    /** Stores no ClOrdID. If the ClOrdID is in use or a resend may have had the answer, only a cancel's effect remains. */
    void applyVersion2OvertakenRequest(Request request, boolean isClOrdIdFree) {
        boolean needsAnswer = isClOrdIdFree && !request.mayBeAnswered;
        if (request.type == RequestType.MASS_CANCEL) {
            Reason reason = validator.validateMassRequest(request, request.instrument);
            long orderId = reason == Reason.NONE ? addMassCancelBarrier(request) : 0;
            if (needsAnswer) {
                reports.reportMassCancel(request, orderId, reason);
            }
            if (reason == Reason.NONE) {
                sweeps.startSweep(request.sessionId);
            }
            return;
        }
        int order = request.isAmendment() ? resolver.findAmendedOrder(request) : 0;
        Reason reason =
                request.type == RequestType.CANCEL ? validator.validateAmendment(request, order) : Reason.EXPIRED;
        if (reason != Reason.NONE) {
            if (needsAnswer) {
                refuseUpdate(request, order, reason);
            }
            return;
        }
        if (isClOrdIdFree) {
            useLastAcceptedClOrdId(request, order);
            cancelOrder(request, order);
        } else {
            closer.cancelOrder(request.sessionId, order, Reason.NONE);
        }
    }

    /** Rejects a request without validating it, and uses up its ClOrdID. */
    void rejectUpdate(Request request, Reason reason) {
        if (request.isAmendment()) {
            rejectAmendment(request, resolver.findAmendedOrder(request), reason);
        } else if (request.type == RequestType.MASS_CANCEL) {
            recorder.storeClOrdId(request, 0);
            refuseUpdate(request, 0, reason);
        } else if (request.isFromEarlierDay) {
            refuseUpdate(request, 0, reason);
        } else {
            rejectNewOrder(request, reason);
        }
    }

    void refuseUpdate(Request request, int order, Reason reason) {
        if (request.type == RequestType.MASS_CANCEL) {
            reports.reportMassCancel(request, 0, reason);
        } else {
            reports.reportAnswer(request, order, FixCodes.REJECTED, reason);
        }
    }

    private int createOrder(Request request, long orderId, @Nullable ExtendedTerms terms) {
        int order = orders.createOrder(request, orderId, request.instrument == null ? 0 : request.instrument.index());
        if (terms != null) {
            orders.setExtendedTerms(order, terms);
        }
        orders.setClOrdId(order, clOrdIds.addClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash, order));
        return order;
    }

    private void rejectNewOrder(Request request, Reason reason) {
        int order = createOrder(request, /* orderId= */ 0, /* terms= */ null);
        orders.closeOrder(order, FixCodes.REJECTED, reason, state.counters.getDay());
        recorder.recordRejectedOrder(request, order);
        if (state.rules.isVersion4Active()) {
            state.sessionOrders.addFinishedOrder(request.sessionId, order);
        }
        refuseUpdate(request, 0, reason);
    }

    private void rejectAmendment(Request request, int order, Reason reason) {
        int namedOrder = state.rules.isVersion2Active() ? order : 0;
        int clOrdId = recorder.storeClOrdId(request, namedOrder);
        if (namedOrder != 0 && orders.isOpen(namedOrder)) {
            state.refusedClOrdIds.addClOrdId(request.sessionId, clOrdId);
        }
        refuseUpdate(request, order, reason);
    }

    private boolean hasTerms(Request request) {
        return request.attributes.hasTerms() && state.rules.appliesOrderTerms();
    }

    /** The answer's OrigClOrdID is the order's, also if the request named a refused or an earlier one. */
    private void useLastAcceptedClOrdId(Request request, int order) {
        orders.loadClOrdId(order, request.origClOrdId);
    }

    private void cancelOrder(Request request, int order) {
        closer.closeOrder(request.sessionId, order, FixCodes.CANCELED, Reason.NONE);
        reports.reportAnswer(request, order, FixCodes.CANCELED, Reason.NONE);
    }

    private void replaceWithFilledQuantity(Request request, int order) {
        closer.closeOrder(request.sessionId, order, FixCodes.STATUS_FILLED, Reason.NONE);
        setTerms(order, request);
        orders.removeLeavesQuantity(order);
        reports.reportAnswer(request, order, FixCodes.EXEC_REPLACED, Reason.NONE);
    }

    private void replaceOrder(Request request, int order) {
        boolean keepsPriority = request.price == orders.getPrice(order) && request.quantity < orders.getQuantity(order);
        if (keepsPriority) {
            icebergs.reduceOrder(order, request.quantity - orders.getFilledQuantity(order));
            state.depthIndex.onQuantityLowered(order, request.quantity - orders.getFilledQuantity(order));
        } else {
            state.books.removeOrder(order);
            state.bookEvents.onOrderRemoved(order);
        }
        state.firms.removeOrder(request.sessionId, order);
        setTerms(order, request);
        state.firms.addOrder(request.sessionId, order);
        reports.reportAnswer(request, order, FixCodes.EXEC_REPLACED, Reason.NONE);
        if (!keepsPriority) {
            Instrument instrument = state.instruments.getInstrument(orders.getInstrumentIndex(order));
            matcher.setTaker(request.sessionId, order, instrument);
        }
    }

    /** The session pays for the fields that the replace adds to its order. */
    private void setTerms(int order, Request request) {
        if (request.attributes.isEmpty() || !state.rules.isVersion4Active()) {
            orders.setTerms(order, request);
            return;
        }
        int bytesBefore = orders.measureBytes(order);
        orders.setTerms(order, request);
        clOrdIds.addSessionBytes(request.sessionId, orders.measureBytes(order) - bytesBefore);
    }

    private boolean mayCancelOrders(Request massCancel) {
        int sessionId = massCancel.sessionId;
        return state.sessionOrders.getOrderCount(sessionId) > 0
                && !state.barriers.hasMassCancelBarrier(
                        sessionId,
                        massCancel.instrument == null ? 0 : massCancel.instrument.index(),
                        massCancel.side,
                        orders.getOrderId(state.sessionOrders.getLastOrder(sessionId)));
    }

    /** Returns the OrderID of the mass cancel. */
    private long addMassCancelBarrier(Request request) {
        long orderId = state.counters.allocateOrderId();
        long barrier = Math.min(orderId - 1, request.maxOrderId) + 1;
        int instrumentIndex = request.instrument == null ? 0 : request.instrument.index();
        state.barriers.addMassCancelBarrier(request.sessionId, instrumentIndex, request.side, barrier);
        return orderId;
    }
}
