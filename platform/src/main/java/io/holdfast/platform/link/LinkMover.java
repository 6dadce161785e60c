package io.holdfast.platform.link;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.DetachedConnection;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Network;
import io.holdfast.platform.NodeId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens the links of authenticated connections on another event loop. It runs on the loop of the handshakes. */
final class LinkMover {
    private final boolean isSameLoop;
    private final Environment target;
    private final Network targetNetwork;
    private final LinkHandler handler;
    private final LinkGroup targetLinks;

    /** Holds a peer once for each moved connection whose end the target loop has not yet reported. */
    private final List<NodeId> linkedPeers = new ArrayList<>();

    LinkMover(
            Environment source,
            Environment target,
            Network targetNetwork,
            LinkTransport.Options options,
            LinkHandler handler) {
        isSameLoop = source.equals(target);
        this.target = target;
        this.targetNetwork = targetNetwork;
        this.handler = handler;
        targetLinks = new LinkGroup(target, options, peer -> source.execute(() -> linkedPeers.remove(peer)));
    }

    LinkGroup getTargetLinks() {
        return targetLinks;
    }

    /** Returns the connection's next handler on this loop, or null if it has left. */
    @Nullable
    ConnectionHandler moveConnection(Connection connection, PeerHello hello, GenerationExchange generations) {
        linkedPeers.add(hello.nodeId());
        if (isSameLoop) {
            return targetLinks.openLink(connection, hello, generations, handler);
        }
        DetachedConnection detached = connection.detach();
        target.execute(() -> detached.attachTo(
                targetNetwork, attached -> targetLinks.openLink(attached, hello, generations, handler)));
        return null;
    }

    boolean hasLink(NodeId peer) {
        return linkedPeers.contains(peer);
    }

    void closeLinks(Predicate<Link> isSelected, String reason) {
        target.execute(() -> targetLinks.closeLinks(isSelected, reason));
    }
}
