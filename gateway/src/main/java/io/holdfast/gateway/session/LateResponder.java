package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectEncoder;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Gives a truthful response to a request that the cluster has not answered in time. Only a request that no matcher can
 * have seen is refused; any other gets a pending notice, and the cluster decides it later.
 */
final class LateResponder {
    private final ClusterClient client;
    private final RecordStream records;
    private final OrderTracker orderTracker;
    private final GatewayMetrics metrics;
    private final UnsafeBuffer response = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer refId = new UnsafeBuffer();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final OrderRequestEncoder requestEditor = new OrderRequestEncoder();
    private final BusinessRejectEncoder reject = new BusinessRejectEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    LateResponder(ClusterClient client, RecordStream records, OrderTracker orderTracker, GatewayMetrics metrics) {
        this.client = client;
        this.records = records;
        this.orderTracker = orderTracker;
        this.metrics = metrics;
    }

    DirectBuffer getResponse() {
        return response;
    }

    /** Returns false if the oldest request of {@code queue} may be a repeat, which has no report. */
    boolean expectsReport(RequestQueue queue) {
        request.wrapAndApplyHeader(queue.getBuffer(), queue.getHeadOffset(), headerDecoder);
        return request.possDup() != Flag.TRUE;
    }

    /**
     * Encodes the response to the oldest request of {@code queue}, to be sent as {@code seqNum}, and returns its length.
     * Returns 0 if a notice would have to describe an order that is not loaded yet: the request is held all the same,
     * and its outcome is its first response.
     */
    int encodeResponse(
            RequestQueue queue, OrderCache orders, boolean hasAllOrders, long seqNum, long nowNs, long epochNs) {
        request.wrapAndApplyHeader(queue.getBuffer(), queue.getHeadOffset(), headerDecoder);
        RequestType type = request.requestType();
        long requestNumber = queue.getHeadRequestNumber();
        boolean isCancel = type == RequestType.CANCEL || type == RequestType.MASS_CANCEL;
        boolean isCommitted = requestNumber != 0 && client.isCommitted(requestNumber);
        // A transmitted query is still answered: it uses up its inbound number, and a takeover may lose the reject.
        boolean isQuery = type == RequestType.STATUS || type == RequestType.MASS_STATUS;
        if (!isCancel && !isQuery && requestNumber != 0 && !isCommitted) {
            client.expireRequest(requestNumber);
        }
        boolean mayHaveBeenSeen =
                requestNumber != 0 || request.possDup() == Flag.TRUE || request.possResend() == Flag.TRUE;
        if (isQuery || !(isCancel || mayHaveBeenSeen)) {
            return encodeUnavailableReject(epochNs);
        }
        if (!isCommitted) {
            holdRequest(queue, isCancel);
        }
        if (!hasAllOrders && orderTracker.namesUnknownOrder(orders, request)) {
            return 0;
        }
        metrics.pendingNotices.increment();
        return orderTracker.encodeNotice(orders, request, seqNum, nowNs, epochNs, response);
    }

    /** Encodes a BusinessReject for a message type that the venue does not support, and returns its length. */
    int encodeUnsupportedReject(long refSeqNum, String refMsgType, long epochNs) {
        beginReject(refSeqNum, BusinessRejectReason.UNSUPPORTED_MESSAGE_TYPE, refMsgType, epochNs)
                .refId("")
                .attributes("");
        return HEADER_LENGTH + reject.encodedLength();
    }

    /** Encodes a BusinessReject for a status or mass status request above the rate limit, and returns its length. */
    int encodeThrottledReject(FixMessage message, long epochNs) {
        RequestType type = RequestTranslator.getRequestType(message.getMsgType());
        int idTag = type == RequestType.STATUS ? Tags.CL_ORD_ID : Tags.MASS_STATUS_REQ_ID;
        int idLength = message.getLength(idTag) > Messages.MAX_CL_ORD_ID_LENGTH ? 0 : message.getLength(idTag);
        beginReject(message.getLong(Tags.MSG_SEQ_NUM), BusinessRejectReason.THROTTLED, getMsgType(type), epochNs)
                .putRefId(message.getBuffer(), message.getOffset(idTag), idLength)
                .putAttributes(response, 0, 0);
        return HEADER_LENGTH + reject.encodedLength();
    }

    /** Copies the request into the record stream, so that the outcome that its notice promises survives a crash. */
    private void holdRequest(RequestQueue queue, boolean isCancel) {
        if (!isCancel) {
            requestEditor
                    .wrap(queue.getBuffer(), queue.getHeadOffset() + HEADER_LENGTH)
                    .refusal(Reason.EXPIRED);
        }
        records.append(queue.getBuffer(), queue.getHeadOffset(), queue.getHeadLength());
    }

    private int encodeUnavailableReject(long epochNs) {
        metrics.unavailableRejects.increment();
        request.wrapClOrdId(refId);
        if (request.requestType() == RequestType.MASS_STATUS) {
            request.wrapOrigClOrdId(refId);
        }
        String refMsgType = getMsgType(request.requestType());
        beginReject(request.inboundSeqNum(), BusinessRejectReason.CLUSTER_UNAVAILABLE, refMsgType, epochNs)
                .putRefId(refId, 0, refId.capacity())
                .putAttributes(response, 0, 0);
        return HEADER_LENGTH + reject.encodedLength();
    }

    private BusinessRejectEncoder beginReject(
            long refSeqNum, BusinessRejectReason reason, String refMsgType, long epochNs) {
        return reject.wrapAndApplyHeader(response, 0, headerEncoder)
                .refSeqNum(refSeqNum)
                .transactTimeNs(epochNs)
                .reason(reason)
                .refMsgType(refMsgType);
    }

    private static String getMsgType(RequestType type) {
        return switch (type) {
            case NEW_ORDER -> "D";
            case REPLACE -> "G";
            case STATUS -> "H";
            case MASS_STATUS -> "AF";
            default -> throw new IllegalArgumentException("a " + type + " request is never refused by the gateway");
        };
    }
}
