package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.RequestQueue;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectReason;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.collections.LongHashSet;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Refuses untransmitted requests of a session under overload. The rejects go ahead of the requests that it keeps, so cancels
 * between them do not split their run. See journal/decisions/response-runs.md.
 */
final class RequestShedder {
    private static final int MAX_RETAINED_KEY_COUNT = 512;

    private final LoopClock clock;
    private final ClusterClient client;
    private final RecordStream records;
    private final ResponseRun run;
    private final ShedReplaces shedReplaces;
    private final BusinessRejectWriter rejects = new BusinessRejectWriter();
    private final UnsafeBuffer requestBytes = new UnsafeBuffer();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer();
    private final UnsafeBuffer origClOrdId = new UnsafeBuffer();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final OrderRequestDecoder trackedRequest = new OrderRequestDecoder();
    private final OrderRequestEncoder requestEditor = new OrderRequestEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final ExpandableArrayBuffer refusalBytes = new ExpandableArrayBuffer();
    private final ExpandableArrayBuffer heldBytes = new ExpandableArrayBuffer();
    private final HeldRequestEncoder held = new HeldRequestEncoder();

    // The keys of the ClOrdIDs and OrigClOrdIDs of the requests that are in flight, or that the current call has kept.
    private final LongHashSet keptKeys = new LongHashSet();
    private final LongHashSet keptOrigKeys = new LongHashSet();

    /** The number that the reject of a request will get, while that request is leaving the queue. Otherwise 0. */
    private long currentRejectSeqNum;

    RequestShedder(
            LoopClock clock, ClusterClient client, RecordStream records, ResponseRun run, ShedReplaces shedReplaces) {
        this.shedReplaces = shedReplaces;
        this.clock = clock;
        this.client = client;
        this.records = records;
        this.run = run;
    }

    /** Returns how many requests it has refused, which is none before cluster version 5. */
    int refuseRequests(
            RefusalPolicy policy,
            OrderFlow flow,
            ReportedOrders orders,
            OutboundSequence outbound,
            SessionOutput output) {
        RequestQueue queue = flow.getQueue();
        int sessionId = flow.getSessionId();
        long barrierPosition = records.getBarriers().getSessionPosition(sessionId);
        long startPosition = records.getEndPosition();
        long firstSeqNum = Long.MAX_VALUE;
        int refusedCount = 0;
        queue.forEachInFlight(client.getCommittedNumber(), inFlightOffset -> {
            wrapRequest(queue, inFlightOffset);
            addKeptKeys(orders.getCache());
        });
        int offset = queue.findFirstUntransmitted();
        while (offset != RequestQueue.NO_OFFSET && canRefuseMore(output)) {
            int nextOffset = queue.findNextUntransmitted(offset);
            wrapRequest(queue, offset);
            RefusalPolicy.Action action =
                    canRefuse(orders.getCache()) ? policy.selectAction(queue, offset) : RefusalPolicy.Action.KEEP;
            if (action == RefusalPolicy.Action.STOP) {
                break;
            }
            if (action == RefusalPolicy.Action.REFUSE) {
                firstSeqNum = Math.min(firstSeqNum, request.inboundSeqNum());
                refuseRequest(flow, offset, orders.getCache(), outbound);
                refusedCount++;
            } else {
                addKeptKeys(orders.getCache());
            }
            offset = nextOffset;
        }
        run.finishRun(outbound);
        if (refusedCount > 0) {
            records.getBarriers().resetSessionPosition(sessionId, barrierPosition);
            flow.getRefusalBarriers().addRun(firstSeqNum);
            flow.chargeRecords(startPosition);
            flow.chargeLateResponse(refusedCount, records.getEndPosition() - startPosition);
        }
        clearKeys(keptKeys);
        clearKeys(keptOrigKeys);
        return refusedCount;
    }

    /** Takes note of a request that was refused here, once the outcomes of all earlier ones are known. */
    void trackRefusal(DirectBuffer refused, ReportedOrders orders, OutboundSequence outbound) {
        trackedRequest.wrapAndApplyHeader(refused, 0, headerDecoder);
        if (trackedRequest.requestType() == RequestType.REPLACE) {
            orders.trackRefusedReplace(
                    trackedRequest,
                    /* usesUpClOrdId= */ true,
                    Math.max(outbound.getNextSeqNum() - 1, currentRejectSeqNum));
        } else if (trackedRequest.requestType() == RequestType.NEW_ORDER) {
            orders.trackRefusedOrder(trackedRequest, outbound.getReportIndex());
        }
    }

    private boolean canRefuseMore(SessionOutput output) {
        return client.acceptsResponseBlocks()
                && !records.isFull()
                && output.hasLeaseCapacity(client.getSequenceLease());
    }

    private void wrapRequest(RequestQueue queue, int offset) {
        requestBytes.wrap(queue.getBuffer(), offset, queue.getLength(offset));
        request.wrapAndApplyHeader(requestBytes, 0, headerDecoder).wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
    }

    /**
     * The matchers learn of a refused replace before the kept requests, and after a crash or a move also before those in flight.
     * That must not change where a ClOrdID leads.
     */
    private boolean canRefuse(OrderCache cache) {
        return LateResponder.canRefuse(request, /* isTransmitted= */ false)
                && request.possDup() != Flag.TRUE
                && request.possResend() != Flag.TRUE
                && (request.requestType() != RequestType.REPLACE
                        || !(shedReplaces.isFull()
                                || containsText(keptKeys, cache, clOrdId)
                                || containsText(keptKeys, cache, origClOrdId)
                                || containsText(keptOrigKeys, cache, clOrdId)));
    }

    private static boolean containsText(LongHashSet keys, OrderCache cache, DirectBuffer text) {
        return !keys.isEmpty() && text.capacity() > 0 && keys.contains(cache.computeKey(text, 0, text.capacity()));
    }

    private void addKeptKeys(OrderCache cache) {
        keptKeys.add(cache.computeKey(clOrdId, 0, clOrdId.capacity()));
        keptOrigKeys.add(cache.computeKey(origClOrdId, 0, origClOrdId.capacity()));
    }

    /** Clearing takes time in proportion to the capacity, which one long queue must not leave high. */
    private static void clearKeys(LongHashSet keys) {
        boolean isOversized = keys.size() > MAX_RETAINED_KEY_COUNT;
        keys.clear();
        if (isOversized) {
            keys.compact();
        }
    }

    private void refuseRequest(OrderFlow flow, int offset, OrderCache cache, OutboundSequence outbound) {
        rejects.encodeUnavailableReject(request, BusinessRejectReason.OVERLOADED, clock.getEpochNs());
        if (request.requestType() == RequestType.REPLACE) {
            appendRefusedReplace(cache, outbound);
        }
        long inboundSeqNum = request.inboundSeqNum();
        currentRejectSeqNum = outbound.getNextSeqNum();
        flow.markRefused(offset);
        currentRejectSeqNum = 0;
        run.addEarlyReject(outbound, rejects.getBuffer(), inboundSeqNum);
    }

    /** It precedes the reject's record, so it is durable before the reject. It has no copy, because a leader commits it. */
    private void appendRefusedReplace(OrderCache cache, OutboundSequence outbound) {
        request.sbeRewind().skipClOrdId();
        request.skipOrigClOrdId();
        request.skipSymbol();
        request.skipAccount();
        // The matchers store only its ClOrdID, so the attributes would only take the window.
        refusalBytes.putBytes(0, requestBytes, 0, request.limit());
        requestEditor
                .wrap(refusalBytes, HEADER_LENGTH)
                .refusal(Reason.BUSINESS_REJECTED)
                .limit(request.limit());
        requestEditor.putAttributes(refusalBytes, 0, 0);
        held.wrapAndApplyHeader(heldBytes, 0, headerEncoder)
                .logonId(outbound.getLogonId())
                .firstSeqNum(Messages.UNORDERED_FIRST_SEQ_NUM)
                .orderId(0)
                .isClOrdIdInUse(Flag.FALSE)
                .putRequest(refusalBytes, 0, requestEditor.limit());
        shedReplaces.appendRecord(
                request.sessionId(),
                cache.computeKey(clOrdId, 0, clOrdId.capacity()),
                cache.computeKey(origClOrdId, 0, origClOrdId.capacity()),
                heldBytes,
                held.limit());
    }
}
