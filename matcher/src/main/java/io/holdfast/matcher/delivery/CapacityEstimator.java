package io.holdfast.matcher.delivery;

/**
 * Estimates the requests per second of a saturated event loop, by a least-squares fit of each iteration's duration to its
 * request count. That weights the large iterations, of which a backlog consists.
 */
final class CapacityEstimator {
    /** An apply step is shorter, so such an iteration is a stall. */
    private static final long MAX_ITERATION_NS = 5_000_000L;
    /** The weight of a sample falls to 1/e over this many requests. */
    private static final double DECAY_REQUEST_COUNT = 200_000;

    /** Stands for the capacity until the first sample. */
    private static final int UNLIMITED_RATE = 100_000_000;

    private double squaredCountSum;
    private double weightedDurationSumNs;

    void addIteration(int requestCount, long durationNs) {
        if (requestCount > 0 && durationNs <= MAX_ITERATION_NS) {
            double retainedShare = Math.max(0, 1 - requestCount / DECAY_REQUEST_COUNT);
            squaredCountSum = squaredCountSum * retainedShare + (double) requestCount * requestCount;
            weightedDurationSumNs = weightedDurationSumNs * retainedShare + (double) requestCount * durationNs;
        }
    }

    int getRequestsPerSecond() {
        return weightedDurationSumNs == 0 ? UNLIMITED_RATE : (int) (1e9 * squaredCountSum / weightedDurationSumNs);
    }
}
