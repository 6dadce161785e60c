package io.holdfast.config;

import io.holdfast.protocol.GatewaySet;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one gateway. Brokers dial {@code fixPort} and operator commands {@code adminPort}, both on {@code
 * host}; the gateway itself listens on {@code bindHost}. A {@code metricsPort} of 0 turns the HTTP endpoints off. A retired
 * gateway stays listed, so that its ID is never reused.
 *
 * @param site null if the gateway is a site of its own
 */
public record GatewayConfig(
        String host,
        String bindHost,
        int fixPort,
        int adminPort,
        int metricsPort,
        boolean isRetired,
        @Nullable String site) {
    public GatewayConfig(String host, int fixPort, int adminPort, int metricsPort) {
        this(host, host, fixPort, adminPort, metricsPort, /* isRetired= */ false, /* site= */ null);
    }

    /** Returns the membership of {@code gateways}, whose indexes are their IDs. */
    public static GatewaySet toGatewaySet(List<GatewayConfig> gateways) {
        return GatewaySet.ofPredicate(gateways.size(), id -> gateways.get(id).isRetired());
    }

    public GatewayConfig toRetired() {
        return new GatewayConfig(host, bindHost, fixPort, adminPort, metricsPort, /* isRetired= */ true, site);
    }

    public GatewayConfig withSite(@Nullable String newSite) {
        return new GatewayConfig(host, bindHost, fixPort, adminPort, metricsPort, isRetired, newSite);
    }

    /** Returns a positive hash of the address that brokers dial. */
    public long computeFingerprint() {
        byte[] address = (host + ":" + fixPort).getBytes(StandardCharsets.UTF_8);
        return Fingerprints.computeFingerprint(new UnsafeBuffer(address), 0, address.length) & Long.MAX_VALUE;
    }

    public boolean hasFixAddress(String otherHost, int port) {
        return host.equalsIgnoreCase(otherHost) && fixPort == port;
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
