package io.holdfast.consensus.leadership;

import io.holdfast.consensus.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** The leader's choice among its followers: the target of a transfer, and the one that wins a tie in an election. */
final class SuccessorSelector {
    /** A transfer to a follower that has just become unreachable stops all entries until it times out. */
    private static final int MAX_SILENT_STATUS_INTERVALS = 3;

    /** Members that disagree on the successor split the vote, so it changes only for a clear gain. */
    private static final double DESIGNATED_LATENCY_FACTOR = 0.7;

    private final ReplicaView replica;
    private final LatencyComparator comparator;

    SuccessorSelector(ReplicaView replica, LatencyComparator comparator) {
        this.replica = replica;
        this.comparator = comparator;
    }

    /** Returns {@code targetIndex} if it can lead, or for NO_NODE the best follower. */
    @Nullable
    MemberView findSuccessor(int targetIndex, long nowNs) {
        MemberView best = null;
        for (MemberView peer : replica.getPeers()) {
            if (targetIndex == ReplicatedLog.NO_NODE || targetIndex == peer.getIndex()) {
                best = selectBetter(peer, best, nowNs);
            }
        }
        return best;
    }

    /** Returns the follower whose next snapshot is furthest away, among those about as near as the best one. */
    @Nullable
    MemberView findLatestSnapshotWriter(long nowNs) {
        MemberView best = findSuccessor(ReplicatedLog.NO_NODE, nowNs);
        if (best == null) {
            return null;
        }
        MemberView latest = best;
        for (MemberView peer : replica.getPeers()) {
            long excessNs = LatencyEstimate.computeExcessNs(
                    peer.getLatency().getMajorityDelayNs(), best.getLatency().getMajorityDelayNs());
            if (peer.getSnapshotIndex() > latest.getSnapshotIndex()
                    && excessNs <= replica.getTiming().getBaseTimeoutNs() / 2
                    && (isPreferred(peer) || !isPreferred(best))
                    && isEligible(peer, nowNs)) {
                latest = peer;
            }
        }
        return latest;
    }

    /** Returns the best of the followers that should lead instead of this replica. */
    @Nullable
    MemberView findFasterFollower(long nowNs) {
        MemberView best = null;
        for (MemberView peer : replica.getPeers()) {
            if (comparator.isLeaderTooSlow(peer, nowNs)) {
                best = selectBetter(peer, best, nowNs);
            }
        }
        return best;
    }

    /** Returns the best of the followers that would serve much sooner than this replica. */
    @Nullable
    MemberView findFollowerFarAhead(long nowNs) {
        MemberView best = null;
        for (MemberView peer : replica.getPeers()) {
            if (isFarAhead(peer, nowNs) && peer.getClientCount() >= replica.getClientCount()) {
                best = selectBetter(peer, best, nowNs);
            }
        }
        return best;
    }

    /** Tells whether {@code peer} could succeed the leader, and has much less to apply than this replica. */
    boolean isFarAhead(MemberView peer, long nowNs) {
        return peer.getApplyLeadNs() > replica.getTiming().getStallTimeoutNs()
                && peer.isReachable(nowNs)
                && peer.getLeaderIndex() != peer.getIndex()
                && !peer.isRecovering()
                && !peer.isDiskStalled();
    }

    private @Nullable MemberView selectBetter(MemberView peer, @Nullable MemberView best, long nowNs) {
        return isEligible(peer, nowNs) && (best == null || isBetter(peer, best)) ? peer : best;
    }

    private boolean isEligible(MemberView peer, long nowNs) {
        return peer.isReachableWithin(
                        MAX_SILENT_STATUS_INTERVALS * replica.getTiming().getStatusIntervalNs(), nowNs)
                && peer.getLeaderIndex() == replica.getIndex()
                && !peer.isRecovering()
                && !peer.isDiskStalled()
                && (peer.answersProbes() ? !hasStalled(peer, nowNs) : peer.isFitToLead())
                && replica.hasAcknowledgedRecentEntry(peer.getIndex());
    }

    /** Such a follower may still look fast because it reaches more nodes. */
    private boolean hasStalled(MemberView follower, long nowNs) {
        long lowestNs = replica.getLatency().getLocalNs();
        for (MemberView peer : replica.getPeers()) {
            if (peer.isReachable(nowNs) && peer.answersProbes() && !peer.isRecovering()) {
                lowestNs = Math.min(lowestNs, peer.getLatency().getLocalNs());
            }
        }
        return LatencyEstimate.computeExcessNs(follower.getLatency().getLocalNs(), lowestNs)
                > replica.getTiming().getStallTimeoutNs() / 2;
    }

    private boolean isBetter(MemberView peer, MemberView other) {
        if (peer.getClientCount() != other.getClientCount()) {
            return peer.getClientCount() > other.getClientCount();
        }
        if (peer.getReachedMemberCount() != other.getReachedMemberCount()) {
            return peer.getReachedMemberCount() > other.getReachedMemberCount();
        }
        if (isPreferred(peer) != isPreferred(other)) {
            return isPreferred(peer);
        }
        if (peer.isWritingSnapshot() != other.isWritingSnapshot()) {
            return other.isWritingSnapshot();
        }
        if (peer.isSnapshotDue() != other.isSnapshotDue()) {
            return other.isSnapshotDue();
        }
        return getRankedLatencyNs(peer) < getRankedLatencyNs(other);
    }

    private boolean isPreferred(MemberView peer) {
        return replica.isPreferredLeader(peer.getIndex());
    }

    private double getRankedLatencyNs(MemberView peer) {
        return peer.getMeanLatencyNs()
                * (peer.getIndex() == replica.getSuccessorIndex() ? DESIGNATED_LATENCY_FACTOR : 1);
    }
}
