package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.session.FixSession;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.admission.SessionAdmission;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.gateway.order.RequestSubmitter;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.BitSet;

/** One session's requests from arrival to first response: queued, transmitted, then answered by a report or late. */
final class OrderFlow {
    /** Leaves 900 ms of the promised 2 s for the timer scan, the journal's fsync and slow iterations. */
    private static final long RESPONSE_DEADLINE_NS = 1_100_000_000L;

    private static final int WAIT_DECAY_DIVISOR = 8;
    private static final int MAX_GAP_INDEX = 1 << 22;
    private static final int MAX_QUEUED_BYTES = 2 * 1024 * 1024;

    private final LoopClock clock;
    private final ClusterClient client;
    private final RequestTranslator translator;
    private final ByteBudget totalQueued;
    private final ByteBudget bufferBudget;
    private final GatewayMetrics metrics;

    private final SessionEntry entry;
    private final SessionAdmission admission;
    private final LogonGrant grant;
    private final RequestQueue queue;
    private final long logonSeqNum;

    /** The numbers in the Logon's gap, counted from its start, whose held copies were answered. */
    private final BitSet answeredGapIndexes;

    OrderFlow(
            LoopClock clock,
            ClusterClient client,
            RequestTranslator translator,
            ByteBudget totalQueued,
            GatewayMetrics metrics,
            AcceptedLogon logon) {
        this.clock = clock;
        this.client = client;
        this.translator = translator;
        this.totalQueued = totalQueued;
        this.metrics = metrics;
        entry = logon.entry();
        admission = entry.getAdmission();
        grant = logon.grant();
        logonSeqNum = logon.request().seqNum();
        answeredGapIndexes = grant.appliedSeqNums();
        bufferBudget = logon.socket().getBudget();
        queue = new RequestQueue(bufferBudget);
    }

    /** Returns the queue for reading. Only {@link #removeHead} may shorten it. */
    RequestQueue getQueue() {
        return queue;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    boolean hasUntransmitted() {
        return queue.hasUntransmitted();
    }

    /** Tells whether the next message must stay unread, for lack of memory or because of the session's recent work. */
    boolean isFull() {
        return queue.getSizeBytes() >= bufferBudget.limitSize(totalQueued.limitSize(MAX_QUEUED_BYTES))
                || !admission.canReadMessage(
                        client.getSessionWorkRate(), queue.getRequestCount(), queue.getCancelCount(), clock.getNowNs());
    }

    /** Returns the inbound number of the oldest request without a response, or {@code defaultSeqNum}. */
    long getFirstSeqNum(long defaultSeqNum) {
        return queue.isEmpty() ? defaultSeqNum : queue.getHeadSeqNum();
    }

    boolean isRequest(FixMessage message) {
        return translator.isRequest(message.getMsgType(), entry.getDefinition().fixVersion());
    }

    /** Queues a request. Returns false, after a Reject through {@code protocol}, if it cannot be represented. */
    boolean addRequest(FixMessage message, Reason refusal, long arrivalNs, FixSession protocol) {
        int offset = queue.reserveRequest();
        int length = translator.translate(
                message, entry.getSessionId(), grant.sessionEpoch(), refusal, queue.getBuffer(), offset);
        if (length < 0) {
            protocol.rejectMessage(message, translator.getRejectReason(), translator.getRefTag());
            return false;
        }
        queue.getBuffer()
                .putLong(
                        offset + Messages.HEADER_LENGTH + OrderRequestEncoder.receiptEncodingOffset(),
                        Receipt.packReceipt(clock.getEpochNs() - (clock.getNowNs() - arrivalNs), client.getClientId()));
        int sizeBefore = queue.getSizeBytes();
        queue.addRequest(length, message.getLong(Tags.MSG_SEQ_NUM), arrivalNs);
        accountQueuedBytes(sizeBefore);
        metrics.requests.increment();
        return true;
    }

    void transmitRequests(int maxCount, RequestSubmitter submitter) {
        for (int count = 0; count < maxCount && queue.hasUntransmitted(); count++) {
            queue.transmitNext(submitter);
        }
    }

    /** Removes the requests that a newly numbered report answers. */
    void onReport(long reportIndex, ReportDecoder report) {
        // A drop copy's mass status is answered with the orders of other sessions.
        if (report.sessionId() != entry.getSessionId() && report.requestType() != RequestType.MASS_STATUS) {
            return;
        }
        // The answer to an earlier connection's request says nothing about the lower numbers of this one.
        if (reportIndex <= grant.lastReportIndex() || report.inboundSeqNum() < 0) {
            int gapIndex = findGapIndex(Math.abs(report.inboundSeqNum()));
            if (gapIndex >= 0) {
                answeredGapIndexes.set(gapIndex);
            }
            return;
        }
        admission.onReport(report, clock.getNowNs());
        long answeredSeqNum = report.inboundSeqNum();
        while (!queue.isEmpty() && queue.getHeadSeqNum() <= answeredSeqNum && queue.getHeadRequestNumber() != 0) {
            metrics.recordResponse(clock.getNowNs() - queue.getHeadArrivalNs());
            dropHead();
        }
    }

    /** Tells whether the oldest request is past its deadline. */
    boolean isResponseDue() {
        return !queue.isEmpty()
                && clock.getNowNs() - queue.getHeadArrivalNs() >= computeMaxWaitNs(client.getLeaderlessNs());
    }

    /**
     * In a long outage no request waits. The limit falls gradually, because responses then outpace requests, and
     * a gateway in its first outage has little capacity to spare. See journal/response-deadline.md.
     */
    static long computeMaxWaitNs(long leaderlessNs) {
        return Math.clamp(
                RESPONSE_DEADLINE_NS - (leaderlessNs - RESPONSE_DEADLINE_NS) / WAIT_DECAY_DIVISOR,
                0,
                RESPONSE_DEADLINE_NS);
    }

    /** Drops every request. For a fenced epoch, whose requests the cluster ignores. */
    void removeAll(ReportedOrders orders) {
        while (!queue.isEmpty()) {
            removeHead(orders);
        }
    }

    /** Called when the epoch has ended. */
    void releaseBudget() {
        queue.releaseBudget();
    }

    void shrink() {
        queue.shrink();
    }

    /** Charges the request to the session's limits, and returns the gateway's own reason to refuse it, or NONE. */
    Reason findRefusal(RequestType type, boolean isStale, ReportedOrders orders) {
        Reason refusal =
                admission.admitRequest(type, isStale, entry.getDefinition().limits(), clock.getNowNs());
        if (refusal == Reason.THROTTLED) {
            metrics.throttledRequests.increment();
        } else if (refusal == Reason.NONE
                && type == RequestType.NEW_ORDER
                && !admission.admitOrder(orders.getCache().hasCapacity(), orders.isComplete())) {
            metrics.budgetRefusals.increment();
            return Reason.CAPACITY_EXHAUSTED;
        }
        return refusal;
    }

    boolean isHeadCommitted() {
        return queue.getHeadRequestNumber() != 0 && client.isCommitted(queue.getHeadRequestNumber());
    }

    /** Tells whether the oldest request is a resend whose outcome the broker already has. */
    boolean isHeadAnswered() {
        int gapIndex = findGapIndex(queue.getHeadSeqNum());
        return gapIndex >= 0 && answeredGapIndexes.get(gapIndex);
    }

    /** Removes the oldest request without having seen its report. */
    void removeHead(ReportedOrders orders) {
        admission.onUnseenAnswer(orders.getCache().getOpenOrderCount(), clock.getNowNs());
        dropHead();
    }

    private int findGapIndex(long seqNum) {
        long gapIndex = seqNum - grant.nextInboundSeqNum();
        return seqNum < logonSeqNum && gapIndex >= 0 && gapIndex < MAX_GAP_INDEX ? (int) gapIndex : -1;
    }

    private void dropHead() {
        int sizeBefore = queue.getSizeBytes();
        queue.removeHead();
        accountQueuedBytes(sizeBefore);
    }

    private void accountQueuedBytes(int sizeBefore) {
        totalQueued.addBytes(queue.getSizeBytes() - sizeBefore);
    }
}
