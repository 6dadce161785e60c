package io.holdfast.consensus.raft;

import java.util.Arrays;

/**
 * The gap between a leader's messages that is exceeded about once in two seconds. It ranks the longest gaps of equal
 * periods, so the result does not depend on the message rate, and a few faults do not move it.
 */
final class GapQuantile {
    private static final long PERIOD_NS = 100_000_000;
    private static final int PERIOD_COUNT = 64;
    private static final int IGNORED_PERIOD_COUNT = 2;

    private final long[] longestGapsNs = new long[PERIOD_COUNT];
    private final long[] sortedGapsNs = new long[PERIOD_COUNT];
    private int periodIndex;
    private long periodStartNs;
    private long quantileNs;

    GapQuantile(long nowNs) {
        periodStartNs = nowNs;
    }

    long getQuantileNs() {
        return quantileNs;
    }

    void recordGap(long gapNs) {
        longestGapsNs[periodIndex] = Math.max(longestGapsNs[periodIndex], gapNs);
    }

    void advanceTime(long nowNs) {
        if (nowNs - periodStartNs < PERIOD_NS) {
            return;
        }
        System.arraycopy(longestGapsNs, 0, sortedGapsNs, 0, PERIOD_COUNT);
        Arrays.sort(sortedGapsNs);
        quantileNs = sortedGapsNs[PERIOD_COUNT - 1 - IGNORED_PERIOD_COUNT];
        periodStartNs = nowNs;
        periodIndex = (periodIndex + 1) % PERIOD_COUNT;
        longestGapsNs[periodIndex] = 0;
    }
}
