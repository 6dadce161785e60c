package io.holdfast.matcher.delivery;

/**
 * Finds what the gateways need to shed load alike: whether this leader is overloaded, and the spreads of the <em>heavy</em> firms,
 * which send at least an equal share of what it applies. The shares are then too small to show in the short intervals of the {@link FairRateController}.
 */
final class OverloadMonitor {
    private static final long INTERVAL_NS = 500_000_000L;

    /** The light firms wait with the others until the heavy ones are first named. */
    private static final long FIRST_INTERVAL_NS = 150_000_000L;

    /** Less than the gateways' windows leave in an overload. */
    private static final long MIN_BACKLOG_NS = 15_000_000L;

    /** The count of one request. It keeps the halving of small counts precise. */
    private static final int COUNT_SCALE = 16;

    private final FirmLoads loads;
    private final OverloadDetector detector = new OverloadDetector();
    private boolean isLeader;
    private boolean isCounting;
    private boolean hasSeenBacklog;
    private int appliedCount;
    private long intervalNs;
    private long intervalEndNs = Long.MIN_VALUE;
    private long publishedNs = Long.MIN_VALUE;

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
        if (isCounting || !isLeader) {
            appliedCount += COUNT_SCALE;
            loads.countRequests(sessionId, COUNT_SCALE);
        }
    }

    /** Counts requests that their gateway has answered, which keep a firm that is shed heavy. Their record takes a request's capacity. */
    void countGatewayResponses(int sessionId, int responseCount) {
        if (isCounting || !isLeader) {
            appliedCount += COUNT_SCALE;
            loads.countRequests(sessionId, COUNT_SCALE * responseCount);
        }
    }

    /**
     * A follower counts too. A new leader's first interval holds every firm's requests of the whole election, so by that alone all
     * firms would be heavy.
     */
    void pollBacklog(long backlogNs, boolean isLeader, long nowNs) {
        this.isLeader = isLeader;
        boolean wasOverloaded = isOverloaded(nowNs);
        detector.pollTimer(isCounting, nowNs);
        boolean hasOverloadStarted = !wasOverloaded && isOverloaded(nowNs);
        if (isCounting && (nowNs >= intervalEndNs || (hasOverloadStarted && hasSeenBacklog))) {
            if (hasSeenBacklog) {
                loads.publishHeavyFirms(appliedCount);
                publishedNs = nowNs;
                // One interval of a light firm's bursts can look heavy, so the earlier ones count too.
                halveCounts();
            } else {
                loads.clearCounts();
                appliedCount = 0;
            }
            isCounting = false;
            intervalEndNs = nowNs + INTERVAL_NS;
        } else if (!isCounting && nowNs >= intervalEndNs) {
            halveCounts();
            intervalEndNs = nowNs + INTERVAL_NS;
        }
        if (backlogNs >= MIN_BACKLOG_NS) {
            // Only the second half of an interval shows that the backlog is no single burst.
            hasSeenBacklog = isCounting && nowNs >= intervalEndNs - intervalNs / 2;
            if (!isCounting) {
                intervalNs = publishedNs > nowNs - INTERVAL_NS ? INTERVAL_NS : FIRST_INTERVAL_NS;
                intervalEndNs = nowNs + intervalNs;
                isCounting = true;
            }
        }
    }

    private void halveCounts() {
        loads.halveCounts();
        appliedCount /= 2;
    }
}
