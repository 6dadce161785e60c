package io.holdfast.consensus.raft;

import io.holdfast.consensus.HandoverReason;
import io.holdfast.consensus.snapshot.SnapshotManager;

/**
 * Lets the members write their snapshots one after another, so that a majority is never slowed at once. It only
 * postpones: nothing depends on two snapshots not overlapping.
 */
final class SnapshotTurns {
    private static final long NEVER = Long.MIN_VALUE;

    /** Bounds the log's growth behind a member whose snapshot does not end. */
    private static final long MAX_WAIT_NS = 60_000_000_000L;

    /** Lets the leader designate a successor, and that one start its threads. */
    private static final long HANDOVER_DELAY_NS = 3 * Leader.REVIEW_INTERVAL_NS;

    private final Replica replica;
    private final SnapshotManager snapshots;
    private final Leader leader;
    private long dueSinceNs = NEVER;
    private long peersIdleNs;

    /** The longest since this replica wrote its own. */
    private long peerSnapshotDurationNs;

    private long handoverNs = NEVER;
    private boolean hasRequestedHandover;

    SnapshotTurns(Replica replica, SnapshotManager snapshots, Leader leader) {
        this.leader = leader;
        this.replica = replica;
        this.snapshots = snapshots;
    }

    /** Tells whether a due snapshot may start. Members that became due together hear of each other first. */
    boolean checkTurn(long nowNs) {
        timePeerSnapshots(nowNs);
        if (!snapshots.isSnapshotDue()) {
            dueSinceNs = NEVER;
            handoverNs = NEVER;
            hasRequestedHandover = false;
            leader.setSnapshotImminent(false);
            return false;
        }
        if (dueSinceNs == NEVER) {
            dueSinceNs = nowNs;
        }
        long waitNs = nowNs - dueSinceNs;
        return waitNs >= MAX_WAIT_NS
                || (waitNs >= replica.config.timing().getBaseTimeoutNs()
                        && !hasPrecedingPeer(nowNs)
                        && !awaitHandover(nowNs));
    }

    private void timePeerSnapshots(long nowNs) {
        if (snapshots.isWritingSnapshot()) {
            peerSnapshotDurationNs = 0;
        }
        for (Peer peer : replica.peers) {
            if (peer.isHeard(nowNs) && peer.isWritingSnapshot) {
                peerSnapshotDurationNs = Math.max(peerSnapshotDurationNs, nowNs - peersIdleNs);
                return;
            }
        }
        peersIdleNs = nowNs;
    }

    /** A long snapshot costs a busy leader's orders more than a handover does. Returns true while that runs. */
    private boolean awaitHandover(long nowNs) {
        if (replica.isLeading()
                && replica.detector.isLeaderBusy()
                && !hasRequestedHandover
                && peerSnapshotDurationNs > replica.config.timing().getStallTimeoutNs()) {
            handoverNs = handoverNs == NEVER ? nowNs + HANDOVER_DELAY_NS : handoverNs;
            leader.setSnapshotImminent(true);
            if (nowNs < handoverNs) {
                return true;
            }
            hasRequestedHandover = true;
            leader.requestHandover(replica.successorIndex, HandoverReason.SNAPSHOT, nowNs);
        }
        return leader.isHandingOver();
    }

    private boolean hasPrecedingPeer(long nowNs) {
        for (Peer peer : replica.peers) {
            if (peer.isHeard(nowNs)
                    && !peer.isDiskStalled
                    && (peer.isWritingSnapshot || (peer.isSnapshotDue && precedesThisReplica(peer)))) {
                return true;
            }
        }
        return false;
    }

    /** Tells whether a restarted member needs entries that this replica has dropped, and so downloads a snapshot. */
    boolean isPeerDownloading(long nowNs) {
        for (Peer peer : replica.peers) {
            if (peer.isGated && peer.isHeard(nowNs) && peer.last.getIndex() < replica.log.getBaseIndex()) {
                return true;
            }
        }
        return false;
    }

    /** The leader is last, so that its successor has none due. */
    private boolean precedesThisReplica(Peer peer) {
        return replica.isLeading() || (peer.leaderIndex != peer.index && peer.index < replica.config.selfIndex());
    }
}
