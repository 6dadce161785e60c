package io.holdfast.simulation;

/** Units of virtual time. */
final class Durations {
    static final long MILLISECOND_NS = 1_000_000;
    static final long SECOND_NS = 1_000_000_000;

    private Durations() {}
}
