package io.holdfast.engine.matching.clordid;

import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.LostOrderIds;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;

/** Tells which order a request names, and whether its own ClOrdID is in use. See journal/decisions/clordid-aliases.md. */
public final class ClOrdIdResolver {
    private final MatchingRules rules;
    private final Counters counters;
    private final Orders orders;
    private final ClOrdIds clOrdIds;
    private final RequestPositions positions;
    private final HeldCancelTargets heldCancelTargets;
    private final LostOrderIds lostOrderIds;
    private final BarrierApplier barriers;

    /** Completes the pending bulk cancel of an order before a lookup returns it. */
    public interface BarrierApplier {
        /** Tells whether {@code order} is open afterwards. */
        boolean applyBarriers(int sessionId, int order);
    }

    public ClOrdIdResolver(
            MatchingRules rules,
            Counters counters,
            Orders orders,
            ClOrdIds clOrdIds,
            RequestPositions positions,
            HeldCancelTargets heldCancelTargets,
            LostOrderIds lostOrderIds,
            BarrierApplier barriers) {
        this.rules = rules;
        this.counters = counters;
        this.orders = orders;
        this.clOrdIds = clOrdIds;
        this.positions = positions;
        this.heldCancelTargets = heldCancelTargets;
        this.lostOrderIds = lostOrderIds;
        this.barriers = barriers;
    }

    /** Returns the handle of the ClOrdID in use that equals the request's own, or 0. */
    public int findFirstUse(Request request) {
        return findClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash);
    }

    /** {@code firstUse} is the result of {@link #findFirstUse}. */
    public boolean isDuplicate(Request request, int firstUse) {
        return isResendOfReusedClOrdId(request) || (firstUse != 0 && !mayCancelWithReusedClOrdId(request, firstUse));
    }

    /** Tells whether {@code request} is the resend of the replace whose BusinessMessageReject has used up {@code firstUse}. */
    public boolean isResendOfRefusal(Request request, int firstUse) {
        return request.isPossDup
                && request.type == RequestType.REPLACE
                && request.refusal != Reason.NONE
                && rules.doesRefusalUseUpClOrdId()
                && positions.isOfRequest(request, firstUse);
    }

    /** Returns the order that a cancel or replace names, or 0. */
    public int findAmendedOrder(Request request) {
        // The OrigClOrdID of a resend may have been reused since the refusal of its original.
        int refusal = isRefusedResend(request) ? findRefusal(request) : 0;
        if (clOrdIds.getOrder(refusal) != 0 && positions.isOfRequest(request, refusal)) {
            return clOrdIds.getOrder(refusal);
        }
        return namesOnlyOrderId(request)
                ? findOrderById(request)
                : findNamedOrder(request, request.origClOrdId, request.origClOrdIdHash);
    }

    /**
     * Returns the order to which {@code text} leads through the requests that the session sent before {@code request}, or 0.
     * The OrderID of a notice stands in for those of them that are missing here, until a close frees its order's ClOrdIDs.
     */
    public int findNamedOrder(Request request, Text text, int hash) {
        int order = findOrderOfEarlierRequest(request, text, hash);
        if (request.noticeOrderId != 0 && isNoticeOrderLost(request)) {
            return 0;
        }
        if (request.noticeOrderId != 0
                && !isNoticeOrFinishedOrder(request, order)
                && !isUsedWithoutOrder(request, text, hash)) {
            int noticeOrder = heldCancelTargets.findOrder(request.sessionId, request.noticeOrderId);
            if (noticeOrder != 0) {
                barriers.applyBarriers(request.sessionId, noticeOrder);
                return noticeOrder;
            }
            if (request.noticeOrderId > counters.getEndOfDayBarrier() && rules.isVersion4Active()) {
                // No close has freed that order, so a recovery has lost it.
                return 0;
            }
        }
        return order != 0 ? order : findOrderOfEarlierRequest(request, text, ClOrdIds.toReusableHash(hash));
    }

    /** Returns the order to which {@code clOrdId} leads now, or 0. */
    public int findOrder(Request request, Text clOrdId) {
        if (request.isTruncated) {
            return 0;
        }
        int hash = clOrdIds.computeHash(request.sessionId, clOrdId);
        int order = clOrdIds.getOrder(findClOrdId(request.sessionId, clOrdId, hash));
        return order != 0 ? order : findOrderOfEarlierRequest(request, clOrdId, ClOrdIds.toReusableHash(hash));
    }

    /** Returns the order to which {@code clOrdId} leads now on a session that need not be the requester's, or 0. */
    public int findOrderOfSession(int sessionId, Text clOrdId) {
        int hash = clOrdIds.computeHash(sessionId, clOrdId);
        int order = clOrdIds.getOrder(findClOrdId(sessionId, clOrdId, hash));
        return order != 0 ? order : clOrdIds.getOrder(findClOrdId(sessionId, clOrdId, ClOrdIds.toReusableHash(hash)));
    }

    public boolean namesOnlyOrderId(Request request) {
        return request.hasOnlyOrderId() && rules.isVersion3Active();
    }

    /** Like its ClOrdIDs, the OrderID of a finished order leads to it only until the end of its day. */
    public int findOrderById(Request request) {
        int order = heldCancelTargets.findOrder(request.sessionId, request.orderId);
        if (order == 0 || request.orderId > request.maxOrderId) {
            return 0;
        }
        barriers.applyBarriers(request.sessionId, order);
        return orders.wasClosedBefore(order, counters.getDay()) ? 0 : order;
    }

    /** Returns the reusable ClOrdID with the text of the request's own, or 0. */
    int findRefusal(Request request) {
        return findClOrdId(request.sessionId, request.clOrdId, ClOrdIds.toReusableHash(request.clOrdIdHash));
    }

    /** Looks a ClOrdID up as if all background work were done, so an order's last report precedes any reuse of it. */
    int findClOrdId(int sessionId, Text text, int hash) {
        int clOrdId = clOrdIds.findClOrdId(sessionId, text, hash);
        int order = clOrdIds.getOrder(clOrdId);
        if (clOrdId == 0 || (order != 0 && barriers.applyBarriers(sessionId, order)) || !clOrdIds.isReleased(clOrdId)) {
            return clOrdId;
        }
        clOrdIds.removeReleased(clOrdId);
        return 0;
    }

    boolean isSentAfter(Request request, int clOrdId) {
        int order = clOrdIds.getOrder(clOrdId);
        return order != 0 && positions.isSentAfter(request, clOrdId, order);
    }

    boolean isSentBefore(Request request, int clOrdId) {
        return clOrdIds.getOrder(clOrdId) != 0
                && !isSentAfter(request, clOrdId)
                && !positions.isOfRequest(request, clOrdId);
    }

    /** Tells whether the request is a refused resend whose ClOrdID a later refusal has taken for another order, or for none. */
    private boolean isResendOfReusedClOrdId(Request request) {
        int refusal = isRefusedResend(request) ? findRefusal(request) : 0;
        return refusal != 0
                && positions.hasLaterPosition(request, refusal)
                && clOrdIds.getOrder(refusal) != findOrderIfAmendment(request);
    }

    /** The original of such a request may have had a BusinessMessageReject, which left its ClOrdID free. */
    private boolean isRefusedResend(Request request) {
        return request.isPossDup
                && request.refusal != Reason.NONE
                && (request.type == RequestType.NEW_ORDER || request.type == RequestType.REPLACE)
                && rules.isVersion4Active()
                && !rules.doesRefusalUseUpClOrdId();
    }

    /** A ClOrdID that a later day has used again does not make a held cancel a duplicate. */
    private boolean mayCancelWithReusedClOrdId(Request request, int firstUse) {
        int order = clOrdIds.getOrder(firstUse);
        // Without an accepted order, a ClOrdID lasts only for the day on which it was stored.
        return request.isFromEarlierDay
                && (request.type == RequestType.CANCEL || request.type == RequestType.MASS_CANCEL)
                && (order == 0 || orders.getOrderId(order) == 0 || isSentAfter(request, firstUse));
    }

    private int findOrderIfAmendment(Request request) {
        return request.isAmendment() ? findAmendedOrder(request) : 0;
    }

    private boolean isNoticeOrderLost(Request request) {
        return lostOrderIds.containsOrderId(request.noticeOrderId)
                && heldCancelTargets.findOrder(request.sessionId, request.noticeOrderId) == 0;
    }

    /** A request in order lacks no predecessor, so its notice has then followed a duplicate of {@code text}. */
    private boolean isUsedWithoutOrder(Request request, Text text, int hash) {
        if (request.maxOrderId != Long.MAX_VALUE || !rules.isVersion4Active()) {
            return false;
        }
        int clOrdId = findClOrdId(request.sessionId, text, hash);
        return clOrdId != 0 && clOrdIds.getOrder(clOrdId) == 0;
    }

    /** A gateway may lack a finished order, and then takes a duplicate of its ClOrdID for a first use. */
    private boolean isNoticeOrFinishedOrder(Request request, int order) {
        long orderId = order == 0 ? 0 : orders.getOrderId(order);
        boolean isKnown = rules.isVersion4Active() ? order != 0 : orderId != 0;
        return orderId == request.noticeOrderId || (isKnown && !orders.isOpen(order));
    }

    private int findOrderOfEarlierRequest(Request request, Text text, int hash) {
        int clOrdId = findClOrdId(request.sessionId, text, hash);
        boolean yieldsToNotice = request.noticeOrderId != 0 && positions.mayHaveBeenDuplicate(clOrdId);
        return yieldsToNotice || isSentAfter(request, clOrdId) ? 0 : clOrdIds.getOrder(clOrdId);
    }
}
