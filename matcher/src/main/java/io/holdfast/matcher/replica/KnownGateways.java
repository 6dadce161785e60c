package io.holdfast.matcher.replica;

import static java.util.Objects.requireNonNull;

import io.holdfast.protocol.GatewaySet;
import java.util.concurrent.atomic.AtomicReference;

/** What one matcher knows of the gateways, from cluster.toml, the log and the gateways themselves. Thread-safe. */
public final class KnownGateways {
    private final AtomicReference<GatewaySet> gateways;

    public KnownGateways(GatewaySet configured) {
        gateways = new AtomicReference<>(configured);
    }

    public GatewaySet getGateways() {
        return requireNonNull(gateways.get());
    }

    public void mergeWith(GatewaySet other) {
        gateways.updateAndGet(other::mergeWith);
    }
}
