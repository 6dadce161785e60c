package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderTable;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Applies the limits to one connection's requests, and rejects those that the matchers cannot answer. */
record RequestGate(
        LoopClock clock,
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
            sendReject(length);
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
            return refuseRequest(message, type, refusal);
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

    /** Tells whether {@code message} is rejected if it exceeds its firm's share, instead of waiting for credit. */
    boolean canShed(FixMessage message) {
        int msgType = message.getMsgType();
        return entry.getAdmission().isShedding()
                && (msgType == MsgTypes.NEW_ORDER_SINGLE
                        || msgType == MsgTypes.ORDER_CANCEL_REPLACE_REQUEST
                        || msgType == MsgTypes.ORDER_STATUS_REQUEST
                        || msgType == MsgTypes.ORDER_MASS_STATUS_REQUEST)
                && !message.getFlag(Tags.POSS_DUP_FLAG)
                && !message.getFlag(Tags.POSS_RESEND);
    }

    /** Tells whether a session without credit may send {@code message}, which is null if it is not complete yet. */
    boolean isExempt(@Nullable FixMessage message) {
        if (message == null || canShed(message)) {
            return true;
        }
        // Only the answer to one mass cancel shows whether the next has anything to cancel.
        return isCancel(message)
                && (message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST || flow.isEmpty())
                && entry.getAdmission().canCancelWithoutCredit()
                && mayCancelOrder(message);
    }

    /** {@code refusal}, which may be NONE, applies only to a cancel that has no live order. */
    private Reason limitCancel(FixMessage message, Reason refusal) {
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
        }
        if (!mayCancelOrder(message)) {
            return refusal;
        }
        unansweredIds.addKey(computeKey(message, Tags.CL_ORD_ID), message.getLong(Tags.MSG_SEQ_NUM));
        return Reason.NONE;
    }

    private @Nullable Reason refuseRequest(FixMessage message, RequestType type, Reason refusal) {
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
        }
        if (refusal == Reason.THROTTLED && Messages.isQuery(type)) {
            // The matchers could refuse it only with 39=8, which is false for a live order.
            int length = rejects.encodeRequestReject(message, BusinessRejectReason.THROTTLED, clock.getEpochNs());
            sendReject(length);
            return null;
        }
        // The matchers waive both limits for a replace that ends its order, so neither may hide a fault.
        boolean isWaivable =
                type == RequestType.REPLACE && (refusal == Reason.THROTTLED || refusal == Reason.STORAGE_BUDGET);
        return (isWaivable && !flow.isValidRequest(message)) ? Reason.NONE : refusal;
    }

    private void sendReject(int length) {
        outbound.sendLocalMessage(rejects.getBuffer(), length);
        entry.getAdmission()
                .onGatewayResponse(
                        /* responseCount= */ 1, Messages.HEADER_LENGTH + RecordWriter.RESPONSE_BLOCK_LENGTH + length);
    }

    /** Returns false only if the cancel or mass cancel is certain to find no live order, and has had no outcome before. */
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

    private long computeKey(FixMessage message, int tag) {
        return orders.getCache().computeKey(message.getBuffer(), message.getOffset(tag), message.getLength(tag));
    }

    private static boolean isCancel(FixMessage message) {
        return message.getMsgType() == MsgTypes.ORDER_CANCEL_REQUEST
                || message.getMsgType() == MsgTypes.ORDER_MASS_CANCEL_REQUEST;
    }
}
