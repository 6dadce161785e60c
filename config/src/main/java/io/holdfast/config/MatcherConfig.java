package io.holdfast.config;

import java.net.InetSocketAddress;

/** The addresses of one matcher. Peers dial {@code host}; the matcher itself listens on {@code bindHost}. */
public record MatcherConfig(String host, String bindHost, int port, int metricsPort) {
    public MatcherConfig(String host, int port, int metricsPort) {
        this(host, host, port, metricsPort);
    }

    /** Returns an unresolved address, so that each connection attempt looks the host name up again, off the event loop. */
    public InetSocketAddress getAddress() {
        return InetSocketAddress.createUnresolved(host, port);
    }

    public InetSocketAddress getBindAddress() {
        return new InetSocketAddress(bindHost, port);
    }
}
