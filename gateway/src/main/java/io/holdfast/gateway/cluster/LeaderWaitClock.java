package io.holdfast.gateway.cluster;

/**
 * Measures the time for which the gateway has waited for the leader. It omits most of a long event loop iteration, as of
 * a cold gateway, because the answers then wait for the gateway. See journal/bugs/bug-104-cold-gateway-refuses-orders.md.
 */
final class LeaderWaitClock {
    private static final long MAX_ITERATION_NS = 50_000_000L;
    private static final long MAX_SERVED_ITERATION_NS = 5_000_000L;

    private long iterationEndNs;
    private long timeNs;

    long getTimeNs() {
        return timeNs;
    }

    /** {@code isLeaderServing}: answers have arrived in this iteration, and no record keeps the requests back. */
    void endIteration(boolean isLeaderServing, long nowNs) {
        timeNs += Math.clamp(nowNs - iterationEndNs, 0, isLeaderServing ? MAX_SERVED_ITERATION_NS : MAX_ITERATION_NS);
        iterationEndNs = nowNs;
    }
}
