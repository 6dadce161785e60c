package io.holdfast.gateway.order;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Keeps an {@link OrderCache} in step with the reports sent, and writes pending notices from it. */
public final class OrderTracker {
    private static final byte EXEC_TYPE_CANCELED = '4';
    private static final byte EXEC_TYPE_REPLACED = '5';
    private static final byte EXEC_TYPE_REJECTED = '8';
    private static final byte EXEC_TYPE_STATUS = 'I';
    private static final byte PENDING_NEW = 'A';
    private static final byte PENDING_CANCEL = '6';
    private static final byte PENDING_REPLACE = 'E';

    private final ReportDecoder openOrder = new ReportDecoder();
    private final PendingNoticeEncoder notice = new PendingNoticeEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final OrderState state = new OrderState();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer();
    private final UnsafeBuffer origClOrdId = new UnsafeBuffer();
    private final UnsafeBuffer text = new UnsafeBuffer();

    /** Records what {@code report}, of which no text has been read, says about its order. */
    public void trackReport(OrderCache cache, ReportDecoder report, long nowNs) {
        byte execType = report.execType();
        if (report.kind() != ReportKind.EXECUTION || execType == EXEC_TYPE_REJECTED || execType == EXEC_TYPE_STATUS) {
            return;
        }
        readState(report);
        long key = readKey(cache, report);
        long origKey = report.origClOrdIdLength() == 0 ? 0 : readKey(cache, report);
        if (origKey != 0 && (execType == EXEC_TYPE_CANCELED || execType == EXEC_TYPE_REPLACED)) {
            cache.putOrder(origKey, state, true, nowNs);
        }
        if (origKey == 0 || execType != EXEC_TYPE_CANCELED) {
            cache.putOrder(key, state, state.leavesQuantity == 0, nowNs);
        }
    }

    /** Adds an order from an earlier connection, unless a report on this one has already shown it. */
    public void loadOpenOrder(OrderCache cache, DirectBuffer buffer, int offset, long nowNs) {
        ReportDecoder report = openOrder.wrapAndApplyHeader(buffer, offset, headerDecoder);
        long key = readKey(cache, report);
        if (!cache.containsOrder(key)) {
            readState(report);
            cache.putOrder(key, state, false, nowNs);
        }
    }

    /** Tells whether {@code request} is a cancel or replace of an order that {@code cache} lacks. */
    public boolean namesUnknownOrder(OrderCache cache, OrderRequestDecoder request) {
        request.skipClOrdId();
        request.wrapOrigClOrdId(origClOrdId);
        request.sbeRewind();
        RequestType type = request.requestType();
        return (type == RequestType.CANCEL || type == RequestType.REPLACE)
                && !cache.containsOrder(cache.computeKey(origClOrdId, 0, origClOrdId.capacity()));
    }

    /** Encodes the PendingNotice that answers {@code request} under {@code seqNum}, and returns its length. */
    public int encodeNotice(
            OrderCache cache,
            OrderRequestDecoder request,
            long seqNum,
            long nowNs,
            long epochNs,
            MutableDirectBuffer target) {
        request.wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        findState(cache, request, nowNs);
        notice.wrapAndApplyHeader(target, 0, headerEncoder)
                .sessionId(request.sessionId())
                .sessionEpoch(request.sessionEpoch())
                .seqNum(seqNum)
                .requestType(request.requestType())
                .side(request.side())
                .ordStatus(state.ordStatus)
                .orderId(state.orderId)
                .transactTimeNs(epochNs)
                .orderQuantity(state.orderQuantity)
                .cumulativeQuantity(state.cumulativeQuantity)
                .leavesQuantity(state.leavesQuantity)
                .averagePrice(state.averagePrice)
                .putClOrdId(clOrdId, 0, clOrdId.capacity())
                .putOrigClOrdId(origClOrdId, 0, origClOrdId.capacity());
        request.wrapSymbol(text);
        notice.putSymbol(text, 0, text.capacity());
        request.wrapAccount(text);
        notice.putAccount(text, 0, text.capacity());
        request.wrapAttributes(text);
        notice.putAttributes(text, 0, text.capacity());
        return HEADER_LENGTH + notice.encodedLength();
    }

    private void findState(OrderCache cache, OrderRequestDecoder request, long nowNs) {
        RequestType type = request.requestType();
        boolean isNew = type == RequestType.NEW_ORDER;
        boolean known = !isNew && cache.findOrder(cache.computeKey(origClOrdId, 0, origClOrdId.capacity()), state);
        if (!known) {
            state.orderId = 0;
            state.averagePrice = 0;
            state.orderQuantity = Math.clamp(request.quantity(), 0, Integer.MAX_VALUE);
            state.cumulativeQuantity = 0;
            state.leavesQuantity = isNew ? state.orderQuantity : 0;
        }
        if (!known || state.leavesQuantity > 0) {
            state.ordStatus = isNew ? PENDING_NEW : type == RequestType.REPLACE ? PENDING_REPLACE : PENDING_CANCEL;
        }
        // A later cancel or replace may name this ClOrdID before any report has.
        long key = cache.computeKey(clOrdId, 0, clOrdId.capacity());
        if ((isNew || type == RequestType.REPLACE) && !cache.containsOrder(key)) {
            cache.putOrder(key, state, true, nowNs);
        }
    }

    private void readState(ReportDecoder report) {
        state.orderId = report.orderId();
        state.averagePrice = report.averagePrice();
        state.orderQuantity = (int) report.orderQuantity();
        state.cumulativeQuantity = report.cumulativeQuantity();
        state.leavesQuantity = report.leavesQuantity();
        state.ordStatus = report.ordStatus();
    }

    /** Consumes the report's next text field, a ClOrdID, and returns its key. */
    private static long readKey(OrderCache cache, ReportDecoder report) {
        int offset = report.limit() + ReportDecoder.clOrdIdHeaderLength();
        return cache.computeKey(report.buffer(), offset, report.skipClOrdId());
    }
}
