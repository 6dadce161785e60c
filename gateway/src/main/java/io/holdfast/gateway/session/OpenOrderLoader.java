package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.gateway.cluster.Fetch;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.protocol.sbe.FetchOpenOrdersEncoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.OpenOrdersDecoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Fills a session's {@link OrderCache} with the orders left open by its earlier connections. */
final class OpenOrderLoader implements Fetch {
    private final SessionContext context;
    private final ActiveSession session;
    private final OrderCache cache;
    private long cursor;
    private boolean complete;

    /** The newest report whose effect the loaded orders may show. */
    private long lastReportIndex;

    OpenOrderLoader(SessionContext context, ActiveSession session, OrderCache cache) {
        this.context = context;
        this.session = session;
        this.cache = cache;
    }

    /** Starts loading, unless the session has never had a report. */
    void startLoading(LogonGrant grant) {
        complete = grant.lastReportIndex() == 0;
        if (!complete) {
            context.openOrderFetches.schedule(this);
        }
    }

    /** Tells whether the cache holds every order that is open after the report {@code sentReportIndex}. */
    boolean hasAllOrders(long sentReportIndex) {
        return complete && sentReportIndex >= lastReportIndex;
    }

    boolean isComplete() {
        return complete;
    }

    @Override
    public boolean isNeeded() {
        return session.isConnected();
    }

    @Override
    public int encodeRequest(MutableDirectBuffer buffer, long fetchId) {
        return HEADER_LENGTH
                + new FetchOpenOrdersEncoder()
                        .wrapAndApplyHeader(buffer, 0, context.headerEncoder)
                        .fetchId(fetchId)
                        .sessionId(session.getSessionId())
                        .cursor(cursor)
                        .sessionEpoch(session.getEpoch())
                        .encodedLength();
    }

    @Override
    public boolean onReply(DirectBuffer buffer, int offset) {
        OpenOrdersDecoder reply = new OpenOrdersDecoder().wrapAndApplyHeader(buffer, offset, context.headerDecoder);
        if (reply.status() != FetchStatus.OK) {
            return false;
        }
        // A matcher of release 0.1.0 sends a shorter block, without lastReportIndex.
        if (context.headerDecoder.blockLength() >= OpenOrdersDecoder.BLOCK_LENGTH) {
            lastReportIndex = Math.max(lastReportIndex, reply.lastReportIndex());
        }
        int position = reply.limit() + OpenOrdersDecoder.ordersHeaderLength();
        int limit = position + reply.ordersLength();
        for (; position < limit; position += LENGTH_PREFIX_SIZE + buffer.getInt(position)) {
            context.orderTracker.loadOpenOrder(cache, buffer, position + LENGTH_PREFIX_SIZE, context.getNowNs());
        }
        cursor = reply.cursor();
        complete = cursor == 0;
        if (!complete) {
            context.openOrderFetches.schedule(this);
        }
        session.onOpenOrdersLoaded();
        return true;
    }
}
