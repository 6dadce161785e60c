package io.holdfast.gateway.cluster;

/**
 * Limits the gateway's uncommitted requests, so that an overload queues here, where it is ordered by firm and can be rejected, and
 * not in the leader. It shrinks with the leader's apply backlog, which all gateways see alike, and grows faster the less each waiting
 * firm gets. So those firms get the same rate at every gateway, unless its urgent requests or its records wait longer. See journal/decisions/load-shedding.md.
 */
final class AdmissionWindow {
    /** This much work keeps a leader's engine busy between two commits. */
    static final long TARGET_BACKLOG_NS = 25_000_000L;

    private static final long MAX_BACKLOG_NS = 2 * TARGET_BACKLOG_NS;
    static final int MIN_REQUEST_COUNT = 32;
    private static final int MAX_REQUEST_COUNT = 1 << 20;
    private static final long MIN_ROUND_NS = 10_000_000L;

    /** A change shows in the backlog only a round later, so a higher gain would oscillate. */
    private static final double GAIN = 0.5;

    // These give a round a growth of about 0.5 in an overload, and so a backlog of about twice its target.
    private static final double MIN_FIRM_REQUEST_COUNT = 4;
    private static final double MAX_FAIRNESS_GROWTH = 0.3;
    private static final double MAX_URGENCY_GROWTH = 0.45;

    /** Up to this wait, a gateway gains on those whose urgent requests have waited less. */
    private static final double MAX_URGENT_WAIT_NS = 1200e6;

    /** Beyond it, a request that follows a record of its session is likely to be late. */
    private static final long MAX_RECORD_WAIT_NS = 600_000_000L;

    private static final int LIGHT_FIRM_DIVISOR = 4;

    /** What a round adds for an overdue light firm or record. Growth by a factor alone keeps a small window small if all gateways grow alike. */
    private static final int OVERDUE_INCREMENT = 4;

    private double limit = MAX_REQUEST_COUNT;
    private long baseRoundNs;

    // A round lasts until the requests that were in flight at its start are committed.
    private long roundStartNs;
    private long roundEndNumber;
    private long maxBacklogNs;
    private int maxInFlightCount;
    private double firmRequestCount;
    private long urgentWaitNs;
    private long recordWaitNs;
    private boolean isLightFirmOverdue;
    private boolean isFlooded;

    boolean hasCapacity(int inFlightCount) {
        return inFlightCount < limit;
    }

    /** The records of an overload have a window of the same size, and a smaller one while they would delay a light firm. */
    boolean hasRecordCapacity(int recordCount) {
        return recordCount < Math.max(MIN_REQUEST_COUNT, isLightFirmOverdue ? limit / LIGHT_FIRM_DIVISOR : limit);
    }

    void setLightFirmOverdue(boolean isOverdue) {
        isLightFirmOverdue = isOverdue;
    }

    /** {@code isFlooded}: one firm's backlog keeps exhausting its credit. */
    void setFlooded(boolean isFlooded) {
        this.isFlooded = isFlooded;
    }

    /** Returns the part of the last round that the leader's apply backlog does not explain. */
    long getBaseRoundNs() {
        return baseRoundNs;
    }

    /** Adds the requests that each firm with a backlog has been allowed to transmit. */
    void addFirmRequests(double requestCount) {
        firmRequestCount += requestCount;
    }

    /** {@code waitNs} is the age of the oldest request that is urgent, or of a light firm. */
    void setUrgentWaitNs(long waitNs) {
        urgentWaitNs = waitNs;
    }

    /** {@code waitNs} is the time that the untransmitted records need. The requests that they block do not count as urgent. */
    void setRecordWaitNs(long waitNs) {
        recordWaitNs = waitNs;
    }

    /** {@code backlogNs} is the leader's last apply backlog. The numbers are the gateway's request numbers. */
    void updateLimit(
            long backlogNs, int requestCount, int recordCount, long committedNumber, long lastNumber, long nowNs) {
        // Records that fill their smaller window use all of the limit.
        int inFlightCount = Math.max(requestCount, recordCount * (isLightFirmOverdue ? LIGHT_FIRM_DIVISOR : 1));
        maxInFlightCount = Math.max(maxInFlightCount, inFlightCount);
        maxBacklogNs = Math.max(maxBacklogNs, backlogNs);
        if (backlogNs > MAX_BACKLOG_NS) {
            // A round takes as long as the backlog, which must not grow meanwhile. A light gateway keeps room for its
            // bursts.
            limit = Math.min(limit, maxInFlightCount + MIN_REQUEST_COUNT);
        }
        long roundNs = Math.abs(nowNs - roundStartNs);
        if (committedNumber < roundEndNumber || roundNs < MIN_ROUND_NS) {
            return;
        }
        boolean isOverdue = isLightFirmOverdue || recordWaitNs >= MAX_RECORD_WAIT_NS;
        // A flood's own waits would never end, so they must not take the other gateways' share.
        double growth = isFlooded && !isOverdue ? 0 : computeGrowth();
        double excess = (double) (backlogNs - TARGET_BACKLOG_NS) / Math.max(roundNs, backlogNs);
        int increment = isOverdue ? OVERDUE_INCREMENT : 0;
        limit = Math.clamp(limit * (1 + GAIN * (growth - excess)) + increment, MIN_REQUEST_COUNT, MAX_REQUEST_COUNT);
        baseRoundNs = roundNs - maxBacklogNs;
        maxBacklogNs = 0;
        roundStartNs = nowNs;
        roundEndNumber = lastNumber;
        maxInFlightCount = 0;
        firmRequestCount = 0;
    }

    private double computeGrowth() {
        double waitNs = Math.max(urgentWaitNs, recordWaitNs);
        return MAX_FAIRNESS_GROWTH
                        * Math.sqrt(MIN_FIRM_REQUEST_COUNT / Math.max(MIN_FIRM_REQUEST_COUNT, firmRequestCount))
                + MAX_URGENCY_GROWTH * Math.sqrt(Math.min(1, waitNs / MAX_URGENT_WAIT_NS));
    }
}
