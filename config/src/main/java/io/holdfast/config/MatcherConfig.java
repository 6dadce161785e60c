package io.holdfast.config;

import io.holdfast.platform.Generations;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one matcher. Peers dial {@code host}; the matcher itself listens on {@code bindHost}.
 *
 * @param generation what {@code replace-matcher} or {@code retire-site} has assigned, or 0. A new data directory takes it.
 * @param site null if the matcher is a site of its own
 */
public record MatcherConfig(
        String host,
        String bindHost,
        int port,
        int metricsPort,
        long generation,
        @Nullable String site) {
    public MatcherConfig(String host, int port, int metricsPort) {
        this(host, host, port, metricsPort, /* generation= */ 0, /* site= */ null);
    }

    public boolean isRetired() {
        return Generations.isRetirement(generation);
    }

    public MatcherConfig withSite(@Nullable String newSite) {
        return new MatcherConfig(host, bindHost, port, metricsPort, generation, newSite);
    }

    /** Returns an unresolved address, so that each connection attempt looks the host name up again, off the event loop. */
    public InetSocketAddress getAddress() {
        return InetSocketAddress.createUnresolved(host, port);
    }

    public InetSocketAddress getBindAddress() {
        return new InetSocketAddress(bindHost, port);
    }
}
