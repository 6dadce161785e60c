package io.holdfast.consensus.leadership;

import io.holdfast.consensus.TransferReason;

/**
 * Lets the members write their snapshots one after another, so that a majority is never slowed at once. It only
 * postpones: nothing depends on two snapshots not overlapping.
 */
final class SnapshotTurns {
    private static final long NEVER = Long.MIN_VALUE;

    /** Bounds the log's growth behind a member whose snapshot does not end. */
    private static final long MAX_WAIT_NS = 60_000_000_000L;

    /** Lets the leader designate a successor, and that one start its threads. */
    private static final long TRANSFER_DELAY_NS = 3 * LeadershipPolicy.REVIEW_INTERVAL_NS;

    private final ReplicaView replica;
    private final SuccessorSelector selector;
    private final LeadershipOutput output;
    private long dueSinceNs = NEVER;
    private long peersIdleNs;

    /** The longest since this replica wrote its own. */
    private long peerSnapshotDurationNs;

    private long transferNs = NEVER;
    private boolean hasRequestedTransfer;

    SnapshotTurns(ReplicaView replica, SuccessorSelector selector, LeadershipOutput output) {
        this.selector = selector;
        this.output = output;
        this.replica = replica;
    }

    /** Tells whether a due snapshot may start. Members that became due together hear of each other first. */
    boolean checkTurn(long nowNs) {
        timePeerSnapshots(nowNs);
        if (!replica.isSnapshotDue()) {
            dueSinceNs = NEVER;
            transferNs = NEVER;
            hasRequestedTransfer = false;
            return false;
        }
        if (dueSinceNs == NEVER) {
            dueSinceNs = nowNs;
        }
        long waitNs = nowNs - dueSinceNs;
        return waitNs >= MAX_WAIT_NS
                || (waitNs >= replica.getTiming().getBaseTimeoutNs()
                        && !hasPrecedingPeer(nowNs)
                        && !awaitTransfer(nowNs));
    }

    /** Tells whether this leader transfers the leadership for its own snapshot. */
    boolean isTransferPlanned() {
        return transferNs != NEVER;
    }

    private void timePeerSnapshots(long nowNs) {
        if (replica.isWritingSnapshot()) {
            peerSnapshotDurationNs = 0;
        }
        for (MemberView peer : replica.getPeers()) {
            if (peer.isReachable(nowNs) && peer.isWritingSnapshot()) {
                peerSnapshotDurationNs = Math.max(peerSnapshotDurationNs, nowNs - peersIdleNs);
                return;
            }
        }
        peersIdleNs = nowNs;
    }

    /** A long snapshot costs a busy leader's orders more than a transfer does. Returns true while that runs. */
    private boolean awaitTransfer(long nowNs) {
        if (replica.isLeading()
                && replica.isLeaderBusy()
                && !hasRequestedTransfer
                && peerSnapshotDurationNs > replica.getTiming().getStallTimeoutNs()) {
            transferNs = transferNs == NEVER ? nowNs + TRANSFER_DELAY_NS : transferNs;
            if (nowNs < transferNs) {
                return true;
            }
            hasRequestedTransfer = true;
            MemberView target = selector.findSuccessor(replica.getSuccessorIndex(), nowNs);
            if (target != null) {
                output.startTransfer(target.getIndex(), TransferReason.SNAPSHOT, nowNs);
            }
        }
        return replica.isTransferring();
    }

    private boolean hasPrecedingPeer(long nowNs) {
        for (MemberView peer : replica.getPeers()) {
            if (peer.isReachable(nowNs)
                    && !peer.isDiskStalled()
                    && (peer.isWritingSnapshot() || (peer.isSnapshotDue() && precedesThisReplica(peer)))) {
                return true;
            }
        }
        return false;
    }

    /** The oldest snapshot is first, so that no follower starves. The leader is last, so that its successor has none due. */
    private boolean precedesThisReplica(MemberView peer) {
        boolean isOlder = peer.getSnapshotIndex() == replica.getSnapshotIndex()
                ? peer.getIndex() < replica.getIndex()
                : peer.getSnapshotIndex() < replica.getSnapshotIndex();
        return replica.isLeading() || (peer.getLeaderIndex() != peer.getIndex() && isOlder);
    }
}
