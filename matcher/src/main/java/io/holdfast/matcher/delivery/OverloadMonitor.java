package io.holdfast.matcher.delivery;

/**
 * Finds what the gateways need to shed load alike: whether this leader is overloaded, and the spreads of the <em>heavy</em> firms,
 * which send at least an equal share of what it applies. The shares are then too small to show in the short intervals of the {@link FairRateController}.
 */
final class OverloadMonitor {
    private static final long INTERVAL_NS = 500_000_000L;

    /** Less than the gateways' windows leave in an overload. */
    private static final long MIN_BACKLOG_NS = 15_000_000L;

    private final FirmLoads loads;
    private final OverloadDetector detector = new OverloadDetector();
    private boolean isCounting;
    private boolean hasSeenBacklog;
    private int appliedCount;
    private long intervalEndNs;

    OverloadMonitor(FirmLoads loads) {
        this.loads = loads;
    }

    /** See {@link OverloadDetector#addExcessRequests}. */
    void addExcessRequests(long requestCount) {
        detector.addExcessRequests(requestCount);
    }

    boolean isOverloaded(long nowNs) {
        return detector.isOverloaded(nowNs);
    }

    void countRequest(int sessionId) {
        detector.countAppliedRequest();
        if (isCounting) {
            appliedCount++;
            loads.countRequests(sessionId, 1);
        }
    }

    /** Counts requests that their gateway has answered, which keep a firm that is shed heavy. */
    void countGatewayResponses(int sessionId, int responseCount) {
        if (isCounting) {
            loads.countRequests(sessionId, responseCount);
        }
    }

    void pollBacklog(long backlogNs, long nowNs) {
        boolean wasOverloaded = isOverloaded(nowNs);
        detector.pollTimer(isCounting, nowNs);
        boolean hasOverloadStarted = !wasOverloaded && isOverloaded(nowNs);
        if (isCounting && (nowNs >= intervalEndNs || (hasOverloadStarted && hasSeenBacklog))) {
            if (hasSeenBacklog) {
                loads.publishHeavyFirms(appliedCount);
            }
            loads.clearCounts();
            appliedCount = 0;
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
