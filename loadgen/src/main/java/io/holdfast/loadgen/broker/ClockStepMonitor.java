package io.holdfast.loadgen.broker;

import io.holdfast.platform.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Measures how far the wall clock moves against the monotonic clock. Each sample lies between two reads of the monotonic
 * clock, so that a pause of the thread counts as no step.
 */
final class ClockStepMonitor {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Clock clock;
    private long highestMinOffsetNs = Long.MIN_VALUE;
    private long lowestMaxOffsetNs = Long.MAX_VALUE;
    private long nextSampleNs;

    ClockStepMonitor(Clock clock) {
        this.clock = clock;
        takeSample();
    }

    void takeSampleIfDue(long nowNs) {
        if (nowNs >= nextSampleNs) {
            takeSample();
        }
    }

    /** Returns the difference between the highest and the lowest offset of the wall clock so far. */
    long getStepNs() {
        return Math.max(0, highestMinOffsetNs - lowestMaxOffsetNs);
    }

    private void takeSample() {
        long startNs = clock.getNanoTime();
        long epochNs = clock.getEpochNanos();
        long endNs = clock.getNanoTime();
        highestMinOffsetNs = Math.max(highestMinOffsetNs, epochNs - endNs);
        lowestMaxOffsetNs = Math.min(lowestMaxOffsetNs, epochNs - startNs);
        nextSampleNs = endNs + SAMPLE_INTERVAL_NS;
    }
}
