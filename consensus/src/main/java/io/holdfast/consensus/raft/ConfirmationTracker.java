package io.holdfast.consensus.raft;

import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.learner.VoterView;
import io.holdfast.consensus.recovery.ClientWitnesses;
import io.holdfast.consensus.recovery.RecoveryGate;

/** Tracks up to which entry this replica's log is {@linkplain ReplicatedLog#isConfirmable confirmable}. */
final class ConfirmationTracker implements VoterView {
    private final Replica replica;
    private final RecoveryGate gate;
    private final ClientWitnesses witnesses;
    private final Leader leader;
    private final long[] replyDeadlinesNs;

    ConfirmationTracker(Replica replica, RecoveryGate gate, ClientWitnesses witnesses, Leader leader) {
        this.replica = replica;
        this.gate = gate;
        this.witnesses = witnesses;
        this.leader = leader;
        replyDeadlinesNs = new long[replica.membership.memberCount()];
    }

    /** Adds what this replica can tell by itself to what a leader has told it. */
    void updateIndex() {
        long commitIndex = replica.log.getCommitIndex();
        if (replica.confirmableIndex >= commitIndex) {
            // Only a forced recovery lowers the commit index.
            replica.confirmableIndex = commitIndex;
            return;
        }
        LogPosition witnessed = witnesses.getPosition();
        long witnessedIndex = witnessed.getTerm() <= replica.log.getEntryTerm(commitIndex) ? witnessed.getIndex() : 0;
        // Stopped gateways can later vouch for a bare majority, unless a forced recovery has just emptied them.
        long index = replica.clientCount == 0 && gate.hasBeenForced()
                ? commitIndex
                : Math.max(witnessedIndex, leader.getSpareCopyIndex());
        replica.confirmableIndex = Math.clamp(index, replica.confirmableIndex, commitIndex);
    }

    @Override
    public long getConfirmableIndex() {
        return Math.min(replica.confirmableIndex, replica.log.getCommitIndex());
    }

    @Override
    public long getLeaderConfirmableIndex() {
        if (replica.getLeaderIndex() == ReplicatedLog.NO_NODE || gate.isClosed()) {
            return NO_LEADER;
        }
        return replica.isLeading() ? replica.confirmableIndex : replica.leaderConfirmableIndex;
    }

    @Override
    public long getLeaderConfirmableAsOfNs() {
        return replica.isLeading() ? computeLeadershipEndNs() : replica.leaderConfirmableAsOfNs;
    }

    /** Returns when a quorum's next Probe replies are overdue. A leader's own timeout omits its pauses, in which it may be replaced. */
    private long computeLeadershipEndNs() {
        RaftConfig.Timing timing = replica.config.timing();
        long validityNs = timing.getProbeIntervalNs(/* isBusy= */ false) + timing.getContactTimeoutNs();
        replyDeadlinesNs[replica.config.selfIndex()] = Long.MAX_VALUE;
        for (Peer peer : replica.peers) {
            long sentNs = peer.getEarliestSendTimeNs();
            replyDeadlinesNs[peer.index] = sentNs == Long.MIN_VALUE ? sentNs : sentNs + validityNs;
        }
        return replica.membership.getQuorumValue(replyDeadlinesNs);
    }

    @Override
    public int getSourceRank() {
        if (replica.isLeading()) {
            return LEADER_RANK;
        }
        return replica.successorIndex == replica.config.selfIndex() ? 1 : 0;
    }
}
