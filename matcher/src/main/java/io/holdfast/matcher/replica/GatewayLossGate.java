package io.holdfast.matcher.replica;

import io.holdfast.engine.Engine;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Prolongs an outage while a gateway may have been lost in it, until that gateway is heard or its cancel-on-disconnect has
 * fired. It then lets the outage's held cancels and disconnects go first. Otherwise new requests would trade with orders whose cancellation is overdue.
 */
public final class GatewayLossGate {
    /** Each gateway commits four entries a second, so this long without one is an outage. */
    private static final long MIN_OUTAGE_NS = 1_000_000_000L;

    /** What a ClientLost may take after the timeout. It bounds how long a leader keeps the gate closed. */
    private static final long COMMIT_TIMEOUT_NS = 1_000_000_000L;

    /** Lets a silent gateway dial again, or the holders of its copies start to forward them. */
    private static final long SILENT_GATEWAY_TIMEOUT_NS = 300_000_000L;

    /** Below the time after which a waiting order is refused. */
    private static final long RECORDS_ONLY_TIMEOUT_NS = 1_000_000_000L;

    private static final long CHECK_INTERVAL_NS = 10_000_000L;

    private final long timeoutNs;
    private final Engine engine;
    private final Replica replica;
    private final GatewayLiveness liveness;
    private long checkNs;
    private long entryIndex;
    private long entryNs;
    private long outageEndNs;
    private long recordsOnlyStartNs;
    private int maxWindowBytes;

    public GatewayLossGate(Duration timeout, Engine engine, Replica replica, GatewayLiveness liveness, long nowNs) {
        this.engine = engine;
        this.replica = replica;
        this.liveness = liveness;
        timeoutNs = timeout.toNanos();
        checkNs = nowNs - CHECK_INTERVAL_NS;
        entryNs = nowNs - MIN_OUTAGE_NS;
    }

    public int getMaxWindowBytes() {
        return maxWindowBytes;
    }

    public void pollTimer(boolean hasLeader, boolean isCommittingCopies, long nowNs) {
        if (nowNs - checkNs < CHECK_INTERVAL_NS) {
            return;
        }
        checkNs = nowNs;
        if (nowNs - entryNs >= MIN_OUTAGE_NS || !replica.isServing()) {
            outageEndNs = nowNs;
            recordsOnlyStartNs = nowNs;
        }
        if (replica.getLastEntryIndex() != entryIndex) {
            entryIndex = replica.getLastEntryIndex();
            entryNs = nowNs;
        }
        boolean isClosed = nowNs - outageEndNs < timeoutNs + COMMIT_TIMEOUT_NS
                && IntStream.range(0, liveness.getGatewayCount()).anyMatch(this::mayHaveOverdueOrders);
        if (isClosed && replica.isLeader()) {
            recordsOnlyStartNs = nowNs;
        }
        if (isClosed) {
            maxWindowBytes = 0;
        } else if (awaitsCancels(isCommittingCopies, nowNs - recordsOnlyStartNs)) {
            // A gateway fills the last leader's window for a candidate.
            maxWindowBytes = replica.isLeader() ? Messages.RECORDS_ONLY_WINDOW_BYTES : 0;
        } else {
            maxWindowBytes = Integer.MAX_VALUE;
            if (hasLeader) {
                recordsOnlyStartNs = nowNs - RECORDS_ONLY_TIMEOUT_NS;
            }
        }
    }

    private boolean awaitsCancels(boolean isCommittingCopies, long waitNs) {
        if (waitNs >= RECORDS_ONLY_TIMEOUT_NS
                || (replica.isLeader()
                        && (engine.getActiveVersion() < ClusterVersion.V4
                                || engine.getSessions().countLoggedOnSessions() == 0))) {
            return false;
        }
        return isCommittingCopies
                || IntStream.range(0, liveness.getGatewayCount())
                        .filter(clientId -> !liveness.isRetired(clientId))
                        .anyMatch(clientId -> liveness.mayHaveCancels(clientId)
                                || (waitNs < SILENT_GATEWAY_TIMEOUT_NS
                                        && !liveness.wasHeardWithin(clientId, SILENT_GATEWAY_TIMEOUT_NS)));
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
