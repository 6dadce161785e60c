package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderTable;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.jspecify.annotations.Nullable;

/** Applies the limits to one connection's requests, and sends the refusals that must cost the matchers no storage. */
record RequestGate(
        LoopClock clock,
        ClusterClient client,
        BusinessRejectWriter rejects,
        GatewayMetrics metrics,
        OrderTable orderTable,
        SessionEntry entry,
        ReportedOrders orders,
        OrderFlow flow,
        OutboundSequence outbound) {

    /** Returns the refusal for the matchers to apply, which may be NONE, or null after a BusinessMessageReject. */
    @Nullable
    Reason admitMessage(FixMessage message, boolean isStale) {
        SessionAdmission admission = entry.getAdmission();
        if (!flow.isRequest(message)) {
            int length = rejects.encodeUnsupportedReject(message, clock.getEpochNs());
            boolean isStored = admission.tryReserveAnswer(clock.getNowNs());
            outbound.sendLocalMessage(rejects.getBuffer(), isStored ? length : 0);
            return null;
        }
        if (isCancel(message)) {
            Reason refusal =
                    admission.admitCancel(isStale, entry.getDefinition().limits(), clock.getNowNs());
            return refusal == Reason.NONE ? refusal : refuseCancel(message, refusal);
        }
        RequestType type = RequestTranslator.getRequestType(message.getMsgType());
        Reason refusal =
                admission.admitRequest(type, isStale, entry.getDefinition().limits(), clock.getNowNs());
        if (refusal != Reason.NONE) {
            return refuseRequest(message, type, refusal);
        }
        if (type == RequestType.NEW_ORDER
                && !admission.admitOrder(entry.getFirm().hasOrderCapacity(orderTable), orders.isComplete())) {
            metrics.budgetRefusals.increment();
            return Reason.CAPACITY_EXHAUSTED;
        }
        return Reason.NONE;
    }

    /** Tells whether a session without credit may send {@code message}, which is null if it is not complete yet. */
    boolean isExempt(@Nullable FixMessage message) {
        if (message == null) {
            return true;
        }
        // Only the answer to one mass cancel shows whether the next has anything to cancel.
        return isCancel(message)
                && (message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST || flow.isEmpty())
                && entry.getAdmission().canCancelWithoutCredit()
                && mayCancelOrder(message);
    }

    private @Nullable Reason refuseCancel(FixMessage message, Reason refusal) {
        boolean mayCancel = mayCancelOrder(message);
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
            return mayCancel ? Reason.NONE : refusal;
        }
        long openOrderCount = orders.isComplete() ? orders.getCache().getOpenOrderCount() : Integer.MAX_VALUE;
        entry.getAdmission().onRestrictedCancel(mayCancel, openOrderCount, clock.getNowNs());
        if (mayCancel || entry.getAdmission().tryReserveAnswer(clock.getNowNs())) {
            return Reason.NONE;
        }
        if (message.getMsgType() == MsgTypes.ORDER_MASS_CANCEL_REQUEST) {
            return sendReject(message, refusal, false);
        }
        entry.getAdmission().chargeStoredRefusal(clock.getNowNs());
        return Reason.NONE;
    }

    private @Nullable Reason refuseRequest(FixMessage message, RequestType type, Reason refusal) {
        SessionAdmission admission = entry.getAdmission();
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
        }
        // Only the matchers know whether a request with PossResend was executed before.
        boolean mayBeRepeat = message.getFlag(Tags.POSS_RESEND) && !Messages.isQuery(type);
        boolean isStored = admission.tryReserveAnswer(clock.getNowNs());
        if (refusal == Reason.THROTTLED && Messages.isQuery(type)) {
            // The matchers could refuse it only with 39=8, which is false for a live order.
            return sendReject(message, refusal, isStored);
        }
        if (canAnswerUnstored(type)) {
            return isStored ? Reason.NONE : refusal;
        }
        if (isStored) {
            return refusal;
        }
        if (mayBeRepeat) {
            admission.onUnreservedAnswer(clock.getNowNs());
            return refusal;
        }
        if (type != RequestType.REPLACE) {
            return sendReject(message, refusal, false);
        }
        // The matchers must record that the ClOrdID leads to the order.
        admission.chargeUnreservedReplace(clock.getNowNs());
        return refusal;
    }

    private @Nullable Reason sendReject(FixMessage message, Reason refusal, boolean isStored) {
        BusinessRejectReason reason =
                refusal == Reason.THROTTLED ? BusinessRejectReason.THROTTLED : BusinessRejectReason.STORAGE_EXHAUSTED;
        int length = rejects.encodeRequestReject(message, reason, clock.getEpochNs());
        outbound.sendLocalMessage(rejects.getBuffer(), isStored ? length : 0);
        return null;
    }

    /** Returns false only if the cancel or mass cancel is certain to find no live order, and has had no outcome before. */
    private boolean mayCancelOrder(FixMessage message) {
        boolean namesClOrdId =
                message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST && message.getLength(Tags.ORIG_CL_ORD_ID) > 0;
        return message.getFlag(Tags.POSS_DUP_FLAG)
                || flow.hasUnreportedOrders()
                || !orders.hasAllOpenOrders(outbound.getReportIndex())
                || (namesClOrdId
                        ? orders.mayLeadToOpenOrder(computeKey(message, Tags.ORIG_CL_ORD_ID))
                        : orders.getCache().getOpenOrderCount() > 0);
    }

    private boolean canAnswerUnstored(RequestType type) {
        return Messages.hasUnstoredAnswer(type, Reason.STORAGE_BUDGET)
                && client.getActiveVersion() >= ClusterVersion.V3;
    }

    private long computeKey(FixMessage message, int tag) {
        return orders.getCache().computeKey(message.getBuffer(), message.getOffset(tag), message.getLength(tag));
    }

    private static boolean isCancel(FixMessage message) {
        return message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST
                || message.getMsgType() == MsgTypes.ORDER_MASS_CANCEL_REQUEST;
    }
}
