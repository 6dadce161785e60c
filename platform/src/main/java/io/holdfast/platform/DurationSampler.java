package io.holdfast.platform;

import java.util.function.LongConsumer;

/** Times some of a sequence of numbered operations that complete in order: one at a time. */
public final class DurationSampler {
    private static final long NO_SAMPLE = Long.MAX_VALUE;

    private final LongConsumer recorder;
    private long sampledNumber = NO_SAMPLE;
    private long startNs;

    /** {@code recorder} takes each duration in nanoseconds. */
    public DurationSampler(LongConsumer recorder) {
        this.recorder = recorder;
    }

    public void onStarted(long number, long nowNs) {
        if (sampledNumber == NO_SAMPLE) {
            sampledNumber = number;
            startNs = nowNs;
        }
    }

    public void onCompletedThrough(long number, long nowNs) {
        if (number >= sampledNumber) {
            sampledNumber = NO_SAMPLE;
            recorder.accept(nowNs - startNs);
        }
    }

    public void discardSample() {
        sampledNumber = NO_SAMPLE;
    }
}
