package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import org.jspecify.annotations.Nullable;

/** The leader's choice among its followers: the target of a handover, and the one that wins a tie in an election. */
final class SuccessorSelector {
    /** A handover to a follower that has just become unreachable stops all entries until it times out. */
    private static final int MAX_SILENT_STATUS_INTERVALS = 3;

    /** Members that disagree on the successor split the vote, so it changes only for a clear gain. */
    private static final double DESIGNATED_COST_FACTOR = 0.7;

    private final Replica replica;
    private final HandoverPolicy policy;
    private final ReplicationStream[] streams;

    SuccessorSelector(Replica replica, HandoverPolicy policy, ReplicationStream[] streams) {
        this.replica = replica;
        this.policy = policy;
        this.streams = streams;
    }

    /** Returns {@code targetIndex} if it can lead, or for NO_NODE the best follower. */
    @Nullable
    ReplicationStream findSuccessor(int targetIndex, long nowNs) {
        ReplicationStream best = null;
        for (ReplicationStream stream : streams) {
            if (targetIndex == ReplicatedLog.NO_NODE || targetIndex == stream.peer.index) {
                best = selectBetter(stream, best, nowNs);
            }
        }
        return best;
    }

    /** Returns the follower whose next snapshot is furthest away, among those about as near as the best one. */
    @Nullable
    ReplicationStream findLatestSnapshotWriter(long nowNs) {
        ReplicationStream best = findSuccessor(ReplicatedLog.NO_NODE, nowNs);
        if (best == null) {
            return null;
        }
        ReplicationStream latest = best;
        for (ReplicationStream stream : streams) {
            long excessNs = Cost.computeExcessNs(stream.peer.cost.majorityDelayNs, best.peer.cost.majorityDelayNs);
            if (stream.peer.snapshotIndex > latest.peer.snapshotIndex
                    && excessNs <= replica.config.timing().getBaseTimeoutNs() / 2
                    && isEligible(stream, nowNs)) {
                latest = stream;
            }
        }
        return latest;
    }

    /** Returns the best of the followers that should lead instead of this replica. */
    @Nullable
    ReplicationStream findCheaperFollower(long nowNs) {
        ReplicationStream best = null;
        for (ReplicationStream stream : streams) {
            if (policy.isLeaderTooCostly(stream.peer, nowNs)) {
                best = selectBetter(stream, best, nowNs);
            }
        }
        return best;
    }

    private @Nullable ReplicationStream selectBetter(
            ReplicationStream stream, @Nullable ReplicationStream best, long nowNs) {
        return isEligible(stream, nowNs) && (best == null || isBetter(stream.peer, best.peer)) ? stream : best;
    }

    private boolean isEligible(ReplicationStream stream, long nowNs) {
        Peer peer = stream.peer;
        return peer.isHeardWithin(
                        MAX_SILENT_STATUS_INTERVALS * replica.config.timing().getStatusIntervalNs(), nowNs)
                && peer.leaderIndex == replica.config.selfIndex()
                && !peer.isGated
                && !peer.isDiskStalled
                && (peer.answersProbes ? !hasStalled(peer, nowNs) : peer.isFitToLead)
                && replica.log.isNearEnd(stream.getMatchIndex());
    }

    /** Such a follower may still look cheap because it reaches more nodes. */
    private boolean hasStalled(Peer follower, long nowNs) {
        long lowestNs = replica.cost.getLocalNs();
        for (Peer peer : replica.peers) {
            if (peer.isHeard(nowNs) && peer.answersProbes && !peer.isGated) {
                lowestNs = Math.min(lowestNs, peer.cost.getLocalNs());
            }
        }
        return Cost.computeExcessNs(follower.cost.getLocalNs(), lowestNs)
                > replica.config.timing().getStallTimeoutNs() / 2;
    }

    private boolean isBetter(Peer peer, Peer other) {
        if (peer.clientCount != other.clientCount) {
            return peer.clientCount > other.clientCount;
        }
        if (peer.reachedMemberCount != other.reachedMemberCount) {
            return peer.reachedMemberCount > other.reachedMemberCount;
        }
        if (peer.isWritingSnapshot != other.isWritingSnapshot) {
            return other.isWritingSnapshot;
        }
        if (peer.isSnapshotDue != other.isSnapshotDue) {
            return other.isSnapshotDue;
        }
        return getRankedCostNs(peer) < getRankedCostNs(other);
    }

    private double getRankedCostNs(Peer peer) {
        return peer.meanCostNs * (peer.index == replica.successorIndex ? DESIGNATED_COST_FACTOR : 1);
    }
}
