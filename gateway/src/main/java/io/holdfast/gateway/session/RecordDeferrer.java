package io.holdfast.gateway.session;

import io.holdfast.config.Metrics;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Lets the other sessions pass one session's long backlog of records, as far as none of them and no queued request may cancel a
 * live order. The session's own requests wait for those records. In a standing backlog, the others pass all that a flooding firm has added since the outage.
 */
final class RecordDeferrer {
    /** For each request that a gateway may have in flight, so 256 KiB in all. A shorter backlog delays the others by about one commit. */
    private static final int MIN_DEFERRED_BYTES_PER_SLOT = 32;

    private final RecordStream records;
    private final CancelClassifier cancels;
    private final Metrics.Counter deferredBacklogs;
    private final int sessionId;
    private final int minDeferredBytes;
    private final UnsafeBuffer requestBytes = new UnsafeBuffer();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    // The session's records since its last one that may cancel a live order.
    private long futileStartPosition;
    private long futileEndPosition;
    private long futileBytes;

    // The inbound numbers of the last queued requests that were examined, may cancel a live order, and may replace one.
    private long examinedSeqNum;
    private long urgentSeqNum;
    private long replaceSeqNum;

    private boolean wasDeferred;

    RecordDeferrer(
            RecordStream records,
            CancelClassifier cancels,
            Metrics.Counter deferredBacklogs,
            int sessionId,
            int maxInFlightCount) {
        minDeferredBytes = MIN_DEFERRED_BYTES_PER_SLOT * maxInFlightCount;
        this.records = records;
        this.cancels = cancels;
        this.deferredBacklogs = deferredBacklogs;
        this.sessionId = sessionId;
        futileStartPosition = records.getEndPosition();
        wasDeferred = isDeferred();
    }

    boolean isDeferred() {
        return records.isDeferred(sessionId);
    }

    /** Returns true once after each deferral, which another session or the stream's progress can end too. */
    boolean pollDeferralEnd() {
        boolean hasEnded = wasDeferred && !isDeferred();
        wasDeferred &= !hasEnded;
        return hasEnded;
    }

    void onRecordsAppended(long byteCount) {
        if (byteCount > 0) {
            futileBytes = byteCount + (records.isTransmitted(futileEndPosition) ? 0 : futileBytes);
            futileEndPosition = records.getEndPosition();
        }
    }

    /** All of the session's records so far must precede the other sessions' orders. */
    void markRecordsUrgent() {
        futileStartPosition = records.getEndPosition();
        futileBytes = 0;
        records.endDeferral(sessionId);
    }

    /** Starts or ends the deferral of a connected session. */
    void pollBacklog(OrderFlow flow, ReportedOrders orders, long sentReportIndex) {
        cancels.releaseIfCommitted();
        if (!isDeferred() && !records.isTransmitted(futileEndPosition) && flow.isFirmFlooding()) {
            deferRecords(Math.min(futileStartPosition, flow.getOutageEndPosition()));
        }
        if (!isDeferred() && (futileBytes < minDeferredBytes || records.isTransmitted(futileEndPosition))) {
            return;
        }
        if (hasUrgentRequest(flow, orders, sentReportIndex)) {
            records.endDeferral(sessionId);
        } else if (!isDeferred() && !records.isTransmitted(records.getBarriers().getSharedPosition())) {
            deferRecords(futileStartPosition);
        }
    }

    private void deferRecords(long startPosition) {
        if (records.tryDeferSession(sessionId, startPosition)) {
            deferredBacklogs.increment();
            wasDeferred = true;
        }
    }

    private boolean hasUrgentRequest(OrderFlow flow, ReportedOrders orders, long sentReportIndex) {
        RequestQueue queue = flow.getQueue();
        if (queue.isEmpty()) {
            return false;
        }
        if (queue.getHeadRequestNumber() != 0) {
            // The order cache lacks the outcome of a request that the matchers may have seen.
            return true;
        }
        long firstSeqNum = queue.getHeadSeqNum();
        for (int offset = queue.findFirstUntransmitted();
                offset != RequestQueue.NO_OFFSET;
                offset = queue.findNextUntransmitted(offset)) {
            requestBytes.wrap(queue.getBuffer(), offset, queue.getLength(offset));
            long seqNum = request.wrapAndApplyHeader(requestBytes, 0, header).inboundSeqNum();
            if (seqNum > examinedSeqNum) {
                examinedSeqNum = seqNum;
                examineRequest(orders, sentReportIndex, /* followsReplace= */ replaceSeqNum >= firstSeqNum);
            }
        }
        return urgentSeqNum >= firstSeqNum;
    }

    private void examineRequest(ReportedOrders orders, long sentReportIndex, boolean followsReplace) {
        switch (request.requestType()) {
            case CANCEL, MASS_CANCEL -> {
                if (followsReplace || !cancels.isFutile(request, orders, sentReportIndex)) {
                    urgentSeqNum = examinedSeqNum;
                }
            }
            case REPLACE -> {
                if (followsReplace || cancels.mayNameLiveOrder(request, orders, sentReportIndex)) {
                    replaceSeqNum = examinedSeqNum;
                }
            }
            default -> {}
        }
    }
}
