package io.holdfast.consensus.raft;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.consensus.snapshot.SnapshotManager;

/** Tells every member this replica's status: at once when a decision depends on the change, and periodically. */
final class StatusBroadcaster {
    private final Replica replica;
    private final RecoveryGate gate;
    private final Election election;
    private final Applier applier;
    private final SnapshotManager snapshots;
    private long sentNs;
    private long sentTerm;
    private int sentSummary;
    private boolean isDue = true;

    StatusBroadcaster(
            Replica replica, RecoveryGate gate, Election election, Applier applier, SnapshotManager snapshots) {
        this.snapshots = snapshots;
        this.replica = replica;
        this.gate = gate;
        this.election = election;
        this.applier = applier;
    }

    void requestBroadcast() {
        isDue = true;
    }

    void doWork(int clientCount, long nowNs) {
        int heardMembers = 0;
        for (Peer peer : replica.peers) {
            heardMembers |= peer.isHeard(nowNs) ? 1 << peer.index : 0;
        }
        int summary = (heardMembers << 16)
                | ((getSupportedLeader() + 1) << 8)
                | (snapshots.isWritingSnapshot() ? 8 : 0)
                | (snapshots.isSnapshotDue() ? 4 : 0)
                | (gate.isClosed() ? 2 : 0)
                | (election.offersVote() ? 1 : 0);
        if (isDue
                || summary != sentSummary
                || replica.getTerm() != sentTerm
                || nowNs - sentNs >= replica.config.timing().getStatusIntervalNs()) {
            broadcastStatus(heardMembers, clientCount, nowNs);
            isDue = false;
            sentNs = nowNs;
            sentTerm = replica.getTerm();
            sentSummary = summary;
        }
    }

    /** A replica that cannot acknowledge entries must not count toward the majority that a leader needs to stay. */
    private int getSupportedLeader() {
        return gate.canAcknowledge() ? replica.getLeaderIndex() : ReplicatedLog.NO_NODE;
    }

    private void broadcastStatus(int heardMembers, int clientCount, long nowNs) {
        LogPosition required = gate.getRequiredPosition();
        replica.outbox
                .startStatus()
                .term(replica.getTerm())
                .lastTerm(replica.log.getLastTerm())
                .lastIndex(replica.log.getLastIndex())
                .requiredTerm(required.getTerm())
                .requiredIndex(required.getIndex())
                .appliedIndex(applier.getAppliedIndex())
                .clientCount(clientCount)
                .linkEpoch(replica.getLinkEpoch())
                .leaderIndex((byte) getSupportedLeader())
                .heardMembers((short) heardMembers)
                .flags()
                .clear()
                .isGated(gate.isClosed())
                .isReplacement(gate.isReplacement())
                .isSnapshotDue(snapshots.isSnapshotDue())
                .isWritingSnapshot(snapshots.isWritingSnapshot())
                .offersVote(election.offersVote())
                .isFitToLead(election.isFitToLead(nowNs));
        replica.outbox.broadcastStatus();
    }
}
