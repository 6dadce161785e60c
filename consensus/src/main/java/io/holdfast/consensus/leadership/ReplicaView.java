package io.holdfast.consensus.leadership;

/** The state of this replica that the policy may read. */
public interface ReplicaView {
    int getIndex();

    LeadershipTiming getTiming();

    /** Returns the other members in index order, as an array so that a loop allocates nothing. */
    MemberView[] getPeers();

    /** Returns the index of {@code member} in {@link #getPeers}. */
    int toPeerSlot(int member);

    /** Tells whether {@code member} is at a site with gateways. */
    boolean isPreferredLeader(int member);

    long getTerm();

    int getLeaderIndex();

    int getSuccessorIndex();

    boolean isLeading();

    /** Tells whether this replica leads and has applied an entry of its own term. */
    boolean isEstablished();

    boolean isLeaderBusy();

    boolean isTransferring();

    /** Returns when this replica last became the leader. */
    long getTermStartNs();

    /** Returns for how long this leader's commits have been waiting for a catch-up, or 0. */
    long getCatchUpWaitNs();

    /** Tells whether this leader has in memory every entry that {@code member} lacks. */
    boolean hasAcknowledgedRecentEntry(int member);

    /** Returns how many gateways this replica reaches both ways. */
    int getClientCount();

    int countReachedMembers(long nowNs);

    boolean isDiskStalled();

    /** Tells whether this replica's measurements still contain a pause of its own. */
    boolean isResuming(long nowNs);

    long getSnapshotIndex();

    boolean isSnapshotDue();

    boolean isWritingSnapshot();

    LatencyEstimate getLatency();

    /** Returns the total of the estimate of {@code peer}, or more if its Probes are late. */
    long getLatencyNs(MemberView peer, long nowNs);
}
