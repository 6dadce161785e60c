package io.holdfast.matcher.delivery;

/**
 * Finds the reports per second that any one session may cause. One limit for all slows only the heaviest sessions, so
 * steering it by the event loop's utilization shares the loop max-min fairly and keeps its queue short. See
 * journal/session-isolation.md.
 */
final class FairRateController {
    /** Half of the venue's peak flow, with room to catch up after a stall. */
    static final int BASE_RATE = 120_000;

    static final int MIN_RATE = 10_000;

    /** A rate above the base gets only the time that the other sessions' bursts do not need. */
    private static final double SPARE_UTILIZATION = 0.6;

    // A rate up to the base holds until the loop is saturated, or all sessions together are 25% above the venue's peak.
    private static final double MAX_UTILIZATION = 0.9;
    private static final int MAX_TOTAL_RATE = 220_000;

    /** When many sessions overload the loop together, holding back those below this part of the work gains little. */
    private static final double MIN_SHARE = 0.1;

    private static final double MAX_STEP_FACTOR = 1.25;
    private static final long INTERVAL_NS = 25_000_000L;

    private int rate;
    private long intervalStartNs;
    private long iterationStartNs;
    private long busyNs;
    private int reportCount;
    private int iterationReportCount;
    private boolean wasBusy;

    FairRateController(long nowNs) {
        resetRate(nowNs);
    }

    /** Forgets the load of an earlier role, such as a follower's catch-up. */
    void resetRate(long nowNs) {
        rate = BASE_RATE;
        startInterval(nowNs);
    }

    int getSessionWorkRate() {
        return rate;
    }

    void countReport() {
        iterationReportCount++;
    }

    /** Ends the iteration that began at {@code nowNs}. An unfinished entry may wait for the disk without a report. */
    void finishIteration(boolean isEntryUnfinished, long nowNs) {
        busyNs += wasBusy ? nowNs - iterationStartNs : 0;
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            updateRate(nowNs - intervalStartNs);
            startInterval(nowNs);
        }
        iterationStartNs = nowNs;
        wasBusy = isEntryUnfinished || iterationReportCount > 0;
        reportCount += iterationReportCount;
        iterationReportCount = 0;
    }

    private void startInterval(long nowNs) {
        intervalStartNs = nowNs;
        busyNs = 0;
        reportCount = 0;
    }

    private void updateRate(long intervalNs) {
        double utilization = (double) busyNs / intervalNs;
        double totalRate = reportCount * 1e9 / intervalNs;
        double spareRate = Math.min(scaleRate(SPARE_UTILIZATION / utilization), totalRate * MAX_STEP_FACTOR);
        double baseFactor = Math.min(MAX_UTILIZATION / utilization, MAX_TOTAL_RATE / totalRate);
        double baseRate = Math.min(scaleRate(baseFactor), BASE_RATE);
        rate = (int) Math.max(Math.max(spareRate, baseRate), Math.max(MIN_RATE, totalRate * MIN_SHARE));
    }

    private double scaleRate(double factor) {
        return rate * Math.clamp(factor, 1 / MAX_STEP_FACTOR, MAX_STEP_FACTOR);
    }
}
