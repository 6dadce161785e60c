package io.holdfast.gateway.session;

import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.collections.LongHashSet;

/** Tells the cancels that may end a live order from the <em>futile</em> ones, whose order is not open or has an equal held cancel. */
final class CancelClassifier {
    /** About 4 MB. The repeats of further cancels count as effective. */
    private static final int MAX_SIGNATURE_COUNT = 1 << 18;

    private static final long NO_SIGNATURE = 0;
    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final RecordStream records;
    private final OrderTracker orderTracker;

    /** Of all sessions' held cancels that end their orders unless any equal one is rejected too. */
    private LongHashSet heldSignatures = new LongHashSet();

    private long lastHeldPosition;

    CancelClassifier(RecordStream records, OrderTracker orderTracker) {
        this.records = records;
        this.orderTracker = orderTracker;
    }

    /** {@code request} is a cancel or a replace. The answer holds once all earlier replaces have left the queue. */
    boolean mayNameLiveOrder(OrderRequestDecoder request, ReportedOrders orders, long sentReportIndex) {
        return request.possDup() == Flag.TRUE
                || !orders.canDescribeOrder(request, sentReportIndex)
                || orderTracker.namesOpenOrder(orders.getCache(), request);
    }

    /** {@code request} is a cancel or a mass cancel. */
    boolean isFutile(OrderRequestDecoder request, ReportedOrders orders, long sentReportIndex) {
        return request.requestType() == RequestType.CANCEL
                && (!mayNameLiveOrder(request, orders, sentReportIndex)
                        || heldSignatures.contains(computeSignature(request, orders, sentReportIndex)));
    }

    /** Takes note of a cancel or mass cancel that is not futile and is about to be held. It must precede the tracking of the request. */
    void addHeldCancel(OrderRequestDecoder request, ReportedOrders orders, long sentReportIndex) {
        OrderCache cache = orders.getCache();
        long signature = request.requestType() == RequestType.CANCEL
                ? computeSignature(request, orders, sentReportIndex)
                : NO_SIGNATURE;
        // A duplicate is rejected, and its repeat under another ClOrdID is not.
        if (signature != NO_SIGNATURE
                && heldSignatures.size() < MAX_SIGNATURE_COUNT
                && request.refusal() == Reason.NONE
                && !orderTracker.isLoading(cache)
                && !orderTracker.hasKnownClOrdId(cache, request)
                && !orderTracker.hasMissingClOrdId(cache, request)) {
            heldSignatures.add(signature);
            lastHeldPosition = records.getEndPosition();
        }
        request.sbeRewind();
    }

    void releaseIfCommitted() {
        if (records.getCommittedPosition() > lastHeldPosition && !heldSignatures.isEmpty()) {
            heldSignatures = new LongHashSet();
        }
    }

    /** Covers the order and every field for which the matchers compare a cancel with it. */
    private long computeSignature(OrderRequestDecoder request, ReportedOrders orders, long sentReportIndex) {
        long orderId = request.possDup() != Flag.TRUE && orders.canDescribeOrder(request, sentReportIndex)
                ? orderTracker.findOrderId(orders.getCache(), request)
                : 0;
        if (orderId == 0) {
            return NO_SIGNATURE;
        }
        request.sbeRewind().skipClOrdId();
        int startOffset = request.limit();
        request.skipOrigClOrdId();
        request.skipSymbol();
        long hash = orders.getCache().computeKey(request.buffer(), startOffset, request.limit() - startOffset);
        request.sbeRewind();
        return ((hash * HASH_MULTIPLIER + orderId) * HASH_MULTIPLIER + request.orderId()) * HASH_MULTIPLIER
                + request.side();
    }
}
