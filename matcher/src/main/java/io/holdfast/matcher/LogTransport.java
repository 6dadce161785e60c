package io.holdfast.matcher;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.platform.link.Transport;
import java.net.InetSocketAddress;
import java.util.BitSet;

/** The transport as the log sees it. It passes the links that the log dials through the node's router too. */
final class LogTransport implements Transport {
    private final Transport transport;
    private final LinkHandler router;
    private final BitSet dialedIndexes = new BitSet();

    LogTransport(Transport transport, LinkHandler router) {
        this.transport = transport;
        this.router = router;
    }

    /** Only one end of each pair dials, and the other needs no address. */
    void setMatcherAddress(int matcherIndex, InetSocketAddress address) {
        if (dialedIndexes.get(matcherIndex)) {
            transport.dial(NodeId.ofMatcher(matcherIndex), address, router);
        }
    }

    /** The router sends a matcher's events to the log, which is {@code handler}. */
    @Override
    public void dial(NodeId peer, InetSocketAddress address, LinkHandler handler) {
        dialedIndexes.set(peer.index());
        transport.dial(peer, address, router);
    }

    @Override
    public void listen(InetSocketAddress address, LinkHandler handler) {
        throw new UnsupportedOperationException("the log cannot listen on " + address + ": the matcher has one port");
    }

    @Override
    public void flushLinks() {
        transport.flushLinks();
    }

    @Override
    public int doWork(long nowNs) {
        return transport.doWork(nowNs);
    }
}
