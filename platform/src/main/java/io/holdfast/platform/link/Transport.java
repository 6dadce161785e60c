package io.holdfast.platform.link;

import io.holdfast.platform.Agent;
import io.holdfast.platform.NodeId;
import java.net.InetSocketAddress;

/** Opens and keeps a node's links: handshake, keep-alive, liveness timeout and reconnection. */
public interface Transport extends Agent {
    /** Accepts links on {@code address}. */
    void listen(InetSocketAddress address, LinkHandler handler);

    /** Keeps a link to {@code peer} open from now on. A second call for the same peer changes its address. */
    void dial(NodeId peer, InetSocketAddress address, LinkHandler handler);

    /** Writes the queued messages of every link. A node calls it at the end of each {@code doWork}. */
    void flushLinks();
}
