package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.gateway.cancel.CopySender;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Gives a truthful response to a request that the cluster has not answered in time. Only a request that no matcher can
 * have seen is refused; any other gets a pending notice, and the cluster decides it later.
 */
final class LateResponder {
    private static final int MAX_RESPONSES_PER_STEP = 256;

    private final LoopClock clock;
    private final ClusterClient client;
    private final RecordStream records;
    private final ResponseRun run;
    private final CancelClassifier cancels;
    private final CopySender copySender;
    private final ShedReplaces shedReplaces;
    private final OrderTracker orderTracker;
    private final GatewayMetrics metrics;
    private final BusinessRejectWriter rejects = new BusinessRejectWriter();
    private final UnsafeBuffer notice = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final PendingNoticeEncoder noticeEditor = new PendingNoticeEncoder();
    private final PendingNoticeDecoder noticeDecoder = new PendingNoticeDecoder();
    private final UnsafeBuffer requestBytes = new UnsafeBuffer();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer();
    private final UnsafeBuffer origClOrdId = new UnsafeBuffer();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final OrderRequestEncoder requestEditor = new OrderRequestEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final ExpandableArrayBuffer heldBytes = new ExpandableArrayBuffer();
    private final HeldRequestEncoder held = new HeldRequestEncoder();

    LateResponder(
            LoopClock clock,
            ClusterClient client,
            RecordStream records,
            ResponseRun run,
            CancelClassifier cancels,
            CopySender copySender,
            ShedReplaces shedReplaces,
            OrderTracker orderTracker,
            GatewayMetrics metrics) {
        this.clock = clock;
        this.client = client;
        this.records = records;
        this.run = run;
        this.cancels = cancels;
        this.copySender = copySender;
        this.shedReplaces = shedReplaces;
        this.orderTracker = orderTracker;
        this.metrics = metrics;
    }

    /** Responds to a bounded number of one session's requests that are due. */
    void respondToLateRequests(
            OrderFlow flow,
            ReportedOrders orders,
            OutboundSequence outbound,
            SessionOutput output,
            boolean isConnected) {
        long backlogBytes = records.getUnreservedBytes();
        long startPosition = records.getEndPosition();
        long firstSeqNum = outbound.getNextSeqNum();
        if (!isConnected) {
            flow.removeMassQueries();
        } else if (flow.isMassQueryDue()) {
            refuseLateMassQueries(flow, outbound, output);
        }
        if (flow.isHeadDue()) {
            respondToDueRequests(flow, orders, outbound, output, isConnected);
        }
        run.finishRun(outbound);
        int responseCount = (int) (outbound.getNextSeqNum() - firstSeqNum);
        if (responseCount > 0) {
            records.skipCommitWait();
        }
        flow.chargeRecords(startPosition);
        flow.chargeLateResponse(responseCount, records.getUnreservedBytes() - backlogBytes);
    }

    private void respondToDueRequests(
            OrderFlow flow,
            ReportedOrders orders,
            OutboundSequence outbound,
            SessionOutput output,
            boolean isConnected) {
        RequestQueue queue = flow.getQueue();
        for (int count = 0; count < MAX_RESPONSES_PER_STEP && flow.canHeadJoinRun() && canRespond(output); count++) {
            wrapHead(queue);
            if (flow.isHeadCommitted() && client.getLeaderLink() != null && !isReportOverdue(output)) {
                orders.trackAmbiguity(request, /* isTransmitted= */ true, outbound.getNextSeqNum());
                removeUnreportedHead(flow, orders);
            } else if (orders.pollLookup(request, queue.getHeadArrivalNs(), outbound)) {
                return;
            } else if (canRefuse(request, queue.getHeadRequestNumber() != 0)) {
                if (mayRejectBeLost(isConnected)) {
                    refuseWithFallback(flow, orders, outbound);
                    continue;
                }
                if (request.requestType() == RequestType.REPLACE) {
                    holdRefusal(orders, outbound, isConnected);
                } else if (request.requestType() == RequestType.NEW_ORDER) {
                    orders.trackRefusedOrder(request, outbound.getReportIndex());
                }
                encodeLateReject(queue.getHeadRequestNumber() != 0);
                sendResponse(flow, outbound, rejects.getBuffer());
            } else {
                orders.trackAmbiguity(request, queue.getHeadRequestNumber() != 0, outbound.getNextSeqNum());
                boolean isUrgent = isCancel(request) && !cancels.isFutile(request, orders, outbound.getReportIndex());
                if (isUrgent) {
                    cancels.addHeldCancel(request, orders, outbound.getReportIndex());
                }
                request.sbeRewind();
                int cancelCount = orders.getAmendments().getCancelCount();
                int noticeLength = flow.isHeadAnswered() ? 0 : encodeNotice(orders, outbound);
                // Even a committed cancel was ignored if a Logon elsewhere came before it.
                if (isCancel(request) || !flow.isHeadCommitted()) {
                    long backlogBytes = records.getUncommittedBytes();
                    holdRequest(queue.getHeadRequestNumber(), noticeLength, orders, outbound, isConnected);
                    // The first cancel of an open order is no refusal, so only its notice counts towards a suspension.
                    if (isConnected && orders.getAmendments().getCancelCount() > cancelCount) {
                        records.markReserved(records.getUncommittedBytes() - backlogBytes);
                    }
                }
                if (isUrgent) {
                    flow.getDeferrer().markRecordsUrgent();
                }
                if (noticeLength > 0) {
                    sendResponse(flow, outbound, notice);
                } else {
                    // A resend may be a repeat, which gets no report.
                    if (request.possDup() != Flag.TRUE) {
                        flow.markHeadWithoutResponse();
                    }
                    flow.removeHead();
                }
            }
        }
    }

    /** A reject that no connection takes is lost if a reset elsewhere fences its record. */
    private boolean mayRejectBeLost(boolean isConnected) {
        return !isConnected
                && !Messages.isQuery(request.requestType())
                && !client.isCommittingPromptly()
                && client.getActiveVersion() >= ClusterVersion.V6;
    }

    /** Records the reject beside a held request, which the matchers answer only if a reset has fenced that record. */
    private void refuseWithFallback(OrderFlow flow, ReportedOrders orders, OutboundSequence outbound) {
        run.finishRun(outbound);
        encodeLateReject(/* isTransmitted= */ false);
        boolean isReplace = request.requestType() == RequestType.REPLACE;
        boolean isInUse =
                isReplace && !orders.trackRefusedReplace(request, doesRefusalUseUpClOrdId(), outbound.getNextSeqNum());
        requestEditor.wrap(requestBytes, HEADER_LENGTH).refusal(Reason.BUSINESS_REJECTED);
        int length = encodeHeldRequest(Messages.NO_NOTICE_ORDER_ID, isInUse, outbound);
        if (isReplace) {
            // It also links the ClOrdID to the order, so it must precede the record that settles its inbound number.
            records.append(heldBytes, 0, length);
        }
        sendResponse(flow, outbound, rejects.getBuffer());
        run.finishRun(outbound);
        if (!isReplace) {
            records.append(heldBytes, 0, length);
        }
    }

    /** Outside an outage, the commit of earlier responses frees the lease, so a burst must not exhaust it. */
    private boolean canRespond(SessionOutput output) {
        return !records.isFull()
                && (client.getLeaderlessNs() >= Deadlines.MIN_ELECTION_WAIT_NS
                        || output.hasLeaseCapacity(client.getSequenceLease()));
    }

    private void refuseLateMassQueries(OrderFlow flow, OutboundSequence outbound, SessionOutput output) {
        if (outbound.hasSentLogout() || (client.getLeaderLink() != null && output.isBrokerBehind(clock.getNowNs()))) {
            flow.restartMassQueryTimeout();
        }
        for (int count = 0; count < MAX_RESPONSES_PER_STEP && flow.isMassQueryDue() && canRespond(output); count++) {
            requestBytes.wrap(flow.removeOldestMassQuery());
            request.wrapAndApplyHeader(requestBytes, 0, headerDecoder);
            encodeLateReject(/* isTransmitted= */ true);
            run.addResponse(outbound, rejects.getBuffer());
        }
    }

    private void encodeLateReject(boolean isTransmitted) {
        metrics.unavailableRejects.increment();
        BusinessRejectReason reason = isTransmitted && changesSubscription()
                ? BusinessRejectReason.OUTCOME_UNKNOWN
                : BusinessRejectReason.CLUSTER_UNAVAILABLE;
        rejects.encodeUnavailableReject(request, reason, clock.getEpochNs());
    }

    /**
     * Submits the requests of a fenced epoch as held ones, whose outcomes the session's new connection gets. The matchers drop those that they
     * have applied. A query has no effect, and gets no outcome.
     */
    void holdFencedRequests(OrderFlow flow, OutboundSequence outbound) {
        for (; !flow.isEmpty(); flow.removeHead()) {
            wrapHead(flow.getQueue());
            if (!Messages.isQuery(request.requestType())) {
                if (!isCancel(request)) {
                    requestEditor.wrap(requestBytes, HEADER_LENGTH).refusal(Reason.EXPIRED);
                }
                records.append(
                        heldBytes,
                        0,
                        encodeHeldRequest(Messages.NO_NOTICE_ORDER_ID, /* isClOrdIdInUse= */ false, outbound));
            }
        }
    }

    /** Drops committed requests. For a session whose connection is gone, since no report will answer them here. */
    void removeCommitted(OrderFlow flow, ReportedOrders orders) {
        while (!flow.isEmpty() && flow.isHeadCommitted()) {
            wrapHead(flow.getQueue());
            removeUnreportedHead(flow, orders);
        }
        flow.removeMassQueries();
    }

    /** The notice of a later request may need the order that this one's ClOrdID leads to. */
    private void removeUnreportedHead(OrderFlow flow, ReportedOrders orders) {
        if (WaitingMassQueries.isMassQuery(request.requestType())) {
            flow.deferHead();
            return;
        }
        if (request.possDup() != Flag.TRUE || request.requestType() != RequestType.NEW_ORDER) {
            orderTracker.trackUnreportedRequest(orders.getCache(), request, clock.getNowNs());
        }
        flow.removeHead();
    }

    private void wrapHead(RequestQueue queue) {
        requestBytes.wrap(queue.getBuffer(), queue.getHeadOffset(), queue.getHeadLength());
        request.wrapAndApplyHeader(requestBytes, 0, headerDecoder);
    }

    /**
     * A repeat has no report, a mass status or SecurityList waits for its turn, and a notice would only add to a slow reader's backlog.
     */
    private boolean isReportOverdue(SessionOutput output) {
        return request.requestType() != RequestType.MASS_STATUS
                && request.requestType() != RequestType.SECURITY_LIST
                && request.possDup() != Flag.TRUE
                && !output.isBrokerBehind(clock.getNowNs());
    }

    /** A transmitted query is still answered: it uses up its inbound number, and a takeover may lose the reject. */
    static boolean canRefuse(OrderRequestDecoder request, boolean isTransmitted) {
        boolean isQuery = Messages.isQuery(request.requestType());
        boolean mayHaveBeenSeen = isTransmitted || request.possDup() == Flag.TRUE || request.possResend() == Flag.TRUE;
        return isQuery || !(isCancel(request) || mayHaveBeenSeen);
    }

    private static boolean isCancel(OrderRequestDecoder request) {
        return request.requestType() == RequestType.CANCEL || request.requestType() == RequestType.MASS_CANCEL;
    }

    /** Makes the outcome that the request's notice promises independent of this process. */
    private void holdRequest(
            long requestNumber,
            int noticeLength,
            ReportedOrders orders,
            OutboundSequence outbound,
            boolean isConnected) {
        if (requestNumber != 0) {
            // Another node may commit this copy before the gateway transmits the original again.
            requestEditor.wrap(requestBytes, HEADER_LENGTH).receipt(Receipt.markResubmitted(request.receipt()));
        }
        if (!isCancel(request)) {
            requestEditor.wrap(requestBytes, HEADER_LENGTH).refusal(Reason.EXPIRED);
            if (requestNumber != 0) {
                client.expireRequest(requestNumber);
            }
        }
        if (!isConnected) {
            // No notice can reach the broker unless this epoch commits it, so the request must not outlive the epoch.
            // It settles the earlier inbound numbers, so it follows their responses.
            run.finishRun(outbound);
            if (client.getActiveVersion() >= ClusterVersion.V6) {
                records.append(
                        heldBytes,
                        0,
                        encodeHeldRequest(Messages.NO_NOTICE_ORDER_ID, /* isClOrdIdInUse= */ false, outbound));
            } else {
                records.append(requestBytes, 0, requestBytes.capacity());
            }
            return;
        }
        long orderId = noticeLength == 0
                ? orders.findOrderIdBeforeClose(request, outbound.getReportIndex())
                : noticeDecoder.wrapAndApplyHeader(notice, 0, headerDecoder).orderId();
        sendCopies(orders.getCache(), encodeHeldRequest(orderId, /* isClOrdIdInUse= */ false, outbound));
    }

    /** Holds the HeldRequest in {@link #heldBytes}, after the refusals that decide where its ClOrdIDs lead. */
    private void sendCopies(OrderCache cache, int heldLength) {
        if (!shedReplaces.isEmpty()) {
            request.sbeRewind().wrapClOrdId(clOrdId);
            request.wrapOrigClOrdId(origClOrdId);
            request.sbeRewind();
            for (DirectBuffer text : List.of(origClOrdId, clOrdId)) {
                shedReplaces.copyChain(
                        request.sessionId(), cache.computeKey(text, 0, text.capacity()), clock.getNowNs());
            }
        }
        copySender.holdRequest(heldBytes, heldLength, clock.getNowNs());
    }

    private boolean changesSubscription() {
        return MarketStatus.isMarketRequest(request.requestType())
                && (request.side() == MarketStatus.SUBSCRIBE || request.side() == MarketStatus.UNSUBSCRIBE);
    }

    private boolean doesRefusalUseUpClOrdId() {
        return client.getActiveVersion() >= ClusterVersion.V5;
    }

    /** Tells the matchers where the request's ClOrdID leads. It precedes the reject's record, so it is durable before the reject. */
    private void holdRefusal(ReportedOrders orders, OutboundSequence outbound, boolean isConnected) {
        boolean isInUse = !orders.trackRefusedReplace(request, doesRefusalUseUpClOrdId(), outbound.getNextSeqNum());
        requestEditor.wrap(requestBytes, HEADER_LENGTH).refusal(Reason.BUSINESS_REJECTED);
        int length = encodeHeldRequest(orderTracker.findOrderId(orders.getCache(), request), isInUse, outbound);
        if (isConnected) {
            sendCopies(orders.getCache(), length);
        } else {
            // A copy would overtake the requests before it, which have none.
            records.append(heldBytes, 0, length);
        }
    }

    private int encodeHeldRequest(long orderId, boolean isClOrdIdInUse, OutboundSequence outbound) {
        return held.wrapAndApplyHeader(heldBytes, 0, headerEncoder)
                .logonId(outbound.getLogonId())
                .firstSeqNum(outbound.chainHeldRequest(request.inboundSeqNum()))
                .orderId(orderId)
                .isClOrdIdInUse(Messages.toFlag(isClOrdIdInUse))
                .putRequest(requestBytes, 0, requestBytes.capacity())
                .limit();
    }

    /** Returns 0 if the notice could be false. The request's outcome is then its first response. */
    private int encodeNotice(ReportedOrders orders, OutboundSequence outbound) {
        if (!orders.canDescribeOrder(request, outbound.getReportIndex())) {
            orderTracker.trackUnreportedRequest(orders.getCache(), request, clock.getNowNs());
            return 0;
        }
        metrics.pendingNotices.increment();
        int length = orderTracker.encodeNotice(
                orders.getCache(),
                orders.getAmendments(),
                request,
                outbound.getNextSeqNum(),
                clock.getNowNs(),
                clock.getEpochNs(),
                notice);
        noticeEditor.wrap(notice, Messages.HEADER_LENGTH).epochFloor(outbound.getEpochFloor());
        return length;
    }

    /** The request leaves the queue first, so that the response's record counts its inbound number as settled. */
    private void sendResponse(OrderFlow flow, OutboundSequence outbound, DirectBuffer response) {
        flow.removeHead();
        run.addResponse(outbound, response);
    }
}
