package io.holdfast.consensus;

/** The epoch times that a forward step of the agreed time has passed. */
public record SkippedInterval(long startTimeNs, long endTimeNs) {
    public static final SkippedInterval NONE = new SkippedInterval(0, 0);
}
