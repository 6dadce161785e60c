package io.holdfast.platform.link;

import io.holdfast.platform.Agent;
import io.holdfast.platform.Connection;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The open links of one event loop. It keeps at most one per node. */
public final class LinkGroup implements Agent {
    /** Timers need no wake-up request, because an idle loop iterates every 10 ms. */
    static final long TIMER_INTERVAL_NS = 5_000_000;

    private final Environment environment;
    private final LinkTransport.Options options;
    private final List<FramedLink> links = new ArrayList<>();
    private final Consumer<NodeId> closeListener;
    private @Nullable FrameCompressor compressor;
    private long nextTimerNs = Long.MIN_VALUE;

    LinkGroup(Environment environment, LinkTransport.Options options, Consumer<NodeId> closeListener) {
        this.environment = environment;
        this.options = options;
        this.closeListener = closeListener;
    }

    @Override
    public int doWork(long nowNs) {
        if (nowNs >= nextTimerNs) {
            nextTimerNs = nowNs + TIMER_INTERVAL_NS;
            for (int i = 0; i < links.size(); i++) {
                links.get(i).checkTimers(nowNs);
            }
        }
        int workCount = 0;
        for (int i = 0; i < links.size(); i++) {
            workCount += links.get(i).retryStalledInput();
        }
        // After all input, so that the handler drops a fenced peer before it counts what followed the update.
        for (int i = 0; i < links.size(); i++) {
            FramedLink link = links.get(i);
            link.publishGenerations();
            if (link.reportIfClosed()) {
                links.remove(i--);
                closeListener.accept(link.getPeer());
                workCount++;
            }
        }
        return workCount;
    }

    /** Writes the queued messages of every link. */
    public void flushLinks() {
        for (int i = 0; i < links.size(); i++) {
            links.get(i).flush();
        }
    }

    FramedLink openLink(Connection connection, PeerHello hello, GenerationExchange generations, LinkHandler handler) {
        // The new peer may be a replacement, which relies on this node to have fenced its predecessor.
        links.forEach(FramedLink::publishGenerations);
        NodeId peer = hello.nodeId();
        FramedLink olderLink = peer.kind() == NodeId.Kind.OPERATOR ? null : findLink(peer);
        if (olderLink != null) {
            links.remove(olderLink);
            olderLink.close("replaced by a new link");
            olderLink.reportIfClosed();
            closeListener.accept(peer);
        }
        FramedLink link =
                new FramedLink(environment, connection, hello, generations, handler, options, this::getCompressor);
        links.add(link);
        link.publishGenerations();
        handler.onLinkOpened(link);
        return link;
    }

    boolean hasLink(NodeId peer) {
        return findLink(peer) != null;
    }

    void closeLinks(Predicate<Link> isSelected, String reason) {
        links.stream().filter(isSelected).forEach(link -> link.close(reason));
    }

    /** A process that meets no block never loads the native library. */
    private FrameCompressor getCompressor() {
        if (compressor == null) {
            compressor = new FrameCompressor();
        }
        return compressor;
    }

    private @Nullable FramedLink findLink(NodeId peer) {
        for (int i = 0; i < links.size(); i++) {
            if (links.get(i).getPeer().equals(peer)) {
                return links.get(i);
            }
        }
        return null;
    }
}
