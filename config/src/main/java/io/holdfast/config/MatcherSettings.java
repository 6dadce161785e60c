package io.holdfast.config;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Settings that every matcher applies.
 *
 * @param sequenceLease how many local messages of one session a gateway may send without a commit
 * @param gatewayLostTimeout how long a gateway may be silent before cancel-on-disconnect fires for its sessions
 * @param minFailureTimeout the lower bound of the failure detector's adaptive timeout
 * @param snapshotThresholdBytes how many bytes of log start a snapshot
 * @param tradingDay when the day closes, or null if only an operator closes it
 */
public record MatcherSettings(
        long sequenceLease,
        Duration gatewayLostTimeout,
        Duration minFailureTimeout,
        long snapshotThresholdBytes,
        @Nullable TradingDay tradingDay,
        StorageSettings storage) {
    public static final MatcherSettings DEFAULT =
            new MatcherSettings(5_000_000, Duration.ofSeconds(3), Duration.ofMillis(10), 384L * 1024 * 1024, null);

    public MatcherSettings(
            long sequenceLease,
            Duration gatewayLostTimeout,
            Duration minFailureTimeout,
            long snapshotThresholdBytes,
            @Nullable TradingDay tradingDay) {
        this(
                sequenceLease,
                gatewayLostTimeout,
                minFailureTimeout,
                snapshotThresholdBytes,
                tradingDay,
                StorageSettings.DEFAULT);
    }
}
