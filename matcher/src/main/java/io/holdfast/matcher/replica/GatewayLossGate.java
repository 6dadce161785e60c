package io.holdfast.matcher.replica;

import io.holdfast.engine.Engine;
import io.holdfast.protocol.ClusterVersion;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Prolongs an outage while a gateway may have been lost in it, until that gateway is heard or its cancel-on-disconnect has
 * fired. Otherwise the other gateways' requests would trade with orders whose cancellation is overdue.
 */
public final class GatewayLossGate {
    /** Each gateway commits four entries a second, so this long without one is an outage. */
    private static final long MIN_OUTAGE_NS = 1_000_000_000L;

    /** What a ClientLost may take after the timeout. It bounds how long a leader keeps the gate closed. */
    private static final long COMMIT_TIMEOUT_NS = 1_000_000_000L;

    private static final long CHECK_INTERVAL_NS = 10_000_000L;

    private final long timeoutNs;
    private final Engine engine;
    private final Replica replica;
    private final GatewayLiveness liveness;
    private long checkNs;
    private long entryIndex;
    private long entryNs;
    private long outageEndNs;
    private boolean isClosed;

    public GatewayLossGate(Duration timeout, Engine engine, Replica replica, GatewayLiveness liveness, long nowNs) {
        this.engine = engine;
        this.replica = replica;
        this.liveness = liveness;
        timeoutNs = timeout.toNanos();
        checkNs = nowNs - CHECK_INTERVAL_NS;
        entryNs = nowNs - MIN_OUTAGE_NS;
    }

    /** Tells whether the gateways must get no window for requests. */
    public boolean isClosed() {
        return isClosed;
    }

    public void pollTimer(long nowNs) {
        if (nowNs - checkNs < CHECK_INTERVAL_NS) {
            return;
        }
        checkNs = nowNs;
        if (nowNs - entryNs >= MIN_OUTAGE_NS || !replica.isServing()) {
            outageEndNs = nowNs;
        }
        if (replica.getLastEntryIndex() != entryIndex) {
            entryIndex = replica.getLastEntryIndex();
            entryNs = nowNs;
        }
        isClosed = nowNs - outageEndNs < timeoutNs + COMMIT_TIMEOUT_NS
                && IntStream.range(0, liveness.getGatewayCount()).anyMatch(this::mayHaveOverdueOrders);
    }

    private boolean mayHaveOverdueOrders(int clientId) {
        if (liveness.isRetired(clientId) || liveness.wasHeardWithin(clientId, timeoutNs)) {
            return false;
        }
        // A candidate keeps requests too, and may not have applied every Logon yet.
        return !replica.isLeader()
                || (engine.getActiveVersion() >= ClusterVersion.V4
                        && liveness.getSilenceNs(clientId) < timeoutNs + COMMIT_TIMEOUT_NS
                        && engine.getSessions().servesCancelOnDisconnect(clientId));
    }
}
