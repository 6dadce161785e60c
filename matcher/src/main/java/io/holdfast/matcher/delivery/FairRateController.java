package io.holdfast.matcher.delivery;

import java.util.Arrays;

/**
 * Finds the reports per second that any one session may cause: what the others leave of the usable capacity, and less
 * while the event loop is saturated. One limit for all slows only the heaviest sessions. See
 * journal/session-isolation.md.
 */
final class FairRateController {
    /** The part of the measured capacity that one session may fill. The rest absorbs the other sessions' bursts. */
    private static final double USABLE_SHARE = 0.75;

    static final int MIN_RATE = 10_000;

    /** A session may always have this part of the flow, so that many together can exceed {@link #USABLE_SHARE}. */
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
    private final CapacityEstimator capacity = new CapacityEstimator();
    private int rate;
    private long intervalStartNs;
    private long iterationStartNs;
    private long busyNs;
    private int answerCount;
    private int previousAnswerCount;
    private boolean hasReported;
    private boolean wasBusy;

    FairRateController(long nowNs) {
        resetRate(nowNs);
    }

    /** Forgets the load of an earlier role, such as a follower's catch-up. */
    void resetRate(long nowNs) {
        rate = Math.max(MIN_RATE, computeUsableRate());
        startInterval(nowNs);
    }

    int getSessionWorkRate() {
        return rate;
    }

    /** Only answers to requests measure the capacity, because the reports of a bulk operation are far cheaper. */
    void countReport(int sessionId, boolean isAnswer) {
        reportCounts[sessionId & (COUNTER_COUNT - 1)]++;
        hasReported = true;
        answerCount += isAnswer ? 1 : 0;
    }

    /** Ends the iteration that began at {@code nowNs}. An unfinished entry may wait for the disk without a report. */
    void finishIteration(boolean isEntryUnfinished, long nowNs) {
        capacity.addIteration(previousAnswerCount, nowNs - iterationStartNs);
        busyNs += wasBusy ? nowNs - iterationStartNs : 0;
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            updateRate(nowNs - intervalStartNs);
            startInterval(nowNs);
        }
        iterationStartNs = nowNs;
        wasBusy = isEntryUnfinished || hasReported;
        hasReported = false;
        previousAnswerCount = answerCount;
        answerCount = 0;
    }

    private int computeUsableRate() {
        return (int) (capacity.getRequestsPerSecond() * USABLE_SHARE);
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
        double targetRate = Math.max(computeUsableRate() - otherRate, totalRate * FAIR_SHARE);
        rate = (int) Math.min(rate, Math.max(computeUsableRate(), targetRate));
        double unsaturatedRate = rate * MAX_UTILIZATION * intervalNs / Math.max(1, busyNs);
        rate = (int) Math.max(
                Math.min(rate + (targetRate - rate) * GAIN, unsaturatedRate),
                Math.max(MIN_RATE, totalRate * SATURATED_SHARE));
    }
}
