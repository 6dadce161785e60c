package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.Clock;

/**
 * Computes the agreed time: the latest time that the wall clocks of a majority have reached. Every time is kept as an
 * offset from this replica's monotonic clock, so an entry needs no round trip. See journal/log-time.md.
 */
final class LogClock {
    /** A peer's clock appears late by the delay of its Status, so this replica's own is better if it is this close. */
    private static final long MAX_OWN_SKEW_NS = 100_000_000;

    /** An agreement ends after a longer gap between two updates, which may be a jump of the monotonic clock. */
    private static final long AGREEMENT_TIMEOUT_NS = 2_000_000_000L;

    /** Timestamps wait for an agreed time that is at most this far behind the log. Beyond that they step back. */
    private static final long MAX_FREEZE_NS = 10_000_000_000L;

    private final Replica replica;
    private final Clock clock;
    private final long[] memberOffsetsNs;
    private long agreedOffsetNs;
    private long agreementDeadlineNs;
    private long stepBackDeadlineNs;
    private long updateDeadlineNs;

    LogClock(Replica replica, Clock clock) {
        this.replica = replica;
        this.clock = clock;
        memberOffsetsNs = new long[replica.membership.memberCount()];
        long nowNs = clock.getNanoTime();
        agreementDeadlineNs = nowNs;
        stepBackDeadlineNs = nowNs;
        updateDeadlineNs = nowNs;
    }

    void onStatus(long nowNs) {
        updateDeadlineNs = nowNs;
    }

    /** Returns {@link ReplicatedLog#NO_TIME} until a majority has been heard. */
    long getAgreedTimeNs(long nowNs) {
        if (!updateAgreement(nowNs)) {
            return ReplicatedLog.NO_TIME;
        }
        long ownTimeNs = clock.getEpochNanos();
        long agreedTimeNs = nowNs + agreedOffsetNs;
        return Math.abs(ownTimeNs - agreedTimeNs) <= MAX_OWN_SKEW_NS ? ownTimeNs : agreedTimeNs;
    }

    long getOwnTimeNs() {
        return clock.getEpochNanos();
    }

    long getSkewNs(long nowNs) {
        return updateAgreement(nowNs) ? getOwnOffsetNs() - agreedOffsetNs : 0;
    }

    /** Returns the timestamp for the leader's next entry. */
    long getNextTimestampNs(long nowNs) {
        long timeNs = getAgreedTimeNs(nowNs);
        boolean mayStepBack = timeNs != ReplicatedLog.NO_TIME && stepBackDeadlineNs - nowNs <= 0;
        return mayStepBack ? timeNs : Math.max(timeNs, replica.log.getLastTimestampNs());
    }

    /** Returns whether there is an agreement. */
    boolean updateAgreement(long nowNs) {
        if (nowNs - updateDeadlineNs >= 0) {
            updateDeadlineNs = nowNs + replica.config.timing().getStatusIntervalNs();
            if (replica.membership.isQuorum(replica.getHeardSet(nowNs))) {
                agreedOffsetNs = computeAgreedOffsetNs(nowNs);
                extendAgreement(nowNs);
            } else if (hasAgreement(nowNs)) {
                extendAgreement(nowNs);
            }
        }
        return hasAgreement(nowNs);
    }

    private boolean hasAgreement(long nowNs) {
        return agreementDeadlineNs - nowNs > 0;
    }

    private long computeAgreedOffsetNs(long nowNs) {
        long previousOffsetNs = Math.max(replica.log.getLastTimestampNs() - nowNs, findPreviousOffsetNs(nowNs));
        memberOffsetsNs[replica.config.selfIndex()] = getOwnOffsetNs();
        for (Peer peer : replica.peers) {
            // A silent member continues the previous agreement. Otherwise one slow clock would stop a bare majority.
            memberOffsetsNs[peer.index] = peer.isHeard(nowNs) ? peer.clockOffsetNs : previousOffsetNs;
        }
        return replica.membership.getQuorumValue(memberOffsetsNs);
    }

    private void extendAgreement(long nowNs) {
        agreementDeadlineNs = nowNs + AGREEMENT_TIMEOUT_NS;
        // Delayed statuses look like slow clocks, but not for a whole timeout.
        if (replica.log.getLastTimestampNs() - (nowNs + agreedOffsetNs) <= MAX_FREEZE_NS) {
            stepBackDeadlineNs = agreementDeadlineNs;
        }
    }

    private long findPreviousOffsetNs(long nowNs) {
        long offsetNs = hasAgreement(nowNs) ? agreedOffsetNs : Long.MIN_VALUE;
        for (Peer peer : replica.peers) {
            if (peer.isHeard(nowNs)) {
                offsetNs = Math.max(offsetNs, peer.agreedOffsetNs);
            }
        }
        return offsetNs;
    }

    private long getOwnOffsetNs() {
        return clock.getEpochNanos() - clock.getNanoTime();
    }
}
