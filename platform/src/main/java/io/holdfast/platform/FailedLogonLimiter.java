package io.holdfast.platform;

import java.util.HashMap;
import java.util.Map;

/** Limits the failed logons of each minute, by remote host and account. */
public final class FailedLogonLimiter {
    private static final long WINDOW_NS = 60_000_000_000L;
    private static final int MAX_TRACKED_SOURCES = 65_536;

    private final int maxFailuresPerWindow;
    private final Map<Source, Integer> failureCounts = new HashMap<>();
    private long windowStartNs;

    /** Brokers may share a host, so one's wrong password must not lock out the sessions of another. */
    private record Source(String host, String account) {}

    public FailedLogonLimiter(int maxFailuresPerMinute) {
        maxFailuresPerWindow = maxFailuresPerMinute;
    }

    public boolean isLimitReached(String host, String account, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS || failureCounts.size() >= MAX_TRACKED_SOURCES) {
            windowStartNs = nowNs;
            failureCounts.clear();
        }
        return failureCounts.getOrDefault(new Source(host, account), 0) >= maxFailuresPerWindow;
    }

    /** {@code account} must exist, because a table that is full of invented names forgets its counts. */
    public void recordFailure(String host, String account) {
        failureCounts.merge(new Source(host, account), 1, Integer::sum);
    }
}
