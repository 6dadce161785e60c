package io.holdfast.loadgen.broker;

/** The phases of a run, in order. A phase starts when every thread has finished the one before. */
public enum Phase {
    LOGON,
    /** Builds the book as fast as the venue accepts orders. */
    PRELOAD,
    WARM_UP,
    TIMED,
    /** Waits until every request has had its effect. */
    DRAIN,
    /** Asks for order statuses and resends. */
    AUDIT,
    LOGOUT,
    DONE;

    public boolean hasReached(Phase other) {
        return compareTo(other) >= 0;
    }

    boolean isUnderLoad() {
        return this == WARM_UP || this == TIMED;
    }
}
