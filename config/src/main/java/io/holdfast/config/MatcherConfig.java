package io.holdfast.config;

import java.net.InetSocketAddress;

/** The addresses of one matcher. Peers dial {@code host}; the matcher itself listens on {@code bindHost}. */
public record MatcherConfig(String host, String bindHost, int port, int metricsPort) {
    public MatcherConfig(String host, int port, int metricsPort) {
        this(host, host, port, metricsPort);
    }

    /** Resolves the host name, which may block. */
    public InetSocketAddress getAddress() {
        return new InetSocketAddress(host, port);
    }

    public InetSocketAddress getBindAddress() {
        return new InetSocketAddress(bindHost, port);
    }
}
