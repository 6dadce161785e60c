package io.holdfast.gateway.admission;

/**
 * Keeps the work that one session causes, counted in reports, at the rate that the leader grants. What a request costs
 * is known only from its reports, so the credit can become a debt. The time since the last refill pays for it first,
 * so one large order after a quiet period causes no wait.
 */
final class WorkPacer {
    /** About a millisecond of the leader's time. */
    static final int MIN_BURST_WORK = 512;

    /** Any debt that is left after this wait is dropped, so that the session's cancels are still read. */
    static final long MAX_WAIT_NS = 250_000_000L;

    private static final int WORK_AFTER_MAX_WAIT = 64;

    /** Covers the interval at which a session is polled while it waits. */
    private static final long BURST_NS = 4_000_000L;

    private static final long SECOND_NS = 1_000_000_000L;

    private long credit;
    private long refillNs;
    private long waitStartNs;
    private boolean isWaiting;

    void chargeWork(int reportCount) {
        credit -= reportCount;
    }

    /** Tells whether the next message may be read. A {@code workRate} of 0 means no limit. */
    boolean hasCredit(int workRate, long nowNs) {
        return credit > 0 || refillCredit(workRate, nowNs);
    }

    private boolean refillCredit(int workRate, long nowNs) {
        if (workRate == 0) {
            credit = MIN_BURST_WORK;
        } else {
            addEarnedCredit(workRate, nowNs);
        }
        if (!isWaiting) {
            waitStartNs = nowNs;
        } else if (nowNs - waitStartNs >= MAX_WAIT_NS) {
            credit = Math.max(credit, WORK_AFTER_MAX_WAIT);
        }
        isWaiting = credit <= 0;
        return !isWaiting;
    }

    private void addEarnedCredit(int workRate, long nowNs) {
        // The clock's origin is arbitrary, so the time since the initial refillNs may be negative.
        long earnedWork = (long) ((double) Math.abs(nowNs - refillNs) * workRate / SECOND_NS);
        if (earnedWork > 0) {
            long burstWork = Math.max(MIN_BURST_WORK, isWaiting ? workRate * BURST_NS / SECOND_NS : 0);
            credit = Math.min(burstWork, credit + earnedWork);
            // Advancing by whole units keeps the fraction for the next refill.
            refillNs = credit == burstWork ? nowNs : refillNs + earnedWork * SECOND_NS / workRate;
        }
    }
}
