package io.holdfast.loadgen.broker;

import org.HdrHistogram.Histogram;
import org.HdrHistogram.SingleWriterRecorder;

/** The live figures of one thread. Its event loop writes them, and any thread may read the published values. */
final class GroupMetrics {
    private static final int SIGNIFICANT_DIGITS = 2;
    private static final long MAX_LATENCY_US = 3_600_000_000L;

    private final SingleWriterRecorder latencyRecorder = new SingleWriterRecorder(MAX_LATENCY_US, SIGNIFICANT_DIGITS);
    private long sentCount;
    private long settledCount;
    private long progressCount;
    private int loggedOnCount;
    private int synchronizedCount;
    private long sessionLossCount;

    volatile long publishedSentCount;
    volatile long publishedSettledCount;
    volatile long publishedRestingOrderCount;
    volatile long publishedSessionLossCount;
    volatile int publishedLoggedOnCount;
    volatile int publishedSynchronizedCount;

    static Histogram createLatencyHistogram() {
        return new Histogram(MAX_LATENCY_US, SIGNIFICANT_DIGITS);
    }

    static long toMicroseconds(long durationNs) {
        return Math.clamp(durationNs / 1000, 0, MAX_LATENCY_US);
    }

    void onRequestSent() {
        sentCount++;
    }

    void onRequestSettled() {
        settledCount++;
    }

    /** Notes an outcome or a resent message, either of which shows that the venue works. */
    void onVenueProgress() {
        progressCount++;
    }

    void onLoggedOn() {
        loggedOnCount++;
    }

    void onLoggedOff(boolean isVoluntary) {
        loggedOnCount--;
        sessionLossCount += isVoluntary ? 0 : 1;
    }

    void onSynchronizationChanged(boolean isSynchronized) {
        synchronizedCount += isSynchronized ? 1 : -1;
    }

    void recordLatency(long latencyNs) {
        latencyRecorder.recordValue(toMicroseconds(latencyNs));
    }

    long getUnsettledCount() {
        return sentCount - settledCount;
    }

    long getProgressCount() {
        return progressCount;
    }

    void publishValues(long restingOrderCount) {
        publishedSentCount = sentCount;
        publishedSettledCount = settledCount;
        publishedRestingOrderCount = restingOrderCount;
        publishedSynchronizedCount = synchronizedCount;
        publishedSessionLossCount = sessionLossCount;
        publishedLoggedOnCount = loggedOnCount;
    }

    /** Returns the latencies in microseconds since the last call. */
    Histogram takeLatencies() {
        return latencyRecorder.getIntervalHistogram();
    }
}
