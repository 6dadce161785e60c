package io.holdfast.gateway.admission;

import java.util.Arrays;

/**
 * Tells whether a gateway's queue of overdue requests has been growing for a second. A single burst stops growing, and so does the
 * queue of brokers who wait for their responses.
 */
public final class OverloadDetector {
    private static final long INTERVAL_NS = 250_000_000L;
    private static final int MIN_INTERVAL_COUNT = 4;

    /** A queue that grows more slowly takes 20 s to delay a request by a second. */
    private static final int MIN_GROWTH_PERCENT = 5;

    /** The rejects at the start of load shedding lower the fair rate for about half of these intervals. */
    private static final int FAIR_RATE_INTERVAL_COUNT = 8;

    private final double[] fairRates = new double[FAIR_RATE_INTERVAL_COUNT];
    private int nextRateIndex;
    private double fairRate = Double.MAX_VALUE;
    private double firmRequestCount;
    private long intervalStartNs;
    private long arrivalCount;
    private long transmitCount;
    private boolean hasOverdueRequests;
    private long overdueIntervalCount;
    private int growingIntervalCount;

    public void onRequestQueued() {
        arrivalCount++;
    }

    /** {@code firmRequestCount} is what a firm got that had requests waiting. */
    public void onRequestsTransmitted(int requestCount, double firmRequestCount) {
        this.firmRequestCount += firmRequestCount;
        transmitCount += requestCount;
    }

    /** Called for each request that is found overdue under a committing leader. */
    public void onRequestOverdue(long nowNs) {
        if (!hasOverdueRequests && overdueIntervalCount == 0) {
            startInterval(nowNs);
        }
        hasOverdueRequests = true;
    }

    public void pollTimer(long nowNs) {
        if (nowNs - intervalStartNs >= INTERVAL_NS) {
            boolean isGrowing = hasOverdueRequests && arrivalCount * 100 > transmitCount * (100 + MIN_GROWTH_PERCENT);
            growingIntervalCount = isGrowing ? Math.min(growingIntervalCount + 1, MIN_INTERVAL_COUNT) : 0;
            if (hasOverdueRequests) {
                addFairRate(firmRequestCount * 1e9 / (nowNs - intervalStartNs));
            }
            overdueIntervalCount = hasOverdueRequests ? overdueIntervalCount + 1 : 0;
            startInterval(nowNs);
        }
    }

    /** Called instead of {@link #pollTimer} while no leader commits. That backlog is no overload, and does not end one either. */
    public void onStall(long nowNs) {
        growingIntervalCount = isOverloaded() ? growingIntervalCount : 0;
        startInterval(nowNs);
    }

    public boolean isOverloaded() {
        return growingIntervalCount == MIN_INTERVAL_COUNT;
    }

    /** Returns the highest requests per second that a waiting firm has recently got. */
    public double getFairRate() {
        return fairRate;
    }

    private void addFairRate(double rate) {
        // The first interval began before every heavy firm had a queue.
        if (overdueIntervalCount == 0) {
            Arrays.fill(fairRates, 0);
            fairRate = rate;
            return;
        }
        fairRates[nextRateIndex] = rate;
        nextRateIndex = (nextRateIndex + 1) % FAIR_RATE_INTERVAL_COUNT;
        fairRate = 0;
        for (double recentRate : fairRates) {
            fairRate = Math.max(fairRate, recentRate);
        }
    }

    private void startInterval(long nowNs) {
        firmRequestCount = 0;
        intervalStartNs = nowNs;
        arrivalCount = 0;
        transmitCount = 0;
        hasOverdueRequests = false;
    }
}
