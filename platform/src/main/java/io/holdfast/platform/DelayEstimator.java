package io.holdfast.platform;

import java.util.Arrays;

/**
 * Estimates how long a repeated operation takes: the larger of its recent median and the time for which the unfinished
 * one has made no progress. So a hang shows at once, a lasting delay within about 100 ms, and a short backlog never.
 */
public final class DelayEstimator {
    private static final int SAMPLE_COUNT = 5;
    private static final long SAMPLE_INTERVAL_NS = 50_000_000;
    private static final long MEDIAN_RESPONSE_NS = SAMPLE_COUNT / 2 * SAMPLE_INTERVAL_NS;

    /** Samples from before a longer idle time say nothing about the next operation. */
    private static final long MAX_IDLE_NS = 250_000_000;

    private final long[] samplesNs = new long[SAMPLE_COUNT];
    private final long[] sortedSamplesNs = new long[SAMPLE_COUNT];
    private int nextSampleIndex;
    private long medianNs;
    private long nextSampleNs = Long.MIN_VALUE;
    private long progressNs;
    private boolean isPending;

    /** When the pending operation started, or else when the last one ended. */
    private long changedNs;

    /** Starts to time an operation, unless an earlier one is pending. */
    public void onStarted(long nowNs) {
        if (isPending) {
            return;
        }
        if (nowNs - changedNs > MAX_IDLE_NS) {
            reset();
        }
        isPending = true;
        progressNs = nowNs;
        changedNs = nowNs;
    }

    /** Tells that work ahead of the pending operation has ended. */
    public void onProgress(long nowNs) {
        progressNs = nowNs;
    }

    public void onCompleted(long nowNs) {
        onCompletedThrough(nowNs, nowNs);
    }

    /** Tells that every operation which started at or before {@code startNs} has ended. */
    public void onCompletedThrough(long startNs, long nowNs) {
        if (!isPending || startNs - changedNs < 0) {
            return;
        }
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
            samplesNs[nextSampleIndex] = nowNs - changedNs;
            nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
            System.arraycopy(samplesNs, 0, sortedSamplesNs, 0, SAMPLE_COUNT);
            Arrays.sort(sortedSamplesNs);
            medianNs = sortedSamplesNs[SAMPLE_COUNT / 2];
        }
        isPending = false;
        changedNs = nowNs;
    }

    public void reset() {
        Arrays.fill(samplesNs, 0);
        medianNs = 0;
        isPending = false;
    }

    /** Returns the age of the pending operation, or 0. */
    public long getAgeNs(long nowNs) {
        return isPending ? nowNs - changedNs : 0;
    }

    public long getDelayNs(long nowNs) {
        if (!isPending) {
            return nowNs - changedNs <= MAX_IDLE_NS ? medianNs : 0;
        }
        return Math.max(medianNs, Math.max(nowNs - progressNs, getAgeNs(nowNs) - MEDIAN_RESPONSE_NS));
    }
}
