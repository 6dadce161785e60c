package io.holdfast.consensus.leadership;

/** What another member has last said about itself. */
public interface MemberView {
    /** Tells whether its Status is recent. Its other values mean nothing otherwise. */
    boolean isReachable(long nowNs);

    boolean isReachableWithin(long timeoutNs, long nowNs);

    int getIndex();

    boolean reachesThisReplica();

    /** Returns the member itself and those whose Status it has received recently. */
    int getReachableSet();

    /** Returns how many members it reaches both ways. */
    int getReachedMemberCount();

    /** Returns how many gateways it reaches both ways. */
    int getClientCount();

    int getLeaderIndex();

    boolean isRecovering();

    boolean isDiskStalled();

    boolean isFitToLead();

    /** Returns by how much time its state machine is ahead of this replica's, or 0. */
    long getApplyLeadNs();

    long getSnapshotIndex();

    boolean isSnapshotDue();

    boolean isWritingSnapshot();

    /** Returns false until its first Probe on the current link. */
    boolean answersProbes();

    long getRoundTripNs(long nowNs);

    /** Returns the estimate of its last Probe. */
    LatencyEstimate getLatency();

    /** Returns the mean of {@link ReplicaView#getLatencyNs} over the last seconds. */
    double getMeanLatencyNs();
}
