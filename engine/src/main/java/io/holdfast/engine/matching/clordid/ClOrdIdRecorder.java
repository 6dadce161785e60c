package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;

/** Stores the ClOrdIDs of cancels, replaces and mass cancels, also of those that a gateway has refused. */
public final class ClOrdIdRecorder {
    private final MatchingRules rules;
    private final Counters counters;
    private final Orders orders;
    private final SessionOrders sessionOrders;
    private final ClOrdIds clOrdIds;
    private final RequestPositions positions;
    private final ClOrdIdResolver resolver;

    public ClOrdIdRecorder(
            MatchingRules rules,
            Counters counters,
            Orders orders,
            SessionOrders sessionOrders,
            ClOrdIds clOrdIds,
            RequestPositions positions,
            ClOrdIdResolver resolver) {
        this.rules = rules;
        this.counters = counters;
        this.orders = orders;
        this.sessionOrders = sessionOrders;
        this.clOrdIds = clOrdIds;
        this.positions = positions;
        this.resolver = resolver;
    }

    /** Uses up the request's ClOrdID, which leads to {@code order} unless that is 0, and returns its handle, or 0 if the table is full. */
    public int storeClOrdId(Request request, int order) {
        return clOrdIds.isFull() ? 0 : storeClOrdId(request, order, /* staysFree= */ false);
    }

    /** Returns the ClOrdID's handle. One of an earlier day is reusable, and yields to a reusable one of today. */
    private int storeClOrdId(Request request, int order, boolean staysFree) {
        // A gateway that has missed the close may have received the request after it.
        boolean isOfEarlierDay =
                request.isFromEarlierDay && (!request.isReceivedToday || resolver.findFirstUse(request) != 0);
        boolean isHidden = isOfEarlierDay && (order == 0 || resolver.findRefusal(request) != 0);
        int clOrdId = addClOrdId(request, order, isOfEarlierDay || staysFree);
        if (isHidden) {
            clOrdIds.removeFromIndex(clOrdId);
        }
        if (order == 0 && staysFree && rules.isVersion4Active()) {
            positions.addClOrdId(request, clOrdId, order);
        }
        return clOrdId;
    }

    private int addClOrdId(Request request, int order, boolean isReusable) {
        boolean needsPlaceholder = order == 0 && !isReusable;
        if (needsPlaceholder) {
            removeEarlierRefusal(request);
        }
        int clOrdId = isReusable
                ? clOrdIds.addReusableClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash, order)
                : clOrdIds.addClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash, order);
        if (needsPlaceholder && rules.isVersion4Active()) {
            sessionOrders.addFinishedOrder(request.sessionId, orders.createPlaceholder(clOrdId, counters.getDay()));
        }
        boolean mayArriveAgain = (request.isHeld || request.isPossDup) && rules.doesRefusalUseUpClOrdId();
        if (order != 0 ? rules.isVersion3Active() : mayArriveAgain) {
            positions.addClOrdId(request, clOrdId, order);
        }
        return clOrdId;
    }

    /** A rejected order has no OrderID that would show an overtaken request which of the two was sent first. */
    public void recordRejectedOrder(Request request, int order) {
        if (rules.doesRefusalUseUpClOrdId()) {
            positions.addClOrdId(request, orders.getClOrdId(order), order);
        }
    }

    /** Takes note of a request that was refused without a stored report. */
    public void recordRefusal(Request request) {
        if (request.isTruncated || clOrdIds.isFull()) {
            return;
        }
        int firstUse = resolver.findFirstUse(request);
        if (request.type == RequestType.REPLACE
                && request.refusal == Reason.BUSINESS_REJECTED
                && rules.doesRefusalUseUpClOrdId()) {
            recordRefusedReplace(request, firstUse);
        } else {
            recordReusableRefusal(request, firstUse);
        }
    }

    /** The first committed use keeps the ClOrdID. Only the replace's own resend yields, if it found no order. */
    private void recordRefusedReplace(Request request, int firstUse) {
        if (firstUse != 0 && (clOrdIds.getOrder(firstUse) != 0 || !positions.isOfResend(request, firstUse))) {
            return;
        }
        int order = resolver.findAmendedOrder(request);
        // Without an order, a ClOrdID belongs only to the day on which it was sent.
        if (order == 0 && (firstUse != 0 || !request.isReceivedToday)) {
            return;
        }
        if (firstUse != 0) {
            clOrdIds.removeFromIndex(firstUse);
        }
        addClOrdId(request, order, /* isReusable= */ false);
    }

    /** Makes the ClOrdID of an amendment lead to its order, and a new order's to none. It stays free, and the latest decides. */
    private void recordReusableRefusal(Request request, int firstUse) {
        // The first use of an overtaken refusal's ClOrdID may be its own resend.
        boolean isInOrder = request.maxOrderId == Long.MAX_VALUE && rules.isVersion4Active();
        if (clOrdIds.getOrder(firstUse) != 0 || (firstUse != 0 && isInOrder)) {
            return;
        }
        int order = request.type == RequestType.NEW_ORDER && rules.isVersion4Active()
                ? 0
                : resolver.findAmendedOrder(request);
        boolean isUnstored = Messages.hasUnstoredAnswer(request.type, request.refusal);
        int previous = resolver.findRefusal(request);
        if (previous != 0) {
            int previousOrder = clOrdIds.getOrder(previous);
            boolean namesNoOrder = order == 0 && request.noticeOrderId == 0 && !rules.isVersion4Active();
            // A displaced ClOrdID is stored again, because the ring will evict it.
            boolean mayBeDisplaced = isUnstored && order != 0 && previous != clOrdIds.getLatestClOrdId(order);
            if (namesNoOrder
                    || (order == previousOrder && !mayBeDisplaced)
                    || resolver.isSentAfter(request, previous)) {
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
        storeClOrdId(request, order, /* staysFree= */ true);
    }

    /** A ClOrdID without an order would not hide the refusal. A resent or overtaken request may not be the later one. */
    private void removeEarlierRefusal(Request request) {
        int refusal =
                request.maxOrderId == Long.MAX_VALUE && rules.isVersion4Active() ? resolver.findRefusal(request) : 0;
        if (refusal != 0 && (!request.isPossDup || resolver.isSentBefore(request, refusal))) {
            clOrdIds.removeFromIndex(refusal);
        }
    }
}
