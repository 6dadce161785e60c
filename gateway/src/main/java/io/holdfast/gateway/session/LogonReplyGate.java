package io.holdfast.gateway.session;

import io.holdfast.gateway.buffer.ByteBudget;

/**
 * Holds a session's Logon reply until the gateway knows all of its open orders, and has queued the reports that it
 * missed. A gateway that is cut off from the matchers afterwards has no other source for a pending notice.
 */
final class LogonReplyGate {
    /** Bounds the wait for reports, and for orders if the last Logon got no reply: each Logon starts the load again. */
    private static final long MAX_DELAY_NS = 2_500_000_000L;

    private static final long LEADERLESS_TIMEOUT_NS = 2_000_000_000L;
    private static final int MAX_BACKLOG_BYTES = 8 * 1024 * 1024;

    private final LoopClock clock;
    private final ByteBudget totalBacklog;
    private final long logonNs;
    private boolean closed = true;
    private int backlogBytes;

    LogonReplyGate(LoopClock clock, ByteBudget totalBacklog) {
        this.clock = clock;
        this.totalBacklog = totalBacklog;
        logonNs = clock.getNowNs();
    }

    /** Tells whether nothing may be written yet. Reports are still numbered and queued behind the reply. */
    boolean isClosed() {
        return closed;
    }

    /** Tells whether the Logon must be refused, because the cluster has had no leader for too long. */
    boolean hasTimedOut(long leaderlessNs) {
        return closed && leaderlessNs >= LEADERLESS_TIMEOUT_NS;
    }

    /** Tells whether more reports may be queued behind the reply. */
    boolean hasCapacity() {
        return closed && backlogBytes < MAX_BACKLOG_BYTES && !totalBacklog.isExhausted();
    }

    void setBacklogBytes(int byteCount) {
        if (closed) {
            totalBacklog.addBytes(byteCount - backlogBytes);
            backlogBytes = byteCount;
        }
    }

    /** With {@code isOutputFull}, the reports after {@code sentReportIndex} cannot be queued behind the reply. */
    boolean isReplyDue(ReportedOrders orders, long sentReportIndex, boolean isOutputFull, boolean isRetry) {
        return orders.hasAllOpenOrders(sentReportIndex)
                || (orders.isComplete() && isOutputFull)
                || ((orders.isComplete() || isRetry) && clock.getNowNs() - logonNs >= MAX_DELAY_NS);
    }

    void open() {
        setBacklogBytes(0);
        closed = false;
    }
}
