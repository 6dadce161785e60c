package io.holdfast.platform;

import java.util.concurrent.atomic.AtomicLong;

/** The longest duration since the last reading, for one writer and one reader. A race can repeat or shorten a value. */
public final class PeakDuration {
    private final AtomicLong peakNs = new AtomicLong();

    public void recordDuration(long durationNs) {
        if (durationNs > peakNs.getOpaque()) {
            peakNs.setOpaque(durationNs);
        }
    }

    /** Returns the peak, and resets it to 0. */
    public long takePeakNs() {
        return peakNs.getOpaque() == 0 ? 0 : peakNs.getAndSet(0);
    }
}
