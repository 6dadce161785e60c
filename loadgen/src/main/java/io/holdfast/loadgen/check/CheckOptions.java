package io.holdfast.loadgen.check;

import java.time.Duration;

/**
 * What the checker tolerates, because the brokers cannot observe its cause.
 *
 * @param responseTimeout the limit on the first response to a request while its connection lasts
 * @param closeEpochNs the scheduled close of the day, or {@link #NO_CLOSE}
 * @param maxClockError the limit on the difference between the venue's time and the brokers' clock
 * @param rules the venue's controls, which no recording holds
 */
public record CheckOptions(
        Duration responseTimeout,
        GatewayFaults.Lookup gateways,
        VenueEvents events,

        long closeEpochNs,
        Duration maxClockError,
        VenueRules rules) {
    public static final long NO_CLOSE = Long.MAX_VALUE;

    private static final Duration DEFAULT_MAX_CLOCK_ERROR = Duration.ofSeconds(2);

    public static final CheckOptions DEFAULT = new CheckOptions(Duration.ofSeconds(2), false, false);

    /** For a run in which the times and targets of the faults are unknown. */
    public CheckOptions(Duration responseTimeout, boolean allowDiskLoss, boolean allowOperatorActions) {
        this(
                responseTimeout,
                new GatewayFaults.Unknown(allowDiskLoss),
                new VenueEvents.Unknown(allowOperatorActions, allowOperatorActions),
                NO_CLOSE,
                DEFAULT_MAX_CLOCK_ERROR,
                VenueRules.UNKNOWN);
    }

    public CheckOptions withRules(VenueRules newRules) {
        return new CheckOptions(responseTimeout, gateways, events, closeEpochNs, maxClockError, newRules);
    }
}
