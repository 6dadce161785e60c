package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.ResponseBlockWriter;
import org.agrona.DirectBuffer;

/** Gives consecutive pending notices and rejects of one session a common record. A run ends within the call that starts it. */
final class ResponseRun {
    private static final long RATE_WINDOW_NS = 250_000_000L;

    /** Below this many responses in a window, their records are no burden, and a wait would only delay them. */
    private static final int MIN_BUSY_RESPONSE_COUNT = 250;

    private final LoopClock clock;
    private final ClusterClient client;
    private final ResponseBlockWriter block = new ResponseBlockWriter();

    private long windowStartNs;
    private int windowResponseCount;
    private long busyUntilNs;

    ResponseRun(LoopClock clock, ClusterClient client) {
        this.clock = clock;
        windowStartNs = clock.getNowNs();
        busyUntilNs = windowStartNs;
        this.client = client;
    }

    /** Returns how much earlier or later than its deadline a late response may leave, so that it joins a run. */
    long getIntervalNs() {
        return client.acceptsResponseBlocks() && clock.getNowNs() - busyUntilNs < 0
                ? Deadlines.RESPONSE_RUN_INTERVAL_NS
                : 0;
    }

    /** Numbers the PendingNotice or BusinessReject at the start of {@code response}. Its request must have left the queue. */
    void addResponse(OutboundSequence outbound, DirectBuffer response) {
        while (!block.tryAddMessage(response)) {
            finishRun(outbound);
        }
        outbound.queueResponse(response);
        countResponse(clock.getNowNs());
        if (!client.acceptsResponseBlocks()) {
            finishRun(outbound);
        }
    }

    /** Like {@link #addResponse}, for the reject of {@code inboundSeqNum}, which may overtake the outcomes of earlier requests. */
    void addEarlyReject(OutboundSequence outbound, DirectBuffer reject, long inboundSeqNum) {
        if (!outbound.canAddRefusedSeqNum(inboundSeqNum)) {
            finishRun(outbound);
        }
        addResponse(outbound, reject);
        outbound.addRefusedSeqNum(inboundSeqNum);
    }

    /** Appends the record of the responses so far, if there are any. */
    void finishRun(OutboundSequence outbound) {
        if (block.getMessageCount() > 0) {
            outbound.recordResponses(block.getBody(), block.getBodyLength());
            block.clearBlock();
        }
    }

    private void countResponse(long nowNs) {
        if (nowNs - windowStartNs >= RATE_WINDOW_NS) {
            windowStartNs = nowNs;
            windowResponseCount = 0;
        }
        if (++windowResponseCount >= MIN_BUSY_RESPONSE_COUNT) {
            busyUntilNs = nowNs + 2 * RATE_WINDOW_NS;
        }
    }
}
