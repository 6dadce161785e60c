package io.holdfast.consensus.leadership;

import io.holdfast.consensus.TransferReason;

/**
 * By how much a leader's latency must exceed another member's. It doubles when a leader is replaced soon after its
 * election, which shows that the previous change gained nothing, and then decays. All members share it.
 */
final class Hysteresis {
    private static final long HALF_LIFE_NS = 5_000_000_000L;
    private static final long MIN_USEFUL_TERM_NS = 2_000_000_000L;

    /** A Probe's delay lengthens the back-off that it carries, so a small difference is not adopted. */
    private static final long MIN_ADOPTED_DIFFERENCE_NS = HALF_LIFE_NS / 4;

    private static final long MAX_BACKLOG_NS = 30_000_000_000L;

    /** At 80% of its capacity, a cluster needs four times as long to drain a backlog as that took to form. */
    private static final int BACKLOG_TIME_FACTOR = 4;

    private static final int MAX_DOUBLING_COUNT = 6;
    private static final int MAX_REACH_DOUBLING_COUNT = 9;
    private static final long REACH_BACKOFF_TIMEOUT_NS = 600_000_000_000L;

    private final LeadershipTiming timing;
    private long backoffEndNs;
    private long term;
    private long termStartNs;
    private long leaderPresentNs;
    private long backlogEndNs;
    private long catchUpBacklogEndNs;
    private int reachDoublingCount;
    private long reachReplacedNs;

    Hysteresis(LeadershipTiming timing, long nowNs) {
        this.timing = timing;
        backoffEndNs = nowNs;
        termStartNs = nowNs;
        leaderPresentNs = nowNs;
        backlogEndNs = nowNs;
        catchUpBacklogEndNs = nowNs;
    }

    void onLeaderPresent(long currentTerm, long nowNs) {
        long outageNs = nowNs - leaderPresentNs;
        leaderPresentNs = nowNs;
        if (outageNs > 2 * timing.getAbsenceTimeoutNs()) {
            backlogEndNs = nowNs + Math.min(outageNs, MAX_BACKLOG_NS);
        }
        if (currentTerm != term) {
            term = currentTerm;
            termStartNs = nowNs;
            backlogEndNs = Math.max(backlogEndNs, nowNs + timing.getStallTimeoutNs() / 2);
        }
    }

    /** A successor would have to send the same entries, and then serve the requests that have waited {@code waitNs} for them. */
    void onCommitWaitingForCatchUp(long waitNs, long nowNs) {
        extendCatchUpBacklog(BACKLOG_TIME_FACTOR * waitNs, nowNs);
    }

    void extendCatchUpBacklog(long durationNs, long nowNs) {
        catchUpBacklogEndNs = Math.max(catchUpBacklogEndNs, nowNs + Math.clamp(durationNs, 0, MAX_BACKLOG_NS));
    }

    long getCatchUpBacklogNs(long nowNs) {
        return Math.max(0, catchUpBacklogEndNs - nowNs);
    }

    /** It is larger after an election, a catch-up or an outage, whose backlog would slow any leader. */
    long getHysteresisNs(long nowNs) {
        long backoffNs = getBackoffNs(nowNs);
        long hysteresisNs = timing.getBaseTimeoutNs() << (backoffNs / HALF_LIFE_NS);
        hysteresisNs += (long) ((double) hysteresisNs * (double) (backoffNs % HALF_LIFE_NS) / HALF_LIFE_NS);

        return Math.min(
                Math.max(hysteresisNs, Math.max(backlogEndNs, catchUpBacklogEndNs) - nowNs), getMaxHysteresisNs());
    }

    long getMaxHysteresisNs() {
        return 2 * timing.getStallTimeoutNs();
    }

    /** Returns the time until the hysteresis has decayed to its minimum. */
    long getBackoffNs(long nowNs) {
        return Math.max(0, backoffEndNs - nowNs);
    }

    void adoptBackoff(long backoffNs, long nowNs) {
        if (backoffNs > getBackoffNs(nowNs) + MIN_ADOPTED_DIFFERENCE_NS) {
            setBackoff(backoffNs, nowNs);
        }
    }

    /** Returns for how long a leader may miss a member. It grows, because a slow member loses every leader's link. */
    long getMemberReachDelayNs(long nowNs) {
        return timing.getStallTimeoutNs() << getReachDoublingCount(nowNs);
    }

    void onLeaderReplaced(TransferReason reason, long nowNs) {
        if (reason == TransferReason.MEMBER_REACH) {
            reachDoublingCount = Math.min(getReachDoublingCount(nowNs) + 1, MAX_REACH_DOUBLING_COUNT);
            reachReplacedNs = nowNs;
        } else if (nowNs - termStartNs < MIN_USEFUL_TERM_NS) {
            setBackoff(getBackoffNs(nowNs) + HALF_LIFE_NS, nowNs);
        }
    }

    private int getReachDoublingCount(long nowNs) {
        return nowNs - reachReplacedNs < REACH_BACKOFF_TIMEOUT_NS ? reachDoublingCount : 0;
    }

    private void setBackoff(long backoffNs, long nowNs) {
        backoffEndNs = nowNs + Math.min(backoffNs, MAX_DOUBLING_COUNT * HALF_LIFE_NS);
    }
}
