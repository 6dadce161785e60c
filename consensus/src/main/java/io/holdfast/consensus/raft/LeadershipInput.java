package io.holdfast.consensus.raft;

import io.holdfast.consensus.leadership.LatencyEstimate;
import io.holdfast.consensus.leadership.LeadershipTiming;
import io.holdfast.consensus.leadership.MemberView;
import io.holdfast.consensus.leadership.ReplicaView;
import io.holdfast.consensus.snapshot.SnapshotManager;
import io.holdfast.platform.Membership;

/** Gives the leadership policy read-only access to the protocol's state. */
final class LeadershipInput implements ReplicaView {
    private final Replica replica;
    private final Leader leader;
    private final SnapshotManager snapshots;
    private final MemberView[] peers;

    LeadershipInput(Replica replica, Leader leader, SnapshotManager snapshots) {
        this.replica = replica;
        this.leader = leader;
        this.snapshots = snapshots;
        peers = replica.peers.clone();
    }

    @Override
    public int getIndex() {
        return replica.config.selfIndex();
    }

    @Override
    public LeadershipTiming getTiming() {
        return replica.config.timing();
    }

    @Override
    public MemberView[] getPeers() {
        return peers;
    }

    @Override
    public int toPeerSlot(int member) {
        return replica.toPeerSlot(member);
    }

    @Override
    public boolean isPreferredLeader(int member) {
        return (replica.config.preferredLeaderSet() & Membership.toSet(member)) != 0;
    }

    @Override
    public long getTerm() {
        return replica.getTerm();
    }

    @Override
    public int getLeaderIndex() {
        return replica.getLeaderIndex();
    }

    @Override
    public int getSuccessorIndex() {
        return replica.successorIndex;
    }

    @Override
    public boolean isLeading() {
        return replica.isLeading();
    }

    @Override
    public boolean isEstablished() {
        return leader.isEstablished();
    }

    @Override
    public boolean isLeaderBusy() {
        return replica.detector.isLeaderBusy();
    }

    @Override
    public boolean isTransferring() {
        return leader.isTransferring();
    }

    @Override
    public long getTermStartNs() {
        return leader.getTermStartNs();
    }

    @Override
    public long getCatchUpWaitNs() {
        return leader.getCatchUpWaitNs();
    }

    @Override
    public boolean hasAcknowledgedRecentEntry(int member) {
        return replica.log.isNearEnd(leader.getMatchIndex(member));
    }

    @Override
    public int getClientCount() {
        return replica.clientCount;
    }

    @Override
    public int countReachedMembers(long nowNs) {
        return replica.countReachedMembers(nowNs);
    }

    @Override
    public boolean isDiskStalled() {
        return replica.diskMonitor.isStalled();
    }

    @Override
    public boolean isResuming(long nowNs) {
        return replica.detector.isResuming(nowNs);
    }

    @Override
    public long getSnapshotIndex() {
        return replica.log.getSnapshot().index();
    }

    @Override
    public boolean isSnapshotDue() {
        return snapshots.isSnapshotDue();
    }

    @Override
    public boolean isWritingSnapshot() {
        return snapshots.isWritingSnapshot();
    }

    @Override
    public LatencyEstimate getLatency() {
        return replica.latency;
    }

    @Override
    public long getLatencyNs(MemberView peer, long nowNs) {
        return replica.getLatencyNs(peer, nowNs);
    }
}
