package io.holdfast.matcher.delivery;

import java.util.Arrays;

/**
 * Finds the reports per second that any one session may cause: what the others leave of the venue's rated flow, and less
 * while the event loop is saturated. One limit for all slows only the heaviest sessions. See
 * journal/session-isolation.md.
 */
final class FairRateController {
    /** A quarter above the reports of the venue's peak flow. Beyond it the p99 of every session rises quickly. */
    static final int RATED_FLOW = 220_000;

    static final int MIN_RATE = 10_000;

    /** A session may always have this part of the flow, so that many together can exceed {@link #RATED_FLOW}. */
    private static final double FAIR_SHARE = 0.2;

    /** When many sessions saturate the loop together, holding back those below this part of the flow gains little. */
    private static final double SATURATED_SHARE = 0.1;

    private static final double MAX_UTILIZATION = 0.9;

    /** The part of the way to its target that the rate moves per interval, so that several heavy sessions converge. */
    private static final double GAIN = 0.25;

    private static final long INTERVAL_NS = 25_000_000L;

    /** Sessions share these counters, so that they stay in the cache. A power of two. */
    private static final int COUNTER_COUNT = 256;

    private final int[] reportCounts = new int[COUNTER_COUNT];
    private int rate;
    private long intervalStartNs;
    private long iterationStartNs;
    private long busyNs;
    private boolean hasReported;
    private boolean wasBusy;

    FairRateController(long nowNs) {
        resetRate(nowNs);
    }

    /** Forgets the load of an earlier role, such as a follower's catch-up. */
    void resetRate(long nowNs) {
        rate = RATED_FLOW;
        startInterval(nowNs);
    }

    int getSessionWorkRate() {
        return rate;
    }

    void countReport(int sessionId) {
        reportCounts[sessionId & (COUNTER_COUNT - 1)]++;
        hasReported = true;
    }

    /** Ends the iteration that began at {@code nowNs}. An unfinished entry may wait for the disk without a report. */
    void finishIteration(boolean isEntryUnfinished, long nowNs) {
        busyNs += wasBusy ? nowNs - iterationStartNs : 0;
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            updateRate(nowNs - intervalStartNs);
            startInterval(nowNs);
        }
        iterationStartNs = nowNs;
        wasBusy = isEntryUnfinished || hasReported;
        hasReported = false;
    }

    private void startInterval(long nowNs) {
        intervalStartNs = nowNs;
        busyNs = 0;
        Arrays.fill(reportCounts, 0);
    }

    private void updateRate(long intervalNs) {
        long totalCount = 0;
        int heaviestCount = 0;
        for (int reportCount : reportCounts) {
            totalCount += reportCount;
            heaviestCount = Math.max(heaviestCount, reportCount);
        }
        double totalRate = totalCount * 1e9 / intervalNs;
        double otherRate = (totalCount - heaviestCount) * 1e9 / intervalNs;
        double targetRate = Math.max(RATED_FLOW - otherRate, totalRate * FAIR_SHARE);
        double unsaturatedRate = rate * MAX_UTILIZATION * intervalNs / Math.max(1, busyNs);
        rate = (int) Math.max(
                Math.min(rate + (targetRate - rate) * GAIN, unsaturatedRate),
                Math.max(MIN_RATE, totalRate * SATURATED_SHARE));
    }
}
