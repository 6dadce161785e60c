package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderState;
import io.holdfast.gateway.order.OrderTable;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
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
        OutboundSequence outbound,
        UnansweredClOrdIds unansweredIds) {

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
            return refusal == Reason.NONE && entry.getDefinition().limits().maxCancelsPerSecond() == 0
                    ? refusal
                    : limitCancel(message, refusal);
        }
        RequestType type = RequestTranslator.getRequestType(message.getMsgType());
        Reason refusal =
                admission.admitRequest(type, isStale, entry.getDefinition().limits(), clock.getNowNs());
        if (refusal != Reason.NONE) {
            Reason decision = refuseRequest(message, type, refusal);
            // The matchers waive both limits for a replace that ends its order, so neither may hide a fault.
            boolean isWaivable =
                    type == RequestType.REPLACE && (decision == Reason.THROTTLED || decision == Reason.STORAGE_BUDGET);
            return (isWaivable && !flow.isValidRequest(message)) ? Reason.NONE : decision;
        }
        if (type == RequestType.NEW_ORDER
                && !admission.admitOrder(entry.getFirm().hasOrderCapacity(orderTable), orders.isComplete())) {
            metrics.budgetRefusals.increment();
            return Reason.CAPACITY_EXHAUSTED;
        }
        return Reason.NONE;
    }

    /** Returns the BusinessReject of a malformed request in a buffer of its own, or null if {@code message} is no request. */
    @Nullable
    DirectBuffer encodeMalformedReject(FixMessage message) {
        if (!flow.isRequest(message)) {
            return null;
        }
        byte[] body =
                new byte[rejects.encodeRequestReject(message, BusinessRejectReason.MALFORMED, clock.getEpochNs())];
        rejects.getBuffer().getBytes(0, body);
        return new UnsafeBuffer(body);
    }

    /** A gateway from before cluster version 4 would resend it with 380=4, so it is not stored until then. */
    void sendMalformedReject(DirectBuffer body) {
        boolean isStored = client.getActiveVersion() >= ClusterVersion.V4
                && entry.getAdmission().tryReserveAnswer(clock.getNowNs());
        outbound.sendLocalMessage(body, isStored ? body.capacity() : 0);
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

    /** {@code refusal}, which may be NONE, applies only to a cancel that has no live order. */
    private @Nullable Reason limitCancel(FixMessage message, Reason refusal) {
        boolean mayCancel = mayCancelOrder(message);
        boolean isUnstored = refusal == Reason.STORAGE_BUDGET && !tryStoreCancel(message, mayCancel);
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
        }
        // The matchers apply a cancel whose refusal is STORAGE_BUDGET, which would hide a fault in the message.
        if (isUnstored
                && !(canAnswerUnstored(RequestTranslator.getRequestType(message.getMsgType()))
                        && flow.isValidRequest(message))) {
            return sendReject(message, refusal, /* isStored= */ false);
        }
        if (mayCancel) {
            addUnansweredId(message);
        }
        return (isUnstored || (refusal == Reason.THROTTLED && !mayCancel)) ? refusal : Reason.NONE;
    }

    private boolean tryStoreCancel(FixMessage message, boolean mayCancel) {
        SessionAdmission admission = entry.getAdmission();
        if (!mayCancel) {
            return admission.tryReserveAnswer(clock.getNowNs())
                    || (!admission.isStorageCritical() && message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST);
        }
        return !admission.isStorageCritical()
                || client.getActiveVersion() < ClusterVersion.V4
                || admission.tryReserveAnswer(clock.getNowNs())
                || admission.getAllowance().tryAdmitRequest();
    }

    private @Nullable Reason refuseRequest(FixMessage message, RequestType type, Reason refusal) {
        SessionAdmission admission = entry.getAdmission();
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
        }
        // Only the matchers know whether a resent request, or one with PossResend, was executed before.
        boolean mayBeRepeat =
                (message.getFlag(Tags.POSS_RESEND) || refusal == Reason.RESENT_UNSEEN) && !Messages.isQuery(type);
        boolean isStored = admission.tryReserveAnswer(clock.getNowNs());
        if (refusal == Reason.THROTTLED && Messages.isQuery(type)) {
            // The matchers could refuse it only with 39=8, which is false for a live order.
            return sendReject(message, refusal, isStored);
        }
        if (canAnswerUnstored(type)) {
            return isStored ? Reason.NONE : refusal;
        }
        if (isStored
                || (mayBeRepeat
                        && (!admission.isStorageCritical()
                                || admission.getAllowance().tryAdmitRequest()))) {
            return refusal;
        }
        if (type != RequestType.REPLACE) {
            return (mayBeRepeat || (type == RequestType.NEW_ORDER && mayReuseClOrdId(message)))
                            && client.getActiveVersion() >= ClusterVersion.V4
                    ? Reason.STORAGE_REJECTED
                    : sendReject(message, refusal, false);
        }
        if (!admission.isStorageCritical() || client.getActiveVersion() < ClusterVersion.V4) {
            return refusal;
        }
        boolean mayCancel = mayCancelOrder(message);
        boolean isAdmitted = (mayEndOrder(message) && admission.tryAdmitEndingReplace())
                || (getQuantity(message) < findMaxOrderQuantity(message) && admission.tryAdmitReducingReplace());
        if (mayCancel) {
            addUnansweredId(message);
        }
        // Even without an answer to store, the matchers must record that the ClOrdID leads to the order.
        return isAdmitted ? refusal : Reason.STORAGE_REJECTED;
    }

    private @Nullable Reason sendReject(FixMessage message, Reason refusal, boolean isStored) {
        BusinessRejectReason reason =
                refusal == Reason.THROTTLED ? BusinessRejectReason.THROTTLED : BusinessRejectReason.STORAGE_EXHAUSTED;
        int length = rejects.encodeRequestReject(message, reason, clock.getEpochNs());
        outbound.sendLocalMessage(rejects.getBuffer(), isStored ? length : 0);
        return null;
    }

    /** Returns false only if the cancel, mass cancel or replace is certain to find no live order, and has had no outcome before. */
    private boolean mayCancelOrder(FixMessage message) {
        unansweredIds.removeKeysBelow(flow.getFirstSeqNum(Long.MAX_VALUE));
        return message.getFlag(Tags.POSS_DUP_FLAG)
                || flow.hasUnreportedOrders()
                || !orders.hasAllOpenOrders(outbound.getReportIndex())
                || (message.getLength(Tags.ORIG_CL_ORD_ID) == 0
                        ? orders.getCache().getOpenOrderCount() > 0
                        : orders.mayLeadToOpenOrder(computeKey(message, Tags.ORIG_CL_ORD_ID))
                                || unansweredIds.containsKey(computeKey(message, Tags.ORIG_CL_ORD_ID)));
    }

    /** Tells whether the ClOrdID may lead to an open order. The matchers must learn that a refused replace's no longer does. */
    private boolean mayReuseClOrdId(FixMessage message) {
        unansweredIds.removeKeysBelow(flow.getFirstSeqNum(Long.MAX_VALUE));
        long key = computeKey(message, Tags.CL_ORD_ID);
        return orders.mayLeadToOpenOrder(key)
                || unansweredIds.containsKey(key)
                || !orders.hasAllOpenOrders(outbound.getReportIndex());
    }

    private boolean mayEndOrder(FixMessage replace) {
        if (replace.getLength(Tags.ORIG_CL_ORD_ID) == 0) {
            return true;
        }
        OrderState order = new OrderState();
        return orders.getCache().findOrder(computeKey(replace, Tags.ORIG_CL_ORD_ID), order)
                && order.leavesQuantity > 0
                && getQuantity(replace) <= order.cumulativeQuantity;
    }

    private static long getQuantity(FixMessage replace) {
        return Math.max(1, replace.getQuantity(Tags.ORDER_QTY));
    }

    /** Returns an upper bound of the quantity of the open order that the cancel or replace names, or 0 if there is none. */
    private long findMaxOrderQuantity(FixMessage message) {
        if (message.getLength(Tags.ORIG_CL_ORD_ID) > 0) {
            long key = computeKey(message, Tags.ORIG_CL_ORD_ID);
            OrderState order = new OrderState();
            if (orders.getCache().findOrder(key, order) && order.leavesQuantity > 0) {
                return order.orderQuantity;
            }
            if (unansweredIds.containsKey(key)) {
                return unansweredIds.getMaxOrderQuantity(key);
            }
        }
        return mayCancelOrder(message) ? Long.MAX_VALUE : 0;
    }

    private void addUnansweredId(FixMessage message) {
        unansweredIds.addKey(
                computeKey(message, Tags.CL_ORD_ID), message.getLong(Tags.MSG_SEQ_NUM), findMaxOrderQuantity(message));
    }

    private boolean canAnswerUnstored(RequestType type) {
        return Messages.hasUnstoredAnswer(type, Reason.STORAGE_BUDGET)
                && client.getActiveVersion()
                        >= (type == RequestType.MASS_CANCEL ? ClusterVersion.V4 : ClusterVersion.V3);
    }

    private long computeKey(FixMessage message, int tag) {
        return orders.getCache().computeKey(message.getBuffer(), message.getOffset(tag), message.getLength(tag));
    }

    private static boolean isCancel(FixMessage message) {
        return message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST
                || message.getMsgType() == MsgTypes.ORDER_MASS_CANCEL_REQUEST;
    }
}
