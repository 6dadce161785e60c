package io.holdfast.gateway.cluster;

/**
 * How long a busy gateway gathers requests. Each TCP segment costs the leader about as much as an order does, so the interval
 * is a part of the commit latency, and grows as the leader slows down. See journal/gateway-speed.md.
 */
final class BatchInterval {
    static final long MAX_INTERVAL_NS = 1_000_000L;
    private static final long INITIAL_INTERVAL_NS = 300_000L;
    private static final int BATCHES_PER_COMMIT = 8;
    private static final int SMOOTHING_DIVISOR = 16;

    private long intervalNs = INITIAL_INTERVAL_NS;

    void onCommit(long latencyNs) {
        intervalNs += (Math.min(latencyNs / BATCHES_PER_COMMIT, MAX_INTERVAL_NS) - intervalNs) / SMOOTHING_DIVISOR;
    }

    long getIntervalNs() {
        return intervalNs;
    }
}
