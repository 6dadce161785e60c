package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.Fetch;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FetchOpenOrdersEncoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenOrdersDecoder;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Asks any replica for the order of one ClOrdID that the cache lacks, which needs no majority. */
final class OrderLookup implements Fetch {
    private final LoopClock clock;
    private final FetchOwner session;
    private final OutboundSequence outbound;
    private final String clOrdId;
    private final long deadlineNs;
    private final Consumer<DirectBuffer> orderConsumer;
    private boolean isAnswered;

    OrderLookup(
            LoopClock clock,
            FetchOwner session,
            OutboundSequence outbound,
            String clOrdId,
            long deadlineNs,
            Consumer<DirectBuffer> orderConsumer) {
        this.clock = clock;
        this.session = session;
        this.outbound = outbound;
        this.clOrdId = clOrdId;
        this.deadlineNs = deadlineNs;
        this.orderConsumer = orderConsumer;
    }

    @Override
    public boolean isNeeded() {
        return !isAnswered && session.isConnected() && clock.getNowNs() - deadlineNs < 0;
    }

    @Override
    public boolean isShort() {
        return true;
    }

    @Override
    public int encodeRequest(MutableDirectBuffer buffer, long fetchId) {
        return new FetchOpenOrdersEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .fetchId(fetchId)
                .sessionId(session.getSessionId())
                .cursor(0)
                .sessionEpoch(session.getEpoch())
                .minNextSeqNum(0)
                .clOrdId(clOrdId)
                .limit();
    }

    /** Only a replica with exactly the reports that were sent has the order as its broker knows it. */
    @Override
    public boolean onReply(DirectBuffer buffer, int offset) {
        OpenOrdersDecoder reply =
                new OpenOrdersDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        isAnswered = reply.status() == FetchStatus.OK && reply.lastReportIndex() == outbound.getReportIndex();
        if (isAnswered) {
            UnsafeBuffer orders = new UnsafeBuffer();
            reply.wrapOrders(orders);
            Messages.splitItems(orders).forEach(orderConsumer);
        }
        return isAnswered;
    }
}
