package io.holdfast.matcher.delivery;

/**
 * Finds what the gateways need to shed load alike: whether any of them is overloaded by this leader's apply backlog, and the spread of
 * every firm, whose share is then too small to show in the short intervals of the {@link FairRateController}.
 */
final class OverloadMonitor {
    private static final long INTERVAL_NS = 500_000_000L;

    /** Less than the gateways' windows leave in an overload. */
    private static final long MIN_BACKLOG_NS = 15_000_000L;

    private final FirmLoads loads;
    private boolean isCounting;
    private boolean hasSeenBacklog;
    private long intervalEndNs;
    private long overloadEndNs = Long.MIN_VALUE;

    OverloadMonitor(FirmLoads loads) {
        this.loads = loads;
    }

    void onGatewayOverloaded(long nowNs) {
        overloadEndNs = nowNs + INTERVAL_NS;
    }

    /** A gateway whose own link is the limit does not count. */
    boolean isOverloaded(long nowNs) {
        return isCounting && nowNs < overloadEndNs;
    }

    void countRequest(int sessionId) {
        if (isCounting) {
            loads.countRequest(sessionId);
        }
    }

    void pollBacklog(long backlogNs, long nowNs) {
        if (isCounting && nowNs >= intervalEndNs) {
            if (hasSeenBacklog) {
                loads.finishInterval();
            }
            loads.clearCounts();
            isCounting = false;
        }
        if (backlogNs >= MIN_BACKLOG_NS) {
            // Only the second half of an interval shows that the backlog is no single burst.
            hasSeenBacklog = isCounting && nowNs >= intervalEndNs - INTERVAL_NS / 2;
            intervalEndNs = isCounting ? intervalEndNs : nowNs + INTERVAL_NS;
            isCounting = true;
        }
    }
}
