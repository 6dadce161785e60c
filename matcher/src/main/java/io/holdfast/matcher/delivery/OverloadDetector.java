package io.holdfast.matcher.delivery;

/**
 * Tells whether requests keep arriving faster than the leader applies them, and already amount to more than a second's work. A
 * shorter burst does not, and the queue of brokers who wait for their responses does not grow.
 */
final class OverloadDetector {
    private static final long INTERVAL_NS = 100_000_000L;
    private static final int INTERVALS_PER_SECOND = (int) (1_000_000_000L / INTERVAL_NS);

    /** A single burst can span two intervals, and shows in the mean of a third. */
    private static final int MIN_INTERVAL_COUNT = 4;

    /** A queue that grows more slowly takes 20 s to delay a request by a second. */
    private static final double MIN_GROWTH = 0.05;

    /** In requests per second. Even cold code applies more on a core of its own, so a lower rate measures a stall or an idle venue. */
    private static final long MIN_CAPACITY = 5_000;

    private static final long OVERLOAD_TIMEOUT_NS = 500_000_000L;
    private static final long RECENT_OVERLOAD_NS = 10_000_000_000L;
    private static final int RECENT_INTERVAL_COUNT = 2;

    /** The requests that each of the last intervals has applied. Their maximum keeps a brief slowdown from being an overload. */
    private final long[] appliedCounts = new long[INTERVALS_PER_SECOND];

    private int nextCountIndex;
    private long intervalStartNs;
    private long appliedCount;
    private long excessCount;
    private long previousAppliedCount;
    private long previousExcessCount;
    private int growingIntervalCount;
    private long demandCount;
    private long overloadEndNs = Long.MIN_VALUE;

    void countAppliedRequest() {
        appliedCount++;
    }

    /** Adds the requests that a gateway has received, less those that it has seen committed. */
    void addExcessRequests(long requestCount) {
        excessCount += requestCount;
    }

    boolean isOverloaded(long nowNs) {
        return nowNs < overloadEndNs;
    }

    /** Without {@code hasApplyBacklog}, the limit is some gateway's own, which must not make the others shed load. */
    void pollTimer(boolean hasApplyBacklog, long nowNs) {
        long elapsedNs = Math.abs(nowNs - intervalStartNs);
        if (elapsedNs < INTERVAL_NS) {
            return;
        }
        // The windows open in steps, so each figure is the mean of two intervals.
        long meanAppliedCount = (previousAppliedCount + appliedCount * INTERVAL_NS / elapsedNs) / 2;
        long meanExcessCount = (previousExcessCount + excessCount) / 2;
        previousAppliedCount = appliedCount * INTERVAL_NS / elapsedNs;
        previousExcessCount = excessCount;
        appliedCounts[nextCountIndex] = meanAppliedCount;
        nextCountIndex = (nextCountIndex + 1) % appliedCounts.length;
        if (hasApplyBacklog && meanExcessCount > MIN_GROWTH * meanAppliedCount) {
            growingIntervalCount++;
            demandCount += appliedCount + excessCount;
            if (isOverloaded(nowNs)
                    || (growingIntervalCount >= MIN_INTERVAL_COUNT && demandCount > findCapacity(nowNs))) {
                overloadEndNs = nowNs + OVERLOAD_TIMEOUT_NS;
            }
        } else {
            growingIntervalCount = 0;
            demandCount = 0;
        }
        intervalStartNs = nowNs;
        appliedCount = 0;
        excessCount = 0;
    }

    /** Soon after an overload, a slowdown is likely to last, so only the latest intervals count. */
    private long findCapacity(long nowNs) {
        int intervalCount = overloadEndNs > nowNs - RECENT_OVERLOAD_NS ? RECENT_INTERVAL_COUNT : appliedCounts.length;
        long maxCount = 0;
        for (int age = 1; age <= intervalCount; age++) {
            maxCount = Math.max(maxCount, appliedCounts[Math.floorMod(nextCountIndex - age, appliedCounts.length)]);
        }
        return Math.max(MIN_CAPACITY, maxCount * INTERVALS_PER_SECOND);
    }
}
