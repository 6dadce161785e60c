package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.protocol.ResponseBlockWriter;
import org.agrona.DirectBuffer;

/** Gives consecutive pending notices and rejects of one session a common record. A run ends within the call that starts it. */
final class ResponseRun {
    private final ClusterClient client;
    private final ResponseBlockWriter block = new ResponseBlockWriter();

    ResponseRun(ClusterClient client) {
        this.client = client;
    }

    /** Numbers the PendingNotice or BusinessReject at the start of {@code response}. Its request must have left the queue. */
    void addResponse(OutboundSequence outbound, DirectBuffer response) {
        while (!block.tryAddMessage(response)) {
            finishRun(outbound);
        }
        outbound.queueResponse(response);
        if (!client.acceptsResponseBlocks()) {
            finishRun(outbound);
        }
    }

    /** Appends the record of the responses so far, if there are any. */
    void finishRun(OutboundSequence outbound) {
        if (block.getMessageCount() > 0) {
            outbound.recordResponses(block.getBody(), block.getBodyLength());
            block.clearBlock();
        }
    }
}
