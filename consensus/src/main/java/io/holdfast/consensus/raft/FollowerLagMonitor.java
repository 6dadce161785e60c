package io.holdfast.consensus.raft;

import io.holdfast.platform.Membership;

/** Tells a leader which followers lag, and whether its commits wait for one of them. */
final class FollowerLagMonitor {
    private final Replica replica;
    private final ReplicationStream[] streams;
    private final long[] appliedIndexes;
    private long waitStartNs;
    private long catchUpWaitNs;
    private long sampleNs;
    private long sampledCommitIndex;

    /** The commit index of one to two sample intervals ago. */
    private long minHealthyIndex;

    FollowerLagMonitor(Replica replica, ReplicationStream[] streams) {
        this.replica = replica;
        this.streams = streams;
        appliedIndexes = new long[replica.membership.memberCount()];
    }

    /** The age of the earlier entries is unknown, so a healthy follower needs all of them. */
    void startTerm(long termStartIndex, long nowNs) {
        waitStartNs = nowNs;
        catchUpWaitNs = 0;
        sampleNs = nowNs;
        sampledCommitIndex = termStartIndex;
        minHealthyIndex = termStartIndex;
    }

    void updateLag(long nowNs) {
        long commitIndex = Math.max(sampledCommitIndex, replica.log.getCommitIndex());
        if (nowNs - sampleNs >= replica.config.timing().getLagSampleIntervalNs()) {
            minHealthyIndex = sampledCommitIndex;
            sampledCommitIndex = commitIndex;
            sampleNs = nowNs;
        }
        int catchUpSet = 0;
        for (ReplicationStream stream : streams) {
            // It need not be following: on a slow link, it suspects this leader between two long Appends.
            catchUpSet |=
                    stream.isCatchingUp() && stream.peer.isReachable(nowNs) ? Membership.toSet(stream.peer.index) : 0;
        }
        int currentSet = getWritingSet(nowNs) & ~catchUpSet;
        if (!replica.membership.isQuorum(currentSet | catchUpSet) || replica.membership.isQuorum(currentSet)) {
            waitStartNs = nowNs;
        }
        // A new leader learns who follows it only after a round trip.
        catchUpWaitNs = Math.max(0, nowNs - waitStartNs - replica.getVoteDelayNs());
    }

    /** Returns for how long every quorum has included a follower that is catching up, or 0. */
    long getCatchUpWaitNs() {
        return catchUpWaitNs;
    }

    /** A member that is absent or recovering counts like the slowest of the others, so it neither limits the load nor hides a lag. */
    long getQuorumAppliedIndex(long ownIndex, long nowNs) {
        long minIndex = ownIndex;
        for (Peer peer : replica.peers) {
            boolean isServing = peer.isReachable(nowNs) && !peer.isRecovering;
            appliedIndexes[peer.index] = isServing ? peer.appliedIndex : 0;
            minIndex = isServing ? Math.min(minIndex, peer.appliedIndex) : minIndex;
        }
        appliedIndexes[replica.config.selfIndex()] = ownIndex;
        return Math.max(minIndex, replica.membership.getQuorumValue(appliedIndexes));
    }

    /** Returns the members that could form a quorum, and lead it, without a catch-up. */
    int getHealthySet(long nowNs) {
        int healthySet = getWritingSet(nowNs);
        for (Peer peer : replica.peers) {
            if (peer.isRecovering
                    || peer.last.getIndex() < replica.log.getBaseIndex()
                    || Math.min(peer.durable.getIndex(), peer.appliedIndex) < minHealthyIndex) {
                healthySet &= ~Membership.toSet(peer.index);
            }
        }
        return healthySet;
    }

    /** Returns this leader and its followers, without those whose disks have stalled. */
    private int getWritingSet(long nowNs) {
        return replica.getFollowingSet(nowNs) & ~replica.getStalledSet(nowNs);
    }
}
