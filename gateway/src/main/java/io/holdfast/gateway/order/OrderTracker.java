package io.holdfast.gateway.order;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.Reason;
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
    static final byte PENDING_CANCEL = '6';
    static final byte PENDING_REPLACE = 'E';

    /** In place of an OrdStatus: the entry's orderId is the key of another ClOrdID of its order. */
    private static final byte ALIAS = 0;

    /** Ends the search in a cycle, which a broker can make of ClOrdIDs that name no order. */
    private static final int MAX_ALIAS_COUNT = 256;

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
            if (report.requestType() != RequestType.STATUS && report.requestType() != RequestType.MASS_STATUS) {
                trackRefusal(cache, report, nowNs);
            }
            return;
        }
        readState(report);
        long key = readKey(cache, report);
        long origKey = report.origClOrdIdLength() == 0 ? 0 : readKey(cache, report);
        boolean isCancelAnswer = origKey != 0 && execType == EXEC_TYPE_CANCELED;
        cache.putOrder(isCancelAnswer ? origKey : key, state, state.leavesQuantity == 0, nowNs);
        if (origKey != 0 && execType == EXEC_TYPE_REPLACED) {
            putAlias(cache, origKey, key, true, nowNs);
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
        // An OrigClOrdID is that of a refused request, which still leads to the order.
        long refusedKey = report.origClOrdIdLength() == 0 ? 0 : readKey(cache, report);
        if (refusedKey != 0 && !cache.containsOrder(refusedKey)) {
            putAlias(cache, refusedKey, key, false, nowNs);
        }
    }

    /** Tells whether {@code request} is a cancel or replace of an order that {@code cache} lacks. */
    public boolean namesUnknownOrder(OrderCache cache, OrderRequestDecoder request) {
        request.sbeRewind().skipClOrdId();
        request.wrapOrigClOrdId(origClOrdId);
        request.sbeRewind();
        RequestType type = request.requestType();
        return (type == RequestType.CANCEL || type == RequestType.REPLACE)
                && !cache.containsOrder(cache.computeKey(origClOrdId, 0, origClOrdId.capacity()));
    }

    /** Takes note of a committed request that gets no notice, and whose report is still to come. */
    public void trackUnreportedRequest(OrderCache cache, OrderRequestDecoder request, long nowNs) {
        request.wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        setUnreportedState(request);
        trackRequest(cache, request.requestType(), nowNs);
    }

    /** Encodes the PendingNotice that answers {@code request} under {@code seqNum}, and returns its length. */
    public int encodeNotice(
            OrderCache cache,
            PendingAmendments amendments,
            OrderRequestDecoder request,
            long seqNum,
            long nowNs,
            long epochNs,
            MutableDirectBuffer target) {
        request.sbeRewind().wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        findState(cache, amendments, request);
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
        trackRequest(cache, request.requestType(), nowNs);
        return HEADER_LENGTH + notice.encodedLength();
    }

    private void findState(OrderCache cache, PendingAmendments amendments, OrderRequestDecoder request) {
        RequestType type = request.requestType();
        boolean isNew = type == RequestType.NEW_ORDER;
        long origKey = followAliases(cache, computeKey(cache, origClOrdId));
        boolean known = !isNew && cache.findOrder(origKey, state) && state.ordStatus != ALIAS;
        if (!known) {
            setUnreportedState(request);
        }
        if (!known || state.leavesQuantity > 0) {
            state.ordStatus = isNew ? PENDING_NEW : type == RequestType.REPLACE ? PENDING_REPLACE : PENDING_CANCEL;
        }
        // A repeated replace may have had its outcome long ago.
        boolean isAmendment =
                type == RequestType.CANCEL || (type == RequestType.REPLACE && request.possDup() != Flag.TRUE);
        if (isAmendment && known && state.leavesQuantity > 0) {
            amendments.addAmendment(type == RequestType.CANCEL, request.inboundSeqNum(), state.orderId, origKey);
        }
    }

    /** The ClOrdID of a refused request leads to its order, whose last accepted ClOrdID the reject names. */
    private void trackRefusal(OrderCache cache, ReportDecoder reject, long nowNs) {
        long key = readKey(cache, reject);
        if (reject.kind() != ReportKind.CANCEL_REJECT
                || reject.orderId() == 0
                || reject.reason() == Reason.DUPLICATE_CL_ORD_ID) {
            if (cache.findOrder(key, state) && (state.ordStatus == PENDING_NEW || state.ordStatus == ALIAS)) {
                cache.putOrder(key, state, true, nowNs);
            }
        } else if (reject.leavesQuantity() > 0) {
            putAlias(cache, key, readKey(cache, reject), true, nowNs);
        } else {
            readState(reject);
            cache.putOrder(key, state, true, nowNs);
        }
    }

    /** A later cancel or replace may name this request's ClOrdID until its outcome ends the entry. */
    private void trackRequest(OrderCache cache, RequestType type, long nowNs) {
        long key = computeKey(cache, clOrdId);
        if (type == RequestType.NEW_ORDER && !cache.containsOrder(key)) {
            cache.putOrder(key, state, false, nowNs);
        } else if (type == RequestType.REPLACE && !cache.containsOrder(key)) {
            putAlias(cache, key, followAliases(cache, computeKey(cache, origClOrdId)), false, nowNs);
        }
    }

    private void setUnreportedState(OrderRequestDecoder request) {
        state.orderId = 0;
        state.averagePrice = 0;
        state.orderQuantity = Math.clamp(request.quantity(), 0, Integer.MAX_VALUE);
        state.cumulativeQuantity = 0;
        state.leavesQuantity = request.requestType() == RequestType.NEW_ORDER ? state.orderQuantity : 0;
        state.ordStatus = PENDING_NEW;
    }

    private long followAliases(OrderCache cache, long firstKey) {
        long key = firstKey;
        for (int count = 0;
                count < MAX_ALIAS_COUNT && cache.findOrder(key, state) && state.ordStatus == ALIAS;
                count++) {
            key = state.orderId;
        }
        return key;
    }

    private void putAlias(OrderCache cache, long key, long targetKey, boolean isFinished, long nowNs) {
        state.ordStatus = ALIAS;
        state.orderId = targetKey;
        if (key != targetKey) {
            cache.putOrder(key, state, isFinished, nowNs);
        }
    }

    private static long computeKey(OrderCache cache, DirectBuffer text) {
        return cache.computeKey(text, 0, text.capacity());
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
    static long readKey(OrderCache cache, ReportDecoder report) {
        int offset = report.limit() + ReportDecoder.clOrdIdHeaderLength();
        return cache.computeKey(report.buffer(), offset, report.skipClOrdId());
    }
}
