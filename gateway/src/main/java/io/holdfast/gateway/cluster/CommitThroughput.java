package io.holdfast.gateway.cluster;

/** The bytes that the matchers have committed for one gateway or for all in each of the last second's intervals, outages left out. */
public final class CommitThroughput {
    public static final long INTERVAL_NS = 100_000_000L;
    public static final int INTERVALS_PER_SECOND = 10;

    private final long[] intervalBytes = new long[INTERVALS_PER_SECOND];
    private int nextIndex;
    private long startNs;
    private long startBytes;
    private long totalBytes;

    /** Returns the size of all requests and records that this process has committed. */
    public long getTotalBytes() {
        return totalBytes;
    }

    public long sumLastIntervals(int intervalCount) {
        long byteCount = 0;
        for (int age = 1; age <= intervalCount; age++) {
            byteCount += intervalBytes[Math.floorMod(nextIndex - age, INTERVALS_PER_SECOND)];
        }
        return byteCount;
    }

    /** Returns how long {@code byteCount} bytes take at the last second's rate. */
    long estimateCommitTimeNs(long byteCount) {
        return byteCount == 0 ? 0 : (long) (1e9 * byteCount / Math.max(1, sumLastIntervals(INTERVALS_PER_SECOND)));
    }

    void updateIntervals(long committedBytes, boolean isCommitting, long nowNs) {
        totalBytes = committedBytes;
        long elapsedNs = Math.abs(nowNs - startNs);
        if (elapsedNs < INTERVAL_NS) {
            return;
        }
        if (isCommitting) {
            intervalBytes[nextIndex] = (totalBytes - startBytes) * INTERVAL_NS / elapsedNs;
            nextIndex = (nextIndex + 1) % INTERVALS_PER_SECOND;
        }
        startNs = nowNs;
        startBytes = totalBytes;
    }
}
