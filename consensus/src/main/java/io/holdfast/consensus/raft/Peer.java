package io.holdfast.consensus.raft;

import io.holdfast.consensus.Membership;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.sbe.StatusDecoder;

/** The latest Status that another member has sent on its current link. */
final class Peer {
    final int index;
    final LogPosition last = new LogPosition();
    final LogPosition durable = new LogPosition();
    final LogPosition required = new LogPosition();
    long term;
    long appliedIndex;
    int clientCount;
    int linkEpoch;
    int heardSet;
    int leaderIndex = ReplicatedLog.NO_NODE;
    boolean hearsThisReplica;
    boolean isGated;
    boolean isReplacement;
    boolean offersVote;
    boolean isFitToLead;
    boolean isSnapshotDue;
    boolean isWritingSnapshot;
    boolean isDiskStalled;

    /** The member's wall clock minus this replica's monotonic clock. The message's delay makes it too low. */
    long clockOffsetNs;

    /** The same for the member's agreed time, or the minimum if it has none. */
    long agreedOffsetNs;

    private final long contactTimeoutNs;
    private boolean hasStatus;
    private long receivedNs;

    Peer(int index, long contactTimeoutNs) {
        this.index = index;
        this.contactTimeoutNs = contactTimeoutNs;
    }

    void onStatus(StatusDecoder status, int selfIndex, long nowNs) {
        term = status.term();
        last.set(status.lastTerm(), status.lastIndex());
        durable.set(status.durableTerm(), status.durableIndex());
        required.set(status.requiredTerm(), status.requiredIndex());
        appliedIndex = status.appliedIndex();
        clientCount = status.clientCount();
        linkEpoch = status.linkEpoch();
        leaderIndex = status.leaderIndex();
        heardSet = status.heardMembers();
        hearsThisReplica = (heardSet & Membership.toSet(selfIndex)) != 0;
        isGated = status.flags().isGated();
        isReplacement = status.flags().isReplacement();
        offersVote = status.flags().offersVote();
        isFitToLead = status.flags().isFitToLead();
        isSnapshotDue = status.flags().isSnapshotDue();
        isWritingSnapshot = status.flags().isWritingSnapshot();
        isDiskStalled = status.flags().isDiskStalled();
        clockOffsetNs = status.clockTimeNs() - nowNs;
        agreedOffsetNs =
                status.agreedTimeNs() == ReplicatedLog.NO_TIME ? Long.MIN_VALUE : status.agreedTimeNs() - nowNs;
        hasStatus = true;
        receivedNs = nowNs;
    }

    void clearStatus() {
        hasStatus = false;
        linkEpoch = 0;
    }

    /** Tells whether the status is recent. The other fields mean nothing otherwise. */
    boolean isHeard(long nowNs) {
        return isHeardWithin(contactTimeoutNs, nowNs);
    }

    boolean isHeardWithin(long timeoutNs, long nowNs) {
        return hasStatus && nowNs - receivedNs < timeoutNs;
    }
}
