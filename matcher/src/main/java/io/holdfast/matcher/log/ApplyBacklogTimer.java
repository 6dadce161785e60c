package io.holdfast.matcher.log;

import org.agrona.collections.LongArrayQueue;

/** Measures the <em>apply backlog</em>: for how long the oldest entry that a leader has committed has waited for its engine. */
final class ApplyBacklogTimer {
    private static final long SAMPLE_INTERVAL_NS = 1_000_000;

    /** Pairs of a commit index and the time at which it was reached, oldest first. */
    private final LongArrayQueue indexes = new LongArrayQueue();

    private final LongArrayQueue timesNs = new LongArrayQueue();
    private long lastIndex;
    private long nextSampleNs = Long.MIN_VALUE;

    void recordProgress(boolean isLeader, long commitIndex, long appliedIndex, long nowNs) {
        if (isLeader && commitIndex > lastIndex && nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
            lastIndex = commitIndex;
            indexes.addLong(commitIndex);
            timesNs.addLong(nowNs);
        }
        while (!indexes.isEmpty() && (!isLeader || indexes.peekLong() <= appliedIndex)) {
            indexes.pollLong();
            timesNs.pollLong();
        }
    }

    long getBacklogNs(long nowNs) {
        return timesNs.isEmpty() ? 0 : nowNs - timesNs.peekLong();
    }
}
