package io.holdfast.config;

/** The throttles and risk limits of one FIX session. 0 means no limit. The notional is in whole currency units. */
public record SessionLimits(
        int maxOrdersPerSecond,
        int maxCancelsPerSecond,
        int maxOpenOrders,
        long maxOrderQuantity,
        long maxOrderNotional) {
    public static final SessionLimits NONE = new SessionLimits(0, 0, 0, 0, 0);
}
