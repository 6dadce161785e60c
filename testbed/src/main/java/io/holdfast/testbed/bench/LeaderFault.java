package io.holdfast.testbed.bench;

import java.time.Duration;
import java.util.Locale;

/** The kinds of fault after which another matcher should lead, by their names on the command line. */
enum LeaderFault {
    KILL(500),
    PAUSE(500),
    PARTITION(500),
    SEND_BLOCKED(500),
    RECEIVE_BLOCKED(500),
    ALL_GATEWAYS(1000),
    SOME_GATEWAYS(1000),
    SUDDEN_DELAY(1000),
    RISING_DELAY(2100),
    BANDWIDTH_CAP(1000),
    SUDDEN_SYNC_DELAY(1000),
    RISING_SYNC_DELAY(2100),
    CPU_SHORTAGE(1000),
    /** The operator transfers leadership to the distant matcher. */
    DISTANT_LEADER(1500);

    private final long windowMs;

    LeaderFault(long windowMs) {
        this.windowMs = windowMs;
    }

    /** Returns how long the fault lasts if the leader is replaced by then. */
    Duration getWindow() {
        return Duration.ofMillis(windowMs);
    }

    /** Returns whether the leader neither sends nor receives anything. */
    boolean isTotalFailure() {
        return this == KILL || this == PAUSE || this == PARTITION;
    }

    /** Returns the name in steps and figures. */
    String getStepKind() {
        return name().toLowerCase(Locale.ROOT);
    }

    @Override
    public String toString() {
        return getStepKind().replace('_', '-');
    }
}
