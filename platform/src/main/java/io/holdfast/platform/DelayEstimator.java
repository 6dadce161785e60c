package io.holdfast.platform;

import java.util.Arrays;

/**
 * Estimates how long a repeated operation takes: the larger of its recent median and the age of the unfinished one. So
 * one slow operation is forgotten as soon as it ends, and a hung one shows before it does. It times one at a time.
 */
public final class DelayEstimator {
    private static final int SAMPLE_COUNT = 5;

    /** Samples from before a longer idle time say nothing about the next operation. */
    private static final long MAX_IDLE_NS = 250_000_000;

    private final long[] samplesNs = new long[SAMPLE_COUNT];
    private final long[] sortedSamplesNs = new long[SAMPLE_COUNT];
    private int nextSampleIndex;
    private long medianNs;
    private boolean isPending;

    /** When the pending operation started, or else when the last one ended. */
    private long changedNs;

    public boolean isPending() {
        return isPending;
    }

    /** Starts to time an operation, unless an earlier one is pending. */
    public void onStarted(long nowNs) {
        if (isPending) {
            return;
        }
        if (nowNs - changedNs > MAX_IDLE_NS) {
            reset();
        }
        isPending = true;
        changedNs = nowNs;
    }

    public void onCompleted(long nowNs) {
        onCompletedThrough(nowNs, nowNs);
    }

    /** Tells that every operation which started at or before {@code startNs} has ended. */
    public void onCompletedThrough(long startNs, long nowNs) {
        if (!isPending || startNs - changedNs < 0) {
            return;
        }
        samplesNs[nextSampleIndex] = nowNs - changedNs;
        nextSampleIndex = (nextSampleIndex + 1) % SAMPLE_COUNT;
        System.arraycopy(samplesNs, 0, sortedSamplesNs, 0, SAMPLE_COUNT);
        Arrays.sort(sortedSamplesNs);
        medianNs = sortedSamplesNs[SAMPLE_COUNT / 2];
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
        return isPending || nowNs - changedNs <= MAX_IDLE_NS ? Math.max(medianNs, getAgeNs(nowNs)) : 0;
    }
}
