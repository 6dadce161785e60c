package io.holdfast.platform;

/**
 * How long a busy sender gathers requests. Each TCP segment costs its receiver about as much as an order does, so the interval
 * is a fraction of the commit latency, and grows as the cluster slows down. See journal/measurements/gateway-speed.md.
 */
public final class BatchInterval {
    private static final long INITIAL_INTERVAL_NS = 300_000;

    private final int batchesPerCommit;
    private final long minIntervalNs;
    private final long maxIntervalNs;
    private final int smoothedCommitCount;
    private long intervalNs;

    public BatchInterval(int batchesPerCommit, long minIntervalNs, long maxIntervalNs, int smoothedCommitCount) {
        this.batchesPerCommit = batchesPerCommit;
        this.minIntervalNs = minIntervalNs;
        this.maxIntervalNs = maxIntervalNs;
        this.smoothedCommitCount = smoothedCommitCount;
        intervalNs = Math.clamp(INITIAL_INTERVAL_NS, minIntervalNs, maxIntervalNs);
    }

    public void onCommit(long latencyNs) {
        long targetNs = Math.clamp(latencyNs / batchesPerCommit, minIntervalNs, maxIntervalNs);
        intervalNs += (targetNs - intervalNs) / smoothedCommitCount;
    }

    public long getIntervalNs() {
        return intervalNs;
    }
}
