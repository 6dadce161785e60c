package io.holdfast.config;

import java.net.InetSocketAddress;

/** A row of feeds.csv: where one learner publishes market data, and a login for its binary port. */
public record FeedEntry(String name, String host, int fixPort, int binaryPort, String username, Secret password) {
    /** The address is unresolved, so this never blocks. */
    public InetSocketAddress getBinaryAddress() {
        return InetSocketAddress.createUnresolved(host, binaryPort);
    }

    public InetSocketAddress getFixAddress() {
        return InetSocketAddress.createUnresolved(host, fixPort);
    }
}
