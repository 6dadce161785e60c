package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.platform.Clock;
import java.util.Arrays;

/**
 * Computes the agreed time: the latest time that the wall clocks of a majority have reached. Every time is kept as an
 * offset from this replica's monotonic clock, so an entry needs no round trip. See journal/decisions/log-time.md.
 */
final class LogClock {
    /** A peer's clock appears late by the delay of its Status, so this replica's own is better if it is this close. */
    private static final long MAX_OWN_SKEW_NS = 100_000_000;

    /** An agreement ends after a longer gap between two updates, which may be a jump of the monotonic clock. */
    private static final long AGREEMENT_TIMEOUT_NS = 2_000_000_000L;

    /** Timestamps wait for an agreed time that is at most this far behind the log. Beyond that they step back. */
    private static final long MAX_FREEZE_NS = 10_000_000_000L;

    /** A time daemon changes a clock's rate by at most a tenth. */
    private static final int MAX_DRIFT_DIVISOR = 8;

    private final Replica replica;
    private final Clock clock;
    private final long[] memberOffsetsNs;
    private final long[] synchronizedOffsetsNs;
    private long agreedOffsetNs = Long.MIN_VALUE;
    private boolean hasAgreement;
    private boolean isUpdateDue = true;
    private long updatedNs;
    private long decreaseSinceNs;

    LogClock(Replica replica, Clock clock) {
        this.replica = replica;
        this.clock = clock;
        memberOffsetsNs = new long[replica.membership.memberCount()];
        synchronizedOffsetsNs = new long[memberOffsetsNs.length];
        updatedNs = clock.getNanoTime();
    }

    void onStatus() {
        isUpdateDue = true;
    }

    /** Returns {@link ReplicatedLog#NO_TIME} until a majority has been heard. */
    long getAgreedTimeNs(long nowNs) {
        updateAgreement(nowNs);
        return computeAgreedTimeNs(nowNs);
    }

    private long computeAgreedTimeNs(long nowNs) {
        if (!hasAgreement) {
            return ReplicatedLog.NO_TIME;
        }
        long ownTimeNs = clock.getEpochNanos();
        long agreedTimeNs = nowNs + agreedOffsetNs;
        return isSynchronized(ownTimeNs, agreedTimeNs) ? ownTimeNs : agreedTimeNs;
    }

    SkippedInterval findPeerClockStep() {
        SkippedInterval latest = SkippedInterval.NONE;
        for (Peer peer : replica.peers) {
            if (peer.clockStep.endTimeNs() > latest.endTimeNs()) {
                latest = peer.clockStep;
            }
        }
        return latest;
    }

    long getOwnTimeNs() {
        return clock.getEpochNanos();
    }

    long getSkewNs(long nowNs) {
        return updateAgreement(nowNs) ? getOwnOffsetNs() - agreedOffsetNs : 0;
    }

    /** Returns the timestamp for the leader's next entry. */
    long getNextTimestampNs(long nowNs) {
        // A proposer has just checked the agreed time for a step, so a periodic update that is only just due must wait.
        if (isUpdateDue || nowNs - updatedNs >= 2 * replica.config.timing().getStatusIntervalNs()) {
            updateAgreement(nowNs);
        }
        long timeNs = computeAgreedTimeNs(nowNs);
        long lastNs = replica.log.getLastTimestampNs();
        return hasAgreement && lastNs - timeNs > MAX_FREEZE_NS ? timeNs : Math.max(timeNs, lastNs);
    }

    /** Returns whether there is an agreement. */
    boolean updateAgreement(long nowNs) {
        long gapNs = nowNs - updatedNs;
        if (!isUpdateDue && gapNs < replica.config.timing().getStatusIntervalNs()) {
            return hasAgreement;
        }
        isUpdateDue = false;
        updatedNs = nowNs;
        hasAgreement &= gapNs < AGREEMENT_TIMEOUT_NS;
        boolean hasQuorum = replica.membership.isQuorum(replica.getReachableSet(nowNs));
        long offsetNs = computeAgreedOffsetNs(nowNs);
        boolean isDecrease = offsetNs + MAX_OWN_SKEW_NS < agreedOffsetNs;
        // Statuses that a pause or a partition has delayed look like slow clocks, until they are replaced or expire.
        long expiryNs = replica.config.timing().getContactTimeoutNs();
        if (!hasQuorum || !isDecrease || gapNs >= expiryNs) {
            decreaseSinceNs = nowNs;
        }
        if (hasQuorum && (!isDecrease || nowNs - decreaseSinceNs > 2 * expiryNs)) {
            agreedOffsetNs = offsetNs;
            hasAgreement = true;
        }
        return hasAgreement;
    }

    private long computeAgreedOffsetNs(long nowNs) {
        long previousOffsetNs = findPreviousOffsetNs(nowNs);
        memberOffsetsNs[replica.config.selfIndex()] = getOwnOffsetNs();
        for (Peer peer : replica.peers) {
            // A silent member continues the previous agreement. Otherwise one slow clock would stop a bare majority.
            memberOffsetsNs[peer.index] = peer.isReachable(nowNs) ? estimateOffsetNs(peer) : previousOffsetNs;
        }
        return replica.membership.getQuorumValue(memberOffsetsNs);
    }

    /**
     * Each member carries the agreement forward at the rate of its own clock. So those whose clocks still match it count
     * first, with their lower median, because a late close does less harm than an early one.
     */
    private long findPreviousOffsetNs(long nowNs) {
        long ownOffsetNs = getOwnOffsetNs();
        long continuedNs = hasAgreement ? agreedOffsetNs : Long.MAX_VALUE;
        int synchronizedCount = 0;
        // After a gap, a clock that still matches the last agreement shows that the monotonic clock has not jumped.
        if (agreedOffsetNs != Long.MIN_VALUE && isSynchronized(ownOffsetNs, agreedOffsetNs)) {
            synchronizedOffsetsNs[synchronizedCount++] = ownOffsetNs;
        }
        for (Peer peer : replica.peers) {
            if (!peer.isReachable(nowNs) || peer.agreedOffsetNs == Long.MIN_VALUE) {
                continue;
            }
            if (isSynchronized(peer.clockOffsetNs, peer.agreedOffsetNs)) {
                synchronizedOffsetsNs[synchronizedCount++] = peer.agreedOffsetNs;
            } else if (!hasAgreement) {
                continuedNs = Math.min(continuedNs, peer.agreedOffsetNs);
            }
        }
        if (synchronizedCount > 0) {
            Arrays.sort(synchronizedOffsetsNs, 0, synchronizedCount);
            return synchronizedOffsetsNs[(synchronizedCount - 1) / 2];
        }
        if (continuedNs == Long.MAX_VALUE) {
            return replica.log.getLastTimestampNs() - nowNs;
        }
        return agreedOffsetNs == Long.MIN_VALUE ? findNearestRestartedOffsetNs(continuedNs, nowNs) : continuedNs;
    }

    /**
     * Only wrong clocks have carried {@code continuedNs} forward. So the nearest clock of a restarted member replaces it, if
     * their drift since this replica's last entry can explain the difference. Without an entry, the earlier of the two counts.
     */
    private long findNearestRestartedOffsetNs(long continuedNs, long nowNs) {
        long nearestNs = getOwnOffsetNs();
        for (Peer peer : replica.peers) {
            if (peer.isReachable(nowNs)
                    && peer.agreedOffsetNs == Long.MIN_VALUE
                    && Math.abs(peer.clockOffsetNs - continuedNs) < Math.abs(nearestNs - continuedNs)) {
                nearestNs = peer.clockOffsetNs;
            }
        }
        long lastTimestampNs = replica.log.getLastTimestampNs();
        if (lastTimestampNs <= 0) {
            return Math.min(nearestNs, continuedNs);
        }
        long maxDriftNs = (nowNs + continuedNs - lastTimestampNs) / MAX_DRIFT_DIVISOR;
        return Math.abs(nearestNs - continuedNs) <= maxDriftNs ? nearestNs : continuedNs;
    }

    /** A peer confirms a clock that matches the agreement, as long as the delay of its Status can explain the difference. */
    private long estimateOffsetNs(Peer peer) {
        long ownOffsetNs = getOwnOffsetNs();
        long lagNs = ownOffsetNs - peer.clockOffsetNs;
        boolean mayBeDelayed = lagNs > 0 && lagNs <= peer.maxStatusDelayNs;
        return (mayBeDelayed && hasAgreement && isSynchronized(ownOffsetNs, agreedOffsetNs))
                ? ownOffsetNs
                : peer.clockOffsetNs;
    }

    private static boolean isSynchronized(long clockNs, long agreedNs) {
        return Math.abs(clockNs - agreedNs) <= MAX_OWN_SKEW_NS;
    }

    private long getOwnOffsetNs() {
        return clock.getEpochNanos() - clock.getNanoTime();
    }
}
