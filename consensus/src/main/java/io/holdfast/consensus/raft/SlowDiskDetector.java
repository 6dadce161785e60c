package io.holdfast.consensus.raft;

/**
 * Finds a leader whose every write ends well after a follower's. Its log keeps up, because its batches grow, but its
 * state machine shares that disk and may not.
 */
final class SlowDiskDetector {
    private static final long MIN_LAG_NS = 10_000_000;

    private long lastDurableIndex;
    private long lagStartNs;
    private boolean isLagging;
    private long totalLagNs;

    void reset() {
        isLagging = false;
        totalLagNs = 0;
    }

    /** Returns the summed lag of the writes since the last prompt one. */
    long measureTotalLagNs(long durableIndex, long followerDurableIndex, long nowNs) {
        if (durableIndex != lastDurableIndex) {
            lastDurableIndex = durableIndex;
            long lagNs = isLagging ? nowNs - lagStartNs : 0;
            totalLagNs = lagNs < MIN_LAG_NS ? 0 : totalLagNs + lagNs;
            isLagging = false;
        }
        if (!isLagging) {
            lagStartNs = nowNs;
        }
        isLagging = followerDurableIndex > durableIndex;
        return totalLagNs;
    }
}
