package io.holdfast.consensus.raft;

import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.consensus.recovery.RecoveryGate;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.consensus.snapshot.SnapshotManager;

/** Tells every member this replica's status: at once when a decision depends on the change, and periodically. */
final class StatusBroadcaster {
    private final Replica replica;
    private final RecoveryGate gate;
    private final Election election;
    private final Applier applier;
    private final SnapshotManager snapshots;
    private final LogClock logClock;
    private long sentNs;
    private long sentTerm;
    private SkippedInterval clockStep = SkippedInterval.NONE;
    private int sentSummary;
    private boolean isDue = true;

    StatusBroadcaster(
            Replica replica,
            RecoveryGate gate,
            Election election,
            Applier applier,
            SnapshotManager snapshots,
            LogClock logClock) {
        this.logClock = logClock;
        this.snapshots = snapshots;
        this.replica = replica;
        this.gate = gate;
        this.election = election;
        this.applier = applier;
    }

    void requestBroadcast() {
        isDue = true;
    }

    void doWork(long nowNs) {
        int heardMembers = replica.getReachableSet(nowNs);
        int summary = (heardMembers << 16)
                | ((getSupportedLeader() + 1) << 8)
                | (replica.diskMonitor.isStalled() ? 16 : 0)
                | (snapshots.isWritingSnapshot() ? 8 : 0)
                | (snapshots.isSnapshotDue() ? 4 : 0)
                | (gate.hasUnrecordedLoss() ? 128 : 0)
                | (gate.isClosed() ? 2 : 0)
                | (election.offersVote() ? 1 : 0);
        if (isDue
                || summary != sentSummary
                || replica.getTerm() != sentTerm
                || nowNs - sentNs >= replica.config.timing().getStatusIntervalNs()) {
            broadcastStatus(heardMembers, nowNs);
            isDue = false;
            sentNs = nowNs;
            sentTerm = replica.getTerm();
            sentSummary = summary;
        }
    }

    void setClockStep(SkippedInterval step) {
        clockStep = step;
        isDue = true;
    }

    /** A replica that cannot acknowledge entries must not count toward the majority that a leader needs to stay. */
    private int getSupportedLeader() {
        return gate.canAcknowledge() ? replica.getLeaderIndex() : ReplicatedLog.NO_NODE;
    }

    private void broadcastStatus(int heardMembers, long nowNs) {
        LogPosition required = gate.getRequiredPosition();
        long durableIndex = replica.log.getDurableIndex();
        replica.outbox
                .startStatus()
                .term(replica.getTerm())
                .isFenceTerm((short) (replica.isFenceTerm() ? 1 : 0))
                .lastTerm(replica.log.getLastTerm())
                .lastIndex(replica.log.getLastIndex())
                .requiredTerm(required.getTerm())
                .requiredIndex(required.getIndex())
                .appliedIndex(applier.getAppliedIndex())
                .snapshotIndex(replica.log.getSnapshot().index())
                .hasUnrecordedLoss((short) (gate.hasUnrecordedLoss() ? 1 : 0))
                .forceCommandId(gate.getForceCommandId())
                .clientCount(replica.clientCount)
                .linkEpoch(replica.getLinkEpoch())
                .leaderIndex((byte) getSupportedLeader())
                .heardMembers((short) heardMembers)
                .durableTerm(replica.log.getEntryTerm(durableIndex))
                .durableIndex(durableIndex)
                .clockTimeNs(logClock.getOwnTimeNs())
                .agreedTimeNs(logClock.getAgreedTimeNs(nowNs))
                .stepStartTimeNs(clockStep.startTimeNs())
                .stepEndTimeNs(clockStep.endTimeNs())
                .flags()
                .clear()
                .isGated(gate.isClosed())
                .isReplacement(gate.isReplacement())
                .isDiskConfirmed(gate.isDiskConfirmed())
                .isSnapshotDue(snapshots.isSnapshotDue())
                .isWritingSnapshot(snapshots.isWritingSnapshot())
                .isDiskStalled(replica.diskMonitor.isStalled())
                .offersVote(election.offersVote())
                .isFitToLead(election.publishFitness(nowNs));
        replica.outbox.broadcastStatus();
    }
}
