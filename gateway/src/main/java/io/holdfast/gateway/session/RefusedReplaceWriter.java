package io.holdfast.gateway.session;

import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RefusedReplaceEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Makes the ClOrdID of a replace that gets a BusinessMessageReject lead to its order, here and at the matchers. */
final class RefusedReplaceWriter {
    private final LoopClock clock;
    private final RecordStream records;
    private final OrderTracker orderTracker;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer text = new UnsafeBuffer();
    private final RefusedReplaceEncoder record = new RefusedReplaceEncoder();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    RefusedReplaceWriter(LoopClock clock, RecordStream records, OrderTracker orderTracker) {
        this.clock = clock;
        this.records = records;
        this.orderTracker = orderTracker;
    }

    /** Must precede the reject's sequence record, so that the refusal is durable before the broker sees it. */
    void recordRefusal(OrderRequestDecoder replace, ReportedOrders orders, int clusterVersion) {
        if (!orderTracker.trackRefusedReplace(orders.getCache(), replace, clock.getNowNs())) {
            return;
        }
        long orderId = orderTracker.findOrderId(orders.getCache(), replace);
        if (!orders.isComplete() || orders.getCache().hasDroppedOrders()) {
            orderId = Math.max(0, orderId);
        }
        boolean hasRecord = clusterVersion >= ClusterVersion.V3;
        if (hasRecord) {
            record.wrapAndApplyHeader(buffer, 0, header)
                    .sessionId(replace.sessionId())
                    .sessionEpoch(replace.sessionEpoch())
                    .inboundSeqNum(replace.inboundSeqNum())
                    .orderId(orderId)
                    .transactTimeNs(clock.getEpochNs());
            replace.sbeRewind().wrapClOrdId(text);
            record.putClOrdId(text, 0, text.capacity());
            replace.wrapOrigClOrdId(text);
            record.putOrigClOrdId(text, 0, text.capacity());
            records.append(buffer, 0, record.limit());
        }
        if (!hasRecord || orderId == 0) {
            orders.addRefusedReplace(replace.sbeRewind().clOrdId(), replace.origClOrdId(), hasRecord);
        } else if (orderId == OrderTracker.UNKNOWN_ORDER_ID) {
            orders.addRefusedReplaceOfUnknownOrder(replace.sbeRewind().clOrdId(), replace.origClOrdId());
        }
    }
}
