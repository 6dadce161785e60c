package io.holdfast.config;

import java.time.Duration;

/**
 * What the matchers store, and for how long.
 *
 * @param reportRetention how long after its close a trading day can be resent at least
 * @param stopsOnLostReport whether a matcher stops when no member has an intact copy of a report
 * @param memoryBudgetBytes the memory for one matcher's replicated state, or 0 to derive it from the machine
 * @param diskBudgetBytes the same for its disk
 */
public record StorageSettings(
        Duration reportRetention, boolean stopsOnLostReport, long memoryBudgetBytes, long diskBudgetBytes) {
    public static final StorageSettings DEFAULT = new StorageSettings(Duration.ofDays(4), true, 0, 0);
}
