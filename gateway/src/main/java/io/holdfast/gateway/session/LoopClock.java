package io.holdfast.gateway.session;

import io.holdfast.platform.Clock;

/** The time of the current event loop iteration, which is read from the clock at its first use. */
public final class LoopClock {
    private final Clock clock;
    private boolean isCurrent;
    private long nowNs;
    private long epochNs;

    public LoopClock(Clock clock) {
        this.clock = clock;
    }

    /** Ends the iteration. */
    public void expireTime() {
        isCurrent = false;
    }

    public long getNowNs() {
        refreshTime();
        return nowNs;
    }

    /** Reads the clock again, to measure a part of the iteration. */
    public long readNanoTime() {
        return clock.getNanoTime();
    }

    public long getEpochNs() {
        refreshTime();
        return epochNs;
    }

    private void refreshTime() {
        if (!isCurrent) {
            isCurrent = true;
            nowNs = clock.getNanoTime();
            epochNs = clock.getEpochNanos();
        }
    }
}
