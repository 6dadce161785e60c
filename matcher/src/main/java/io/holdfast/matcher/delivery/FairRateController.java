package io.holdfast.matcher.delivery;

/**
 * Finds the reports per second that any one firm may cause: what the others leave of the usable capacity, and less
 * while the event loop is saturated. One limit for all slows only the heaviest firms. See
 * journal/decisions/cost-model.md.
 */
final class FairRateController {
    /** The part of the measured capacity that one firm may fill. The rest absorbs the other firms' bursts. */
    private static final double USABLE_SHARE = 0.75;

    // The log and the gateways saturate before a fast engine, which shows as a stall between two answers. So the usable
    // rate has a ceiling, which a stall resets to the venue's peak flow with its bursts, and which otherwise grows.
    private static final long STALL_NS = 2_000_000L;
    private static final double MIN_CEILING = 240_000;
    private static final double CEILING_GROWTH = 1.02;

    static final int MIN_RATE = 10_000;

    /** A firm may always have this part of the flow, so that many together can exceed {@link #USABLE_SHARE}. */
    private static final double FAIR_SHARE = 0.2;

    /** When many firms saturate the loop together, holding back those below this part of the flow gains little. */
    private static final double SATURATED_SHARE = 0.1;

    private static final double MAX_UTILIZATION = 0.9;

    /** The part of the way to its target that the rate moves per interval, so that several heavy firms converge. */
    private static final double GAIN = 0.25;

    private static final long INTERVAL_NS = 25_000_000L;

    /** A firm that starts at several gateways has its whole rate at each until the interval ends. */
    private static final int MAX_INTERVAL_REQUEST_COUNT = 5000;

    private final FirmLoads loads;
    private final CapacityEstimator capacity = new CapacityEstimator();
    private double ceiling = MIN_CEILING;
    private long lastAnswerNs;
    private int rate;
    private long intervalStartNs;
    private long iterationStartNs;
    private long busyNs;
    private int totalCount;
    private int answerCount;
    private int previousAnswerCount;
    private boolean hasReported;
    private boolean wasBusy;

    FairRateController(FirmLoads loads, long nowNs) {
        this.loads = loads;
        resetRate(nowNs);
    }

    /** Forgets the load of an earlier role, such as a follower's catch-up. */
    void resetRate(long nowNs) {
        rate = Math.max(MIN_RATE, computeUsableRate());
        startInterval(nowNs);
    }

    int getFirmWorkRate() {
        return rate;
    }

    /** Only answers to requests measure the capacity, because the reports of a bulk operation are far cheaper. */
    void countReport(int sessionId, boolean isAnswer) {
        hasReported = true;
        if (isAnswer) {
            answerCount++;
            countRequest(sessionId);
        }
    }

    void countRequest(int sessionId) {
        totalCount++;
        loads.countRequests(sessionId, 1);
    }

    /** Ends the iteration that began at {@code nowNs}. An unfinished entry may wait for the disk without a report. */
    void finishIteration(boolean isEntryUnfinished, long nowNs) {
        capacity.addIteration(previousAnswerCount, nowNs - iterationStartNs);
        ceiling = nowNs - lastAnswerNs > STALL_NS ? MIN_CEILING : ceiling;
        lastAnswerNs = answerCount > 0 ? nowNs : lastAnswerNs;
        busyNs += wasBusy ? nowNs - iterationStartNs : 0;
        if (nowNs - intervalStartNs >= INTERVAL_NS || totalCount >= MAX_INTERVAL_REQUEST_COUNT) {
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
        return (int) Math.min(ceiling, capacity.getRequestsPerSecond() * USABLE_SHARE);
    }

    private void startInterval(long nowNs) {
        intervalStartNs = nowNs;
        busyNs = 0;
        totalCount = 0;
        loads.clearCounts();
    }

    private void updateRate(long intervalNs) {
        ceiling = Math.max(MIN_CEILING, computeUsableRate() * CEILING_GROWTH);
        double totalRate = totalCount * 1e9 / intervalNs;
        double otherRate = (totalCount - loads.finishInterval()) * 1e9 / intervalNs;
        double targetRate = Math.max(computeUsableRate() - otherRate, totalRate * FAIR_SHARE);
        rate = (int) Math.min(rate, Math.max(computeUsableRate(), targetRate));
        double unsaturatedRate = rate * MAX_UTILIZATION * intervalNs / Math.max(1, busyNs);
        rate = (int) Math.max(
                Math.min(rate + (targetRate - rate) * GAIN, unsaturatedRate),
                Math.max(MIN_RATE, totalRate * SATURATED_SHARE));
    }
}
