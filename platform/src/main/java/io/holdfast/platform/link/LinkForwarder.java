package io.holdfast.platform.link;

import io.holdfast.platform.ring.MessageQueue;
import io.holdfast.platform.ring.MessageRing;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/** The end of a {@link LinkBridge} on the loop of the sockets. */
public final class LinkForwarder implements LinkHandler {
    /** A link is no longer read while the handler has this much of it to consume. */
    private static final int MAX_UNCONSUMED_BYTES = 2 * Link.MAX_MESSAGE_LENGTH;

    /** Below every limit on {@link Link#getQueuedBytes} at which a handler waits, and above a status message. */
    private static final int WRITTEN_BYTES_PER_WAKE_UP = 2048;

    private final List<Route> routes = new ArrayList<>();
    private final Map<Link, Route> routesByLink = new HashMap<>();
    private final Int2ObjectHashMap<Route> routesById = new Int2ObjectHashMap<>();
    private final LinkBridge bridge;
    private final MessageRing inboundRing;
    private final MessageRing outboundRing;
    private final MessageRing.Reader outboundReader;
    private final int maxQueuedBytes;
    private int lastLinkId;

    LinkForwarder(LinkBridge bridge, MessageRing inboundRing, MessageRing outboundRing, int maxQueuedBytes) {
        this.bridge = bridge;
        this.inboundRing = inboundRing;
        this.outboundRing = outboundRing;
        this.maxQueuedBytes = maxQueuedBytes;
        outboundReader = outboundRing.createReader(this::offerMessages);
    }

    @Override
    public void onLinkOpened(Link link) {
        Route route = new Route(link, new RingLink(++lastLinkId, link, outboundRing, maxQueuedBytes));
        routes.add(route);
        routesByLink.put(link, route);
        routesById.put(lastLinkId, route);
        inboundRing.writeTask(() -> bridge.addLink(route.ringLink));
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        Route route = Objects.requireNonNull(routesByLink.get(link));
        if (route.forwardedBytes - route.ringLink.consumedBytes.get() > MAX_UNCONSUMED_BYTES) {
            return false;
        }
        route.forwardedBytes += Frames.OVERHEAD_LENGTH + length;
        inboundRing.writeMessage(route.ringLink.id, MessageRing.NO_BYTES, buffer, offset, length);
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        Route route = Objects.requireNonNull(routesByLink.remove(link));
        routes.remove(route);
        routesById.remove(route.ringLink.id);
        inboundRing.writeTask(() -> bridge.removeLink(route.ringLink, reason));
    }

    /** Queues the handler's messages on their links, and returns the work done. Call it before the links are flushed. */
    public int queueOutput() {
        inboundRing.flush();
        return outboundReader.readMessages();
    }

    /** Tells the handler's loop what has arrived and what the sockets have accepted. Call it after the links are flushed. */
    public void publishProgress() {
        for (int i = 0; i < routes.size(); i++) {
            if (routes.get(i).publishProgress()) {
                inboundRing.requestWakeUp();
            }
        }
        inboundRing.flush();
    }

    void flushLinks() {
        routes.forEach(route -> route.link.flush());
    }

    private void offerMessages(int linkId, DirectBuffer buffer, int offset, int length) {
        Route route = routesById.get(linkId);
        for (int position = offset; route != null && position < offset + length; ) {
            int messageLength = buffer.getInt(position, ByteOrder.LITTLE_ENDIAN);
            if (!route.link.offer(buffer, position + MessageQueue.PREFIX_LENGTH, messageLength)) {
                route.link.close("the send buffer is full");
                return;
            }
            route.offeredBytes += Frames.OVERHEAD_LENGTH + messageLength;
            position += MessageQueue.PREFIX_LENGTH + messageLength;
        }
    }

    /** A link and its counterpart on the handler's loop. */
    private static final class Route {
        private final Link link;
        private final RingLink ringLink;
        private long forwardedBytes;
        private long offeredBytes;
        private long writtenBytes;
        private long writtenBytesAtWakeUp;
        private boolean isSocketFull;

        Route(Link link, RingLink ringLink) {
            this.link = link;
            this.ringLink = ringLink;
        }

        /** Returns whether a handler that waits for capacity may continue. Messages of this loop count as queued too. */
        boolean publishProgress() {
            boolean isWakeUpDue = isSocketFull && !link.isSocketFull();
            if (isSocketFull != link.isSocketFull()) {
                isSocketFull = !isSocketFull;
                ringLink.isSocketFull.set(isSocketFull);
            }
            if (writtenBytes != offeredBytes - link.getQueuedBytes()) {
                writtenBytes = offeredBytes - link.getQueuedBytes();
                ringLink.writtenBytes.setRelease(writtenBytes);
            }
            if (writtenBytes - writtenBytesAtWakeUp >= WRITTEN_BYTES_PER_WAKE_UP) {
                writtenBytesAtWakeUp = writtenBytes;
                isWakeUpDue = true;
            }
            return isWakeUpDue;
        }
    }
}
