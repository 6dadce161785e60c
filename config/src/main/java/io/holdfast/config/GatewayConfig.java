package io.holdfast.config;

import java.net.InetSocketAddress;

/**
 * The addresses of one gateway. Brokers dial {@code fixPort} and operator commands {@code adminPort}, both on {@code
 * host}; the gateway itself listens on {@code bindHost}. A {@code metricsPort} of 0 turns the HTTP endpoints off.
 */
public record GatewayConfig(String host, String bindHost, int fixPort, int adminPort, int metricsPort) {
    public GatewayConfig(String host, int fixPort, int adminPort, int metricsPort) {
        this(host, host, fixPort, adminPort, metricsPort);
    }

    public InetSocketAddress getFixAddress() {
        return new InetSocketAddress(host, fixPort);
    }

    public InetSocketAddress getFixBindAddress() {
        return new InetSocketAddress(bindHost, fixPort);
    }

    public InetSocketAddress getAdminBindAddress() {
        return new InetSocketAddress(bindHost, adminPort);
    }
}
