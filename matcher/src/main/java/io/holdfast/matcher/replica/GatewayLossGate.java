package io.holdfast.matcher.replica;

import io.holdfast.engine.Engine;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.Messages;
import java.time.Duration;
import java.util.stream.IntStream;

/**
 * Prolongs an outage while a gateway may have been lost in it, until that gateway is heard or its cancel-on-disconnect has
 * fired. It then lets the outage's held cancels and disconnects go first. Otherwise new requests would trade with orders whose cancellation is overdue.
 */
public final class GatewayLossGate {

    /** What a ClientLost may take after the timeout. It bounds how long a leader keeps the gate closed. */
    private static final long COMMIT_TIMEOUT_NS = 1_000_000_000L;

    private static final long CHECK_INTERVAL_NS = 10_000_000L;

    private final long timeoutNs;
    private final Engine engine;
    private final Replica replica;
    private final GatewayLiveness liveness;
    private final OverdueCancelTracker overdueCancels;
    private long checkNs;
    private long entryIndex;
    private long entryNs;
    private long outageEndNs;
    private int maxWindowBytes;
    private long admittedTerm = -1;

    public GatewayLossGate(Duration timeout, Engine engine, Replica replica, GatewayLiveness liveness, Clock clock) {
        long nowNs = clock.getNanoTime();
        this.engine = engine;
        this.replica = replica;
        this.liveness = liveness;
        timeoutNs = timeout.toNanos();
        overdueCancels = new OverdueCancelTracker(
                liveness, clientId -> engine.getSessions().getLastRequestNumber(clientId), this::getLossTimeoutNs);
        checkNs = nowNs - CHECK_INTERVAL_NS;
        entryNs = nowNs - Deadlines.MIN_OUTAGE_NS;
    }

    public int getMaxWindowBytes() {
        return maxWindowBytes;
    }

    /** Tells whether this leader has found, in its present term, that no cancel is overdue. */
    public boolean admitsOrders() {
        return admittedTerm == replica.getTerm();
    }

    public void onGatewayProgress(int clientId) {
        liveness.recordAppliedBatch(clientId);
        overdueCancels.onGatewayProgress(clientId);
    }

    public void onCopyApplied(long ageNs) {
        if (replica.isServing()) {
            overdueCancels.onCopyApplied(ageNs);
        }
    }

    public void pollTimer(boolean hasLeader, boolean isCommittingCopies, long nowNs) {
        if (nowNs - checkNs < CHECK_INTERVAL_NS) {
            return;
        }
        checkNs = nowNs;
        long newEntryIndex = Math.max(entryIndex + 1, replica.getLastEntryIndex());
        if (nowNs - entryNs >= Deadlines.MIN_OUTAGE_NS || !replica.isServing()) {
            outageEndNs = nowNs;
            overdueCancels.startWaiting(newEntryIndex, nowNs);
        } else if (liveness.isInOutage()) {
            // The leader's own entries do not show that any gateway is back.
            overdueCancels.startWaiting(newEntryIndex, nowNs);
        }
        if (replica.getLastEntryIndex() != entryIndex) {
            entryIndex = replica.getLastEntryIndex();
            entryNs = nowNs;
        }
        boolean isClosed = nowNs - outageEndNs < timeoutNs + COMMIT_TIMEOUT_NS
                && IntStream.range(0, liveness.getGatewayCount()).anyMatch(this::mayHaveOverdueOrders);
        if (isClosed && replica.isLeader()) {
            overdueCancels.startWaiting(newEntryIndex, nowNs);
        }
        boolean awaitsCancels = overdueCancels.pollOverdueCancels(hasLeader, isCommittingCopies, nowNs);
        admittedTerm = !isClosed && !awaitsCancels && replica.isServing() ? replica.getTerm() : -1;
        if (isClosed) {
            maxWindowBytes = 0;
        } else if (awaitsCancels && canLimitToRecords()) {
            // A gateway fills the last leader's window for a candidate.
            maxWindowBytes = replica.isLeader() ? Messages.RECORDS_ONLY_WINDOW_BYTES : 0;
        } else {
            maxWindowBytes = Integer.MAX_VALUE;
        }
    }

    private long getLossTimeoutNs(int clientId) {
        return replica.isServing() && engine.getSessions().servesCancelOnDisconnect(clientId) ? timeoutNs : 0;
    }

    private boolean canLimitToRecords() {
        return !replica.isLeader() || engine.getSessions().countLoggedOnSessions() > 0;
    }

    private boolean mayHaveOverdueOrders(int clientId) {
        if (liveness.isRetired(clientId) || liveness.wasHeardWithin(clientId, timeoutNs)) {
            return false;
        }
        // A candidate keeps requests too, and may not have applied every Logon yet.
        return !replica.isLeader()
                || (liveness.getSilenceNs(clientId) < timeoutNs + COMMIT_TIMEOUT_NS
                        && engine.getSessions().servesCancelOnDisconnect(clientId));
    }
}
