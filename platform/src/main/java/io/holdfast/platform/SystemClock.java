package io.holdfast.platform;

import org.agrona.concurrent.HighResolutionClock;

/** The machine's clocks. Monotonic time counts from process start-up, so it is positive and safe to compare. */
final class SystemClock implements Clock {
    private static final long ORIGIN_NS = System.nanoTime() - 1;

    @Override
    public long getNanoTime() {
        return System.nanoTime() - ORIGIN_NS;
    }

    @Override
    public long getEpochNanos() {
        return HighResolutionClock.epochNanos();
    }
}
