package io.holdfast.loadgen.check;

import java.time.Duration;

/**
 * What the checker tolerates, because the brokers cannot observe its cause.
 *
 * @param responseTimeout the limit on the first response to a request while its connection lasts
 * @param allowDiskLoss a gateway may have lost its disk, so reports may repeat after any reconnect
 * @param allowOperatorActions an operator or the end of the day may have cancelled or expired orders
 * @param maxClockError the limit on the difference between the venue's time and the brokers' clock
 */
public record CheckOptions(
        Duration responseTimeout, boolean allowDiskLoss, boolean allowOperatorActions, Duration maxClockError) {
    private static final Duration DEFAULT_MAX_CLOCK_ERROR = Duration.ofSeconds(2);

    public static final CheckOptions DEFAULT = new CheckOptions(Duration.ofSeconds(2), false, false);

    public CheckOptions(Duration responseTimeout, boolean allowDiskLoss, boolean allowOperatorActions) {
        this(responseTimeout, allowDiskLoss, allowOperatorActions, DEFAULT_MAX_CLOCK_ERROR);
    }
}
