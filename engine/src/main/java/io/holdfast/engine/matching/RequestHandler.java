package io.holdfast.engine.matching;

import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;

/** Deduplicates, validates, applies and answers one request. It leaves an order that may trade with the matcher. */
final class RequestHandler {
    private final MatchingState state;
    private final Orders orders;
    private final ClOrdIds clOrdIds;
    private final RequestValidator validator;
    private final OrderCloser closer;
    private final OrderMatcher matcher;
    private final SweepScheduler sweeps;
    private final StatusPublisher statusPublisher;
    private final ReportWriter reports;
    final OvertakenMassCancel overtakenMassCancel;

    RequestHandler(
            MatchingState state,
            RequestValidator validator,
            OrderCloser closer,
            OrderMatcher matcher,
            SweepScheduler sweeps,
            StatusPublisher statusPublisher,
            ReportWriter reports) {
        this.state = state;
        this.orders = state.orders;
        this.clOrdIds = state.clOrdIds;
        this.validator = validator;
        this.closer = closer;
        this.matcher = matcher;
        this.sweeps = sweeps;
        this.statusPublisher = statusPublisher;
        this.reports = reports;
        overtakenMassCancel = new OvertakenMassCancel(state, closer);
    }

    void handleRequest(Request request) {
        switch (request.type) {
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL -> handleUpdate(request);
            case STATUS -> handleStatus(request);
            case MASS_STATUS -> handleMassStatus(request);
            case TRADING_SESSION_STATUS, SECURITY_STATUS, SECURITY_LIST -> statusPublisher.handleRequest(request);
            default -> {
                // No FIX message has this type, so there is nothing to answer.
            }
        }
    }

    /** Makes the ClOrdID of an amendment without a stored answer lead to its order, and a new order's to none. The latest decides. */
    private void handleRefusedReplace(Request request) {
        if (request.isTruncated || clOrdIds.isFull()) {
            return;
        }
        int firstUse = findClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash);
        // The first use of an overtaken refusal's ClOrdID may be its own resend.
        boolean isInOrder = request.maxOrderId == Long.MAX_VALUE && state.rules.isVersion4Active();
        if (clOrdIds.getOrder(firstUse) != 0 || (firstUse != 0 && isInOrder)) {
            return;
        }
        int order =
                request.type == RequestType.NEW_ORDER && state.rules.isVersion4Active() ? 0 : findAmendedOrder(request);
        boolean isUnstored = Messages.hasUnstoredAnswer(request.type, request.refusal);
        int previous = findRefusal(request);
        if (previous != 0) {
            int previousOrder = clOrdIds.getOrder(previous);
            boolean namesNoOrder = order == 0 && request.noticeOrderId == 0 && !state.rules.isVersion4Active();
            // A displaced ClOrdID is stored again, because the ring will evict it.
            boolean mayBeDisplaced = isUnstored && order != 0 && previous != clOrdIds.getLatestClOrdId(order);
            if (namesNoOrder || (order == previousOrder && !mayBeDisplaced) || isSentAfter(request, previous)) {
                return;
            }
            clOrdIds.removeFromIndex(previous);
        }
        if (isUnstored) {
            if (order == 0) {
                return;
            }
            clOrdIds.displaceLatestIfReusable(order);
        }
        storeClOrdId(request, request.clOrdIdHash, order, /* staysFree= */ true);
    }

    /** Returns the reusable ClOrdID with the text of the request's own, or 0. */
    private int findRefusal(Request request) {
        return findClOrdId(request.sessionId, request.clOrdId, ClOrdIds.toReusableHash(request.clOrdIdHash));
    }

    private void handleUpdate(Request request) {
        if (Messages.isRefusedByGateway(request.refusal)) {
            if (request.refusal == Reason.STORAGE_REJECTED && !request.isHeld) {
                answerWithoutStorage(request);
            }
            handleRefusedReplace(request);
            return;
        }
        if (request.isTruncated || clOrdIds.isFull() || state.texts.isFull()) {
            handleUnstorableUpdate(request);
            return;
        }
        int hash = request.clOrdIdHash;
        int firstUse = findClOrdId(request.sessionId, request.clOrdId, hash);
        if (request.isOvertaken && (firstUse != 0 || state.counters.getEndOfDayBarrier() > request.maxOrderId)) {
            applyVersion2OvertakenRequest(request, firstUse == 0);
        } else if (isResendOfReusedClOrdId(request)
                || (firstUse != 0 && !mayCancelWithReusedClOrdId(request, firstUse))) {
            handleDuplicate(request, clOrdIds.getOrder(firstUse));
        } else if (request.type == RequestType.NEW_ORDER) {
            handleNewOrder(request, hash);
        } else if (request.type == RequestType.MASS_CANCEL) {
            handleMassCancel(request, hash);
        } else {
            handleAmendment(request, hash);
        }
    }

    /** Tells whether the request is a refused resend whose ClOrdID a later refusal has taken for another order, or for none. */
    private boolean isResendOfReusedClOrdId(Request request) {
        int refusal = isRefusedResend(request) ? findRefusal(request) : 0;
        return refusal != 0
                && state.positions.hasLaterPosition(request, refusal)
                && clOrdIds.getOrder(refusal) != findOrderIfAmendment(request);
    }

    /** The original of such a request may have had a BusinessMessageReject, which left its ClOrdID free. */
    private boolean isRefusedResend(Request request) {
        return request.isPossDup
                && request.refusal != Reason.NONE
                && (request.type == RequestType.NEW_ORDER || request.type == RequestType.REPLACE)
                && state.rules.isVersion4Active();
    }

    /** A repeat must not look like the refusal of its first use. */
    private void answerWithoutStorage(Request request) {
        int firstUse = request.isTruncated ? 0 : findClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash);
        if (firstUse != 0) {
            handleDuplicate(request, clOrdIds.getOrder(firstUse));
        } else {
            int order = request.isAmendment() && !request.isTruncated ? findAmendedOrder(request) : 0;
            refuseUpdate(request, order, Reason.STORAGE_BUDGET);
        }
    }

    private void handleUnstorableUpdate(Request request) {
        boolean isNewOrder = request.type == RequestType.NEW_ORDER;
        int order = namesOnlyOrderId(request)
                ? findOrderById(request)
                : findOrder(request, isNewOrder ? request.clOrdId : request.origClOrdId);
        refuseUpdate(request, order, Reason.CAPACITY_EXHAUSTED);
    }

    /** A ClOrdID that a later day has used again does not make a held cancel a duplicate. */
    private boolean mayCancelWithReusedClOrdId(Request request, int firstUse) {
        int order = clOrdIds.getOrder(firstUse);
        // Without an accepted order, a ClOrdID lasts only for the day on which it was stored.
        return request.isFromEarlierDay
                && (request.type == RequestType.CANCEL || request.type == RequestType.MASS_CANCEL)
                && (order == 0 || orders.getOrderId(order) == 0 || isSentAfter(request, firstUse));
    }

    /** Stores no ClOrdID. If the ClOrdID is in use or a resend may have had the answer, only a cancel's effect remains. */
    private void applyVersion2OvertakenRequest(Request request, boolean isClOrdIdFree) {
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
        int order = request.isAmendment() ? findAmendedOrder(request) : 0;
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

    private void handleDuplicate(Request request, int firstOrder) {
        if (request.isPossResend && firstOrder != 0 && request.type != RequestType.MASS_CANCEL) {
            reportStatus(request, firstOrder);
        } else if (request.isAmendment() && state.rules.isVersion3Active()) {
            refuseUpdate(request, findAmendedOrder(request), Reason.DUPLICATE_CL_ORD_ID);
        } else {
            int order = request.type == RequestType.NEW_ORDER ? firstOrder : findOrder(request, request.origClOrdId);
            refuseUpdate(request, order, Reason.DUPLICATE_CL_ORD_ID);
        }
    }

    private void handleNewOrder(Request request, int hash) {
        if (request.isFromEarlierDay) {
            refuseUpdate(request, 0, Reason.EXPIRED);
            return;
        }
        Instrument instrument = request.instrument;
        Reason reason = validator.validateNewOrder(request, instrument);
        long orderId = reason == Reason.NONE ? state.counters.allocateOrderId() : 0;
        int order = orders.createOrder(request, orderId, instrument == null ? 0 : instrument.index());
        orders.setClOrdId(order, clOrdIds.addClOrdId(request.sessionId, request.clOrdId, hash, order));
        if (reason != Reason.NONE || instrument == null) {
            orders.closeOrder(order, FixCodes.REJECTED, reason, state.counters.getDay());
            if (state.rules.isVersion4Active()) {
                state.sessionOrders.addFinishedOrder(request.sessionId, order);
            }
            refuseUpdate(request, 0, reason);
        } else {
            if (state.rules.isVersion3Active()) {
                state.heldCancelTargets.onOrderAccepted(order, orderId);
            }
            state.firms.addOrder(request.sessionId, order);
            reports.reportAnswer(request, order, FixCodes.NEW, Reason.NONE);
            matcher.setTaker(request.sessionId, order, instrument);
        }
    }

    private void handleAmendment(Request request, int hash) {
        int order = findAmendedOrder(request);
        Reason reason = validator.validateAmendment(request, order);
        if (reason != Reason.NONE && state.rules.hasUnstoredAnswer(request)) {
            refuseUpdate(request, order, reason);
            if (state.rules.isVersion4Active()) {
                handleRefusedReplace(request);
            }
            return;
        }
        if (reason != Reason.NONE) {
            int namedOrder = state.rules.isVersion2Active() ? order : 0;
            int clOrdId = storeClOrdId(request, hash, namedOrder);
            if (namedOrder != 0 && orders.isOpen(namedOrder)) {
                state.refusedClOrdIds.addClOrdId(request.sessionId, clOrdId);
            }
            refuseUpdate(request, order, reason);
            return;
        }
        if (state.rules.isVersion2Active()) {
            useLastAcceptedClOrdId(request, order);
        }
        orders.setClOrdId(order, storeClOrdId(request, hash, order));
        if (request.type == RequestType.CANCEL) {
            cancelOrder(request, order);
        } else if (request.quantity <= orders.getFilledQuantity(order)) {
            replaceWithFilledQuantity(request, order);
        } else {
            replaceOrder(request, order);
        }
    }

    private int storeClOrdId(Request request, int hash, int order) {
        return storeClOrdId(request, hash, order, /* staysFree= */ false);
    }

    /** Returns the ClOrdID's handle. One of an earlier day is reusable, and yields to a reusable one of today. */
    private int storeClOrdId(Request request, int hash, int order, boolean staysFree) {
        // A gateway that has missed the close may have received the request after it.
        boolean isOfEarlierDay = request.isFromEarlierDay
                && (!request.isReceivedToday || findClOrdId(request.sessionId, request.clOrdId, hash) != 0);
        boolean isReusable = isOfEarlierDay || staysFree;
        int storedHash = isReusable ? ClOrdIds.toReusableHash(hash) : hash;
        boolean isHidden =
                isOfEarlierDay && (order == 0 || findClOrdId(request.sessionId, request.clOrdId, storedHash) != 0);
        if (order == 0 && !isReusable) {
            removeEarlierRefusal(request);
        }
        int clOrdId = clOrdIds.addClOrdId(request.sessionId, request.clOrdId, storedHash, order);
        if (order == 0 && !isReusable && state.rules.isVersion4Active()) {
            state.sessionOrders.addFinishedOrder(
                    request.sessionId, orders.createPlaceholder(clOrdId, state.counters.getDay()));
        }
        if (isHidden) {
            clOrdIds.removeFromIndex(clOrdId);
        }
        if (order != 0 ? state.rules.isVersion3Active() : staysFree && state.rules.isVersion4Active()) {
            state.positions.addClOrdId(request, clOrdId, order);
        }
        return clOrdId;
    }

    /** A ClOrdID without an order would not hide the refusal. A resent or overtaken request may not be the later one. */
    private void removeEarlierRefusal(Request request) {
        int refusal = request.maxOrderId == Long.MAX_VALUE && state.rules.isVersion4Active() ? findRefusal(request) : 0;
        if (refusal != 0 && (!request.isPossDup || isSentBefore(request, refusal))) {
            clOrdIds.removeFromIndex(refusal);
        }
    }

    /** The answer's OrigClOrdID is the order's, also if the request named a refused or an earlier one. */
    private void useLastAcceptedClOrdId(Request request, int order) {
        orders.loadClOrdId(order, request.origClOrdId);
    }

    private int findAmendedOrder(Request request) {
        // The OrigClOrdID of a resend may have been reused since the refusal of its original.
        int refusal = isRefusedResend(request) ? findRefusal(request) : 0;
        if (clOrdIds.getOrder(refusal) != 0 && state.positions.isOfRequest(request, refusal)) {
            return clOrdIds.getOrder(refusal);
        }
        return namesOnlyOrderId(request)
                ? findOrderById(request)
                : findNamedOrder(request, request.origClOrdId, request.origClOrdIdHash);
    }

    private int findOrderIfAmendment(Request request) {
        return request.isAmendment() ? findAmendedOrder(request) : 0;
    }

    private boolean namesOnlyOrderId(Request request) {
        return request.origClOrdId.isEmpty() && request.orderId > 0 && state.rules.isVersion3Active();
    }

    /** Like its ClOrdIDs, the OrderID of a finished order leads to it only until the end of its day. */
    private int findOrderById(Request request) {
        int order = state.heldCancelTargets.findOrder(request.sessionId, request.orderId);
        if (order == 0 || request.orderId > request.maxOrderId) {
            return 0;
        }
        closer.applyBarriers(request.sessionId, order);
        return orders.wasClosedBefore(order, state.counters.getDay()) ? 0 : order;
    }

    /**
     * Returns the order to which {@code text} leads through the requests that the session sent before {@code request}, or 0.
     * The OrderID of a notice stands in for those of them that are missing here, until a close frees its order's ClOrdIDs.
     */
    private int findNamedOrder(Request request, Text text, int hash) {
        int order = findOrderOfEarlierRequest(request, text, hash);
        if (request.noticeOrderId != 0 && isNoticeOrderLost(request)) {
            return 0;
        }
        if (request.noticeOrderId != 0
                && !isNoticeOrFinishedOrder(request, order)
                && !isUsedWithoutOrder(request, text, hash)) {
            int noticeOrder = state.heldCancelTargets.findOrder(request.sessionId, request.noticeOrderId);
            if (noticeOrder != 0) {
                closer.applyBarriers(request.sessionId, noticeOrder);
                return noticeOrder;
            }
            if (request.noticeOrderId > state.counters.getEndOfDayBarrier() && state.rules.isVersion4Active()) {
                // No close has freed that order, so a recovery has lost it.
                return 0;
            }
        }
        return order != 0 ? order : findOrderOfEarlierRequest(request, text, ClOrdIds.toReusableHash(hash));
    }

    private boolean isNoticeOrderLost(Request request) {
        return state.lostOrderIds.containsOrderId(request.noticeOrderId)
                && state.heldCancelTargets.findOrder(request.sessionId, request.noticeOrderId) == 0;
    }

    /** A request in order lacks no predecessor, so its notice has then followed a duplicate of {@code text}. */
    private boolean isUsedWithoutOrder(Request request, Text text, int hash) {
        if (request.maxOrderId != Long.MAX_VALUE || !state.rules.isVersion4Active()) {
            return false;
        }
        int clOrdId = findClOrdId(request.sessionId, text, hash);
        return clOrdId != 0 && clOrdIds.getOrder(clOrdId) == 0;
    }

    /** A gateway may lack a finished order, and then takes a duplicate of its ClOrdID for a first use. */
    private boolean isNoticeOrFinishedOrder(Request request, int order) {
        long orderId = order == 0 ? 0 : orders.getOrderId(order);
        boolean isKnown = state.rules.isVersion4Active() ? order != 0 : orderId != 0;
        return orderId == request.noticeOrderId || (isKnown && !orders.isOpen(order));
    }

    private int findOrderOfEarlierRequest(Request request, Text text, int hash) {
        int clOrdId = findClOrdId(request.sessionId, text, hash);
        boolean yieldsToNotice = request.noticeOrderId != 0 && state.positions.mayHaveBeenDuplicate(clOrdId);
        return yieldsToNotice || isSentAfter(request, clOrdId) ? 0 : clOrdIds.getOrder(clOrdId);
    }

    private boolean isSentAfter(Request request, int clOrdId) {
        int order = clOrdIds.getOrder(clOrdId);
        return order != 0 && state.positions.isSentAfter(request, clOrdId, order);
    }

    private boolean isSentBefore(Request request, int clOrdId) {
        return clOrdIds.getOrder(clOrdId) != 0
                && !isSentAfter(request, clOrdId)
                && !state.positions.isOfRequest(request, clOrdId);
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
            state.depthIndex.onQuantityLowered(order, request.quantity - orders.getFilledQuantity(order));
        } else {
            state.books.removeOrder(order);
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

    private void handleMassCancel(Request request, int hash) {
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
            storeClOrdId(request, hash, 0);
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

    /** It ignores a gateway's refusal, whose 39=8 would be false for a live order and no cheaper than the truth. */
    private void handleStatus(Request request) {
        int order = request.isTruncated ? 0 : findNamedOrder(request, request.clOrdId, request.clOrdIdHash);
        if (order != 0 && request.namesOtherOrderId(orders.getOrderId(order))) {
            reports.reportAnswer(request, 0, FixCodes.EXEC_ORDER_STATUS, Reason.ORDER_ID_MISMATCH);
        } else {
            reportStatus(request, order);
        }
    }

    private void handleMassStatus(Request request) {
        Instrument instrument = request.instrument;
        Reason reason = request.isTruncated || state.texts.isFull()
                ? Reason.CAPACITY_EXHAUSTED
                : validator.validateMassRequest(request, instrument);
        if (reason == Reason.NONE) {
            sweeps.startMassStatus(request, instrument == null ? 0 : instrument.index());
        } else {
            reports.reportEmptyMassStatus(request, reason);
        }
    }

    private void reportStatus(Request request, int order) {
        Reason reason = order == 0 ? Reason.UNKNOWN_ORDER : orders.getClosingReason(order);
        reports.reportAnswer(request, order, FixCodes.EXEC_ORDER_STATUS, reason);
    }

    private void refuseUpdate(Request request, int order, Reason reason) {
        if (request.type == RequestType.MASS_CANCEL) {
            reports.reportMassCancel(request, 0, reason);
        } else {
            reports.reportAnswer(request, order, FixCodes.REJECTED, reason);
        }
    }

    private int findOrder(Request request, Text clOrdId) {
        if (request.isTruncated) {
            return 0;
        }
        int hash = clOrdIds.computeHash(request.sessionId, clOrdId);
        int order = clOrdIds.getOrder(findClOrdId(request.sessionId, clOrdId, hash));
        return order != 0 ? order : findOrderOfEarlierRequest(request, clOrdId, ClOrdIds.toReusableHash(hash));
    }

    /** Looks a ClOrdID up as if all background work were done, so an order's last report precedes any reuse of it. */
    private int findClOrdId(int sessionId, Text text, int hash) {
        int clOrdId = clOrdIds.findClOrdId(sessionId, text, hash);
        int order = clOrdIds.getOrder(clOrdId);
        if (clOrdId == 0 || (order != 0 && closer.applyBarriers(sessionId, order)) || !clOrdIds.isReleased(clOrdId)) {
            return clOrdId;
        }
        clOrdIds.removeReleased(clOrdId);
        return 0;
    }
}
