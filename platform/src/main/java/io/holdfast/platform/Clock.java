package io.holdfast.platform;

import java.util.Optional;

/** Time source of a node. */
public interface Clock {
    /** Returns monotonic time. Every timeout uses it. */
    long getNanoTime();

    /** Returns wall-clock time, which may jump in either direction. */
    long getEpochNanos();

    /** Relates {@link #getNanoTime} to the host's monotonic clock, which outlasts the process. Empty if the boot is unknown. */
    default Optional<HostOrigin> findHostOrigin() {
        return Optional.empty();
    }

    /** In the boot {@code bootId}, the host's monotonic clock read {@code hostTimeNs} when {@link #getNanoTime} was 0. */
    record HostOrigin(long bootId, long hostTimeNs) {}
}
