package io.holdfast.platform;

/** Time source of a node. */
public interface Clock {
    /** Returns monotonic time. Every timeout uses it. */
    long getNanoTime();

    /** Returns wall-clock time, which may jump in either direction. */
    long getEpochNanos();
}
