package io.holdfast.gateway.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.DirectBuffer;

/** One session's requests from arrival to first response: queued, transmitted, then answered by a report or late. */
final class OrderFlow {
    /** Leaves 900 ms of the promised 2 s for the timer scan, the journal's fsync and slow iterations. */
    private static final long RESPONSE_DEADLINE_NS = 1_100_000_000L;

    private static final int WAIT_DECAY_DIVISOR = 8;
    private static final int MAX_QUEUED_BYTES = 2 * 1024 * 1024;

    /** What a session may queue when the gateway's total is at its limit. */
    private static final int GUARANTEED_QUEUED_BYTES = 4 * 1024;

    private static final long MAX_TOTAL_QUEUED_BYTES = 48 * 1024 * 1024;
    private static final int MAX_LATE_RESPONSES_PER_STEP = 256;

    private final SessionContext context;
    private final SessionEntry entry;
    private final LogonGrant grant;
    private final RequestQueue queue = new RequestQueue();
    private final OrderCache orders;
    private final ReportDecoder report = new ReportDecoder();

    OrderFlow(SessionContext context, SessionEntry entry, LogonGrant grant) {
        this.context = context;
        this.entry = entry;
        this.grant = grant;
        orders = new OrderCache(context.orderTable);
    }

    OrderCache getOrders() {
        return orders;
    }

    boolean isEmpty() {
        return queue.isEmpty();
    }

    boolean hasUntransmitted() {
        return queue.hasUntransmitted();
    }

    boolean isFull() {
        boolean isGatewayFull = context.metrics.queuedBytes.getValue() >= MAX_TOTAL_QUEUED_BYTES;
        return queue.getSizeBytes() >= (isGatewayFull ? GUARANTEED_QUEUED_BYTES : MAX_QUEUED_BYTES);
    }

    /** Returns the inbound number of the oldest request without a response, or {@code defaultSeqNum}. */
    long getFirstSeqNum(long defaultSeqNum) {
        return queue.isEmpty() ? defaultSeqNum : queue.getHeadSeqNum();
    }

    /** Queues a request. Returns false if the translator cannot represent it. */
    boolean addRequest(FixMessage message, FixVersion version, Reason refusal, long arrivalNs) {
        int offset = queue.reserveRequest();
        int length = context.translator.translate(
                message, version, entry.getSessionId(), grant.sessionEpoch(), refusal, queue.getBuffer(), offset);
        if (length < 0) {
            return false;
        }
        int sizeBefore = queue.getSizeBytes();
        queue.addRequest(length, message.getLong(Tags.MSG_SEQ_NUM), arrivalNs);
        accountQueuedBytes(sizeBefore);
        context.metrics.requests.increment();
        return true;
    }

    void transmitRequests(int maxCount) {
        for (int count = 0; count < maxCount && queue.hasUntransmitted(); count++) {
            queue.transmitNext(context.client);
        }
    }

    /** Takes note of a report that has just been numbered. */
    void onReport(long reportIndex, DirectBuffer buffer, int offset) {
        report.wrapAndApplyHeader(buffer, offset, context.headerDecoder);
        if (report.sessionId() != entry.getSessionId()) {
            return;
        }
        // A report from before the Logon may name an inbound number that a reset has given out again.
        long answeredSeqNum = reportIndex > grant.lastReportIndex() ? report.inboundSeqNum() : 0;
        while (!queue.isEmpty() && queue.getHeadSeqNum() <= answeredSeqNum && queue.getHeadRequestNumber() != 0) {
            context.metrics.recordResponse(context.getNowNs() - queue.getHeadArrivalNs());
            removeHead();
        }
        context.orderTracker.trackReport(orders, buffer, offset, context.getNowNs());
    }

    /** Tells whether the oldest request is past its deadline. */
    boolean isResponseDue() {
        return !queue.isEmpty()
                && context.getNowNs() - queue.getHeadArrivalNs() >= computeMaxWaitNs(context.client.getLeaderlessNs());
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

    /** Responds to a bounded number of requests that are due. With {@code hasAllOrders}, no open order is unknown. */
    void respondToLateRequests(OutboundSequence outbound, SessionOutput output, boolean hasAllOrders) {
        for (int count = 0;
                count < MAX_LATE_RESPONSES_PER_STEP && isResponseDue() && !context.records.isFull();
                count++) {
            if (isHeadCommitted() && context.client.getLeaderLink() != null && !isHeadReportOverdue(output)) {
                removeHead();
                continue;
            }
            int length = context.lateResponder.encodeResponse(
                    queue, orders, hasAllOrders, outbound.getNextSeqNum(), context.getNowNs(), context.getEpochNs());
            removeHead();
            if (length > 0) {
                outbound.sendLocalMessage(context.lateResponder.getResponse(), length);
                context.records.skipCommitWait();
            }
        }
    }

    /** Drops committed requests. For a session whose connection is gone, since no report will answer them here. */
    void removeCommitted() {
        while (!queue.isEmpty() && isHeadCommitted()) {
            removeHead();
        }
    }

    /** Drops every request. For a fenced epoch, whose requests the cluster ignores. */
    void removeAll() {
        while (!queue.isEmpty()) {
            removeHead();
        }
    }

    void shrink() {
        queue.shrink();
    }

    /** Charges the request to the rate limit, and returns the gateway's own reason to refuse it, or NONE. */
    Reason findRefusal(int msgType, boolean isResentFromEarlierConnection) {
        if (isResentFromEarlierConnection) {
            boolean addsRisk = msgType == MsgTypes.NEW_ORDER_SINGLE || msgType == MsgTypes.ORDER_CANCEL_REPLACE_REQUEST;
            return addsRisk ? Reason.RESENT_UNSEEN : Reason.NONE;
        }
        boolean isCancel = msgType == MsgTypes.ORDER_CANCEL_REQUEST || msgType == MsgTypes.ORDER_MASS_CANCEL_REQUEST;
        if (entry.tryAcquireRate(isCancel, context.getNowNs())) {
            return Reason.NONE;
        }
        context.metrics.throttledRequests.increment();
        return Reason.THROTTLED;
    }

    /** Tells whether a committed request lacks a report that it must get, and that the broker's backlog did not delay. */
    private boolean isHeadReportOverdue(SessionOutput output) {
        return context.lateResponder.expectsReport(queue) && !output.isBrokerBehind();
    }

    private boolean isHeadCommitted() {
        return queue.getHeadRequestNumber() != 0 && context.client.isCommitted(queue.getHeadRequestNumber());
    }

    private void removeHead() {
        int sizeBefore = queue.getSizeBytes();
        queue.removeHead();
        accountQueuedBytes(sizeBefore);
    }

    private void accountQueuedBytes(int sizeBefore) {
        context.metrics.queuedBytes.setValue(
                context.metrics.queuedBytes.getValue() + queue.getSizeBytes() - sizeBefore);
    }
}
