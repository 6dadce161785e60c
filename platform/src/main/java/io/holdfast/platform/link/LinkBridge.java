package io.holdfast.platform.link;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.ring.MessageRing;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Lets a handler on one event loop use links whose sockets belong to another. All links share one ring in each direction.
 * Both ends always empty their ring, and each link has its own limits, so a stalled link delays no other.
 */
public final class LinkBridge implements Agent {
    private final List<RingLink> links = new ArrayList<>();
    private final Int2ObjectHashMap<RingLink> linksById = new Int2ObjectHashMap<>();
    private final LinkHandler handler;
    private final MessageRing outboundRing;
    private final MessageRing.Reader inboundReader;
    private final LinkForwarder forwarder;

    /** This object and {@code handler} run on {@code handlerLoop}. */
    public LinkBridge(
            Environment socketLoop,
            Environment handlerLoop,
            int ringBytes,
            LinkTransport.Options options,
            LinkHandler handler) {
        this.handler = handler;
        outboundRing = new MessageRing(handlerLoop, socketLoop, ringBytes);
        MessageRing inboundRing = new MessageRing(socketLoop, handlerLoop, ringBytes);
        inboundReader = inboundRing.createReader(this::dispatchMessage);
        forwarder = new LinkForwarder(this, inboundRing, outboundRing, options.maxSendBufferBytes());
    }

    /** Returns the end that runs on the loop of the sockets. */
    public LinkForwarder getForwarder() {
        return forwarder;
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = 0;
        for (int i = 0; i < links.size(); i++) {
            links.get(i).readProgress();
            workCount += links.get(i).retryStalledInput(handler);
        }
        return workCount + inboundReader.readMessages();
    }

    /** Passes the queued messages of every link to the loop of the sockets. Call it at the end of each {@code doWork}. */
    public void flushLinks() {
        for (int i = 0; i < links.size(); i++) {
            links.get(i).flush();
        }
        outboundRing.flush();
    }

    /** Runs {@code task} on the loop of the sockets, once that has tried to write every message offered so far. */
    public void executeAfterFlush(Runnable task) {
        flushLinks();
        outboundRing.writeTask(() -> {
            forwarder.flushLinks();
            task.run();
        });
    }

    void addLink(RingLink link) {
        links.add(link);
        linksById.put(link.id, link);
        handler.onLinkOpened(link);
    }

    void removeLink(RingLink link, String reason) {
        links.remove(link);
        linksById.remove(link.id);
        link.markClosed();
        handler.onLinkClosed(link, reason);
    }

    private void dispatchMessage(int linkId, DirectBuffer buffer, int offset, int length) {
        Objects.requireNonNull(linksById.get(linkId)).dispatchMessage(handler, buffer, offset, length);
    }
}
