package io.holdfast.consensus.raft;

import io.holdfast.consensus.Membership;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.snapshot.Applier;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a leader should yield, and to whom. It compares the leader with its followers and not with a fixed
 * limit, because a new leader is no cure for a stall that all members share.
 */
final class HandoverPolicy {
    /** A saturated leader always lags its followers, which deliver no reports, and so would any successor. */
    private static final int APPLY_LAG_TIMEOUTS = 100;

    /** A snapshot costs a third of the throughput for seconds, and no follower writes one meanwhile. */
    private static final int SNAPSHOT_LAG_TIMEOUTS = 6;

    /** A handover to a follower that has just become unreachable stops all entries until it times out. */
    private static final int MAX_SILENT_STATUS_INTERVALS = 3;

    private final Replica replica;
    private final Applier applier;
    private final ReplicationStream[] streams;
    private final LagTimer diskLag = new LagTimer();
    private final SlowDiskDetector slowDisk = new SlowDiskDetector();
    private final LagTimer applyLag = new LagTimer();
    private final LagTimer applyStall = new LagTimer();
    private final LagTimer[] followerStalls;
    private long followerAppliedIndex;
    private int stalledFollowerSet;
    private long reachedMostClientsNs;

    HandoverPolicy(Replica replica, Applier applier, ReplicationStream[] streams) {
        this.replica = replica;
        this.applier = applier;
        this.streams = streams;
        followerStalls = new LagTimer[streams.length];
        Arrays.setAll(followerStalls, _ -> new LagTimer());
    }

    void reset(long nowNs) {
        diskLag.restart(0, nowNs);
        slowDisk.reset();
        applyLag.restart(0, nowNs);
        applyStall.restart(0, nowNs);
        for (LagTimer stall : followerStalls) {
            stall.restart(0, nowNs);
        }
        followerAppliedIndex = 0;
        stalledFollowerSet = 0;
        reachedMostClientsNs = nowNs;
    }

    /** Returns why the leader should hand over now, or null. */
    @Nullable
    String findReason(int clientCount, boolean isEstablished, boolean isWritingSnapshot, long nowNs) {
        long limitNs = replica.config.timing().getYieldTimeoutNs();
        // Half of the limit, so that a follower that has stalled together with the leader is known in time.
        stalledFollowerSet = findStalledFollowers(limitNs / 2, nowNs);
        followerAppliedIndex = 0;
        long followerDurableIndex = 0;
        int followerClientCount = -1;
        for (ReplicationStream stream : streams) {
            if (isEligible(stream, nowNs)) {
                followerAppliedIndex = Math.max(followerAppliedIndex, stream.peer.appliedIndex);
                followerDurableIndex = Math.max(followerDurableIndex, stream.getMatchIndex());
                followerClientCount = Math.max(followerClientCount, stream.peer.clientCount);
            }
        }
        if (followerClientCount <= clientCount) {
            reachedMostClientsNs = nowNs;
        }
        long diskLagNs = diskLag.measureLagNs(replica.log.getDurableIndex(), replica.log.getCommitIndex(), nowNs);
        long totalDiskLagNs = slowDisk.measureTotalLagNs(replica.log.getDurableIndex(), followerDurableIndex, nowNs);
        long appliedIndex = applier.getAppliedIndex();
        long applyLagNs = applyLag.measureLagNs(appliedIndex, followerAppliedIndex, nowNs);
        long applyStallNs = applyStall.measureStallNs(appliedIndex, followerAppliedIndex, nowNs);
        if (nowNs - reachedMostClientsNs > limitNs) {
            return "a follower reaches more gateways";
        }
        // Otherwise the successor would hand leadership straight back.
        if (followerClientCount < clientCount) {
            return null;
        }
        if (Math.max(diskLagNs, totalDiskLagNs) > limitNs) {
            return "its disk lags behind the followers'";
        }
        if (applyStallNs > limitNs) {
            return "its state machine has stalled while a follower's is ahead";
        }
        if (!isEstablished && applyLagNs > limitNs) {
            return "it serves nobody until it has applied what a follower already has";
        }
        long timeoutNs = replica.config.timing().minTimeoutNs();
        if (isWritingSnapshot && applyLagNs > SNAPSHOT_LAG_TIMEOUTS * timeoutNs) {
            return "its snapshot slows its state machine";
        }
        return applyLagNs > APPLY_LAG_TIMEOUTS * timeoutNs ? "its state machine lags behind a follower's" : null;
    }

    /** Returns {@code targetIndex} if it can lead, or for NO_NODE the follower with the most gateways and entries. */
    @Nullable
    ReplicationStream findSuccessor(int targetIndex, long nowNs) {
        ReplicationStream best = null;
        for (ReplicationStream stream : streams) {
            if ((targetIndex == ReplicatedLog.NO_NODE || targetIndex == stream.peer.index)
                    && isEligible(stream, nowNs)
                    && (best == null || isBetter(stream, best))) {
                best = stream;
            }
        }
        return best;
    }

    /** Returns the set of followers that have applied nothing for {@code timeoutNs} while another one was ahead. */
    private int findStalledFollowers(long timeoutNs, long nowNs) {
        int followerSet = 0;
        for (int streamIndex = 0; streamIndex < streams.length; streamIndex++) {
            Peer peer = streams[streamIndex].peer;
            if (followerStalls[streamIndex].measureStallNs(peer.appliedIndex, followerAppliedIndex, nowNs)
                    > timeoutNs) {
                followerSet |= Membership.toSet(peer.index);
            }
        }
        return followerSet;
    }

    private boolean isEligible(ReplicationStream stream, long nowNs) {
        Peer peer = stream.peer;
        return peer.isHeardWithin(
                        MAX_SILENT_STATUS_INTERVALS * replica.config.timing().getStatusIntervalNs(), nowNs)
                && peer.leaderIndex == replica.config.selfIndex()
                && !peer.isGated
                && peer.isFitToLead
                && (stalledFollowerSet & Membership.toSet(peer.index)) == 0
                && replica.log.isNearEnd(stream.getMatchIndex());
    }

    private static boolean isBetter(ReplicationStream stream, ReplicationStream other) {
        return stream.peer.clientCount == other.peer.clientCount
                ? stream.getMatchIndex() > other.getMatchIndex()
                : stream.peer.clientCount > other.peer.clientCount;
    }

    /** Measures how long a replica takes to reach an index that others had reached. */
    private static final class LagTimer {
        private long targetIndex;
        private long startNs;

        void restart(long othersIndex, long nowNs) {
            targetIndex = othersIndex;
            startNs = nowNs;
        }

        long measureLagNs(long ownIndex, long othersIndex, long nowNs) {
            if (ownIndex >= targetIndex) {
                restart(othersIndex, nowNs);
            }
            return nowNs - startNs;
        }

        /** Like {@link #measureLagNs}, but any progress restarts the timer. */
        long measureStallNs(long ownIndex, long othersIndex, long nowNs) {
            return measureLagNs(ownIndex, Math.min(ownIndex + 1, othersIndex), nowNs);
        }
    }
}
