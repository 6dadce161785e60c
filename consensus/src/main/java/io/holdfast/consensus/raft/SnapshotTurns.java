package io.holdfast.consensus.raft;

import io.holdfast.consensus.snapshot.SnapshotManager;

/**
 * Lets the members write their snapshots one after another, so that a majority is never slowed at once. It only
 * postpones: nothing depends on two snapshots not overlapping.
 */
final class SnapshotTurns {
    private static final long NEVER = Long.MIN_VALUE;

    /** Bounds the log's growth behind a member whose snapshot does not end. */
    private static final long MAX_WAIT_NS = 60_000_000_000L;

    private final Replica replica;
    private final SnapshotManager snapshots;
    private long dueSinceNs = NEVER;

    SnapshotTurns(Replica replica, SnapshotManager snapshots) {
        this.replica = replica;
        this.snapshots = snapshots;
    }

    /** Tells whether a due snapshot may start. Members that became due together hear of each other first. */
    boolean checkTurn(long nowNs) {
        if (!snapshots.isSnapshotDue()) {
            dueSinceNs = NEVER;
            return false;
        }
        if (dueSinceNs == NEVER) {
            dueSinceNs = nowNs;
        }
        long waitNs = nowNs - dueSinceNs;
        return waitNs >= MAX_WAIT_NS
                || (waitNs >= replica.config.timing().getBaseTimeoutNs() && !hasPrecedingPeer(nowNs));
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

    /** The leader is last. If its snapshot makes it hand over, its successor then has none due. */
    private boolean precedesThisReplica(Peer peer) {
        return replica.isLeading() || (peer.leaderIndex != peer.index && peer.index < replica.config.selfIndex());
    }
}
