package io.holdfast.matcher.delivery;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchOpenOrdersDecoder;
import io.holdfast.protocol.sbe.FetchResendDecoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenOrdersEncoder;
import io.holdfast.protocol.sbe.ResendBatchEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Answers FetchResend and FetchOpenOrders. A fetch waits in a queue of its own, never in the link, where it would hold
 * up the orders behind it.
 */
final class FetchServer {
    private static final int MAX_PENDING_FETCHES_PER_LINK = 8192;
    private static final int MAX_ACTIVE_RESENDS_PER_LINK = 2;
    private static final int MAX_RESPONSE_LENGTH = 65 * 1024;

    /** What a fetch costs of the step's budget besides its response. */
    private static final int FETCH_COST_BYTES = 512;

    private static final byte[] NO_ITEMS = {};

    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final FetchResendDecoder fetchResend = new FetchResendDecoder();
    private final FetchOpenOrdersDecoder fetchOpenOrders = new FetchOpenOrdersDecoder();
    private final ResendBatchEncoder resendBatch = new ResendBatchEncoder();
    private final OpenOrdersEncoder openOrders = new OpenOrdersEncoder();
    private final UnsafeBuffer response = new UnsafeBuffer(new byte[MAX_RESPONSE_LENGTH]);
    private final Environment environment;
    private final Engine engine;
    private final Replica replica;

    FetchServer(Environment environment, Engine engine, Replica replica) {
        this.environment = environment;
        this.engine = engine;
        this.replica = replica;
    }

    /** Takes a fetch whose lengths are checked and whose buffer it may keep. */
    void addFetch(GatewayLink gateway, DirectBuffer fetch) {
        if (gateway.pendingFetches.size() < MAX_PENDING_FETCHES_PER_LINK) {
            gateway.pendingFetches.add(fetch);
        } else {
            sendNotYet(gateway, fetch);
        }
    }

    /** Starts fetches in arrival order, and returns the budget used. */
    int startFetches(GatewayLink gateway, int budgetBytes, long nowNs) {
        int usedBytes = 0;
        while (usedBytes < budgetBytes && !gateway.pendingFetches.isEmpty() && gateway.hasCapacityForBulk()) {
            if (gateway.fetchLimiter.isOverdrawn(nowNs)) {
                environment.requestWakeUp(gateway.fetchLimiter.getEmptyNs());
                break;
            }
            int queuedBytes = gateway.link.getQueuedBytes();
            if (!tryStartFetch(gateway, gateway.pendingFetches.element())) {
                break;
            }
            gateway.pendingFetches.remove();
            usedBytes += FETCH_COST_BYTES + Math.max(0, gateway.link.getQueuedBytes() - queuedBytes);
        }
        return usedBytes;
    }

    private boolean tryStartFetch(GatewayLink gateway, DirectBuffer fetch) {
        if (!replica.isServing()) {
            sendNotYet(gateway, fetch);
        } else if (isResend(fetch)) {
            return tryStartResend(gateway, fetch);
        } else {
            fetchOpenOrders.wrapAndApplyHeader(fetch, 0, headerDecoder);
            int length = engine.getReports().encodeOpenOrders(fetchOpenOrders, response, 0);
            if (length == 0) {
                return false;
            }
            openOrders.wrap(response, Messages.HEADER_LENGTH).appliedIndex(replica.getLastEntryIndex());
            sendResponse(gateway, response, 0, length);
        }
        return true;
    }

    private boolean tryStartResend(GatewayLink gateway, DirectBuffer fetch) {
        if (gateway.activeResendCount == MAX_ACTIVE_RESENDS_PER_LINK) {
            return false;
        }
        // The response may come inside the call.
        gateway.activeResendCount++;
        boolean isStarted = engine.getReports()
                .fetchResend(fetchResend.wrapAndApplyHeader(fetch, 0, headerDecoder), (buffer, offset, length) -> {
                    gateway.activeResendCount--;
                    sendResponse(gateway, buffer, offset, length);
                });
        if (!isStarted) {
            gateway.activeResendCount--;
        }
        return isStarted;
    }

    private void sendNotYet(GatewayLink gateway, DirectBuffer fetch) {
        int bodyLength;
        if (isResend(fetch)) {
            fetchResend.wrapAndApplyHeader(fetch, 0, headerDecoder);
            bodyLength = resendBatch
                    .wrapAndApplyHeader(response, 0, headerEncoder)
                    .fetchId(fetchResend.fetchId())
                    .sessionId(fetchResend.sessionId())
                    .status(FetchStatus.NOT_YET)
                    .nextSeqNum(fetchResend.fromSeqNum())
                    .putItems(NO_ITEMS, 0, 0)
                    .encodedLength();
        } else {
            fetchOpenOrders.wrapAndApplyHeader(fetch, 0, headerDecoder);
            bodyLength = openOrders
                    .wrapAndApplyHeader(response, 0, headerEncoder)
                    .fetchId(fetchOpenOrders.fetchId())
                    .sessionId(fetchOpenOrders.sessionId())
                    .status(FetchStatus.NOT_YET)
                    .cursor(fetchOpenOrders.cursor())
                    .lastReportIndex(0)
                    .appliedIndex(0)
                    .putOrders(NO_ITEMS, 0, 0)
                    .encodedLength();
        }
        sendResponse(gateway, response, 0, Messages.HEADER_LENGTH + bodyLength);
    }

    private void sendResponse(GatewayLink gateway, DirectBuffer buffer, int offset, int length) {
        gateway.fetchLimiter.takeTokens(length, environment.getClock().getNanoTime());
        gateway.sendOrClose(buffer, offset, length);
    }

    private static boolean isResend(DirectBuffer fetch) {
        return Messages.getTemplateId(fetch, 0) == FetchResendDecoder.TEMPLATE_ID;
    }
}
