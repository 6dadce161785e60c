package io.holdfast.consensus.leadership;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.TransferReason;
import io.holdfast.consensus.sbe.ProbeDecoder;
import io.holdfast.consensus.sbe.ProbeEncoder;

/** Decides which member succeeds the leader, and when. See journal/decisions/handover-rule.md. */
public final class LeadershipPolicy {
    static final long REVIEW_INTERVAL_NS = 50_000_000;

    private final ReplicaView replica;
    private final LeadershipOutput output;
    private final Hysteresis hysteresis;
    private final LatencyComparator comparator;
    private final SuccessorSelector selector;
    private final SnapshotTurns snapshotTurns;
    private final SitePreference sitePreference;
    private long reviewedNs;

    public LeadershipPolicy(ReplicaView replica, LeadershipOutput output, long nowNs) {
        this.replica = replica;
        this.output = output;
        hysteresis = new Hysteresis(replica.getTiming(), nowNs);
        comparator = new LatencyComparator(replica, hysteresis);
        selector = new SuccessorSelector(replica, comparator);
        sitePreference = new SitePreference(replica, hysteresis, nowNs);
        snapshotTurns = new SnapshotTurns(replica, selector, output);
        reviewedNs = nowNs;
    }

    /** Runs first in each iteration, in every role. */
    public void compareLatencies(long nowNs) {
        comparator.compareLatencies(nowNs);
    }

    /** Runs in each iteration of a leader, also before its first commit: after a restart, a follower may have less log to replay. */
    public void reviewLeadership(long nowNs) {
        hysteresis.onCommitWaitingForCatchUp(replica.getCatchUpWaitNs(), nowNs);
        if (nowNs - Math.max(reviewedNs, replica.getTermStartNs()) >= REVIEW_INTERVAL_NS) {
            reviewedNs = nowNs;
            MemberView successor = snapshotTurns.isTransferPlanned()
                    ? selector.findLatestSnapshotWriter(nowNs)
                    : selector.findSuccessor(ReplicatedLog.NO_NODE, nowNs);
            output.setSuccessor(successor == null ? ReplicatedLog.NO_NODE : successor.getIndex());
            if (sitePreference.checkTransfer(successor, nowNs) && successor != null) {
                output.startTransfer(successor.getIndex(), TransferReason.SITE, nowNs);
            }
        }
        MemberView target = replica.isTransferring() ? null : selector.findFasterFollower(nowNs);
        if (target != null) {
            output.startTransfer(target.getIndex(), comparator.recordReplacement(target, nowNs), nowNs);
        }
        // Only this replica's log may have been long enough to win. It serves nobody yet, so no hysteresis applies.
        target = replica.isTransferring() || replica.isEstablished() ? null : selector.findFollowerFarAhead(nowNs);
        if (target != null) {
            output.startTransfer(target.getIndex(), TransferReason.APPLY_DELAY, nowNs);
        }
    }

    /** Returns {@code targetIndex} if it can take over from this leader, or for NO_NODE the best follower. Otherwise returns NO_NODE. */
    public int findSuccessor(int targetIndex, long nowNs) {
        MemberView successor = selector.findSuccessor(targetIndex, nowNs);
        return successor == null ? ReplicatedLog.NO_NODE : successor.getIndex();
    }

    /** Tells whether a due snapshot may start. A leader may transfer the leadership first. */
    public boolean checkSnapshotTurn(long nowNs) {
        return snapshotTurns.checkTurn(nowNs);
    }

    /** Tells a follower whether {@code leader} should have transferred the leadership to it by now. */
    public boolean isLeaderTooSlow(MemberView leader, long nowNs) {
        return comparator.isLeaderTooSlow(leader, nowNs);
    }

    /** Notes that a majority acts on {@link #isLeaderTooSlow}, and returns the reason. */
    public TransferReason recordReplacement(MemberView leader, long nowNs) {
        return comparator.recordReplacement(leader, nowNs);
    }

    /** Tells whether the leader has been too slow for longer than a transfer or an election takes. */
    public boolean isReplacementOverdue(long nowNs) {
        return comparator.isReplacementOverdue(nowNs);
    }

    /** Tells whether this replica would keep the leadership if it won an election. */
    public boolean isCompetitive(long nowNs) {
        return comparator.isCompetitive(nowNs) && !isFarBehind(nowNs);
    }

    /** Tells whether another member would serve much sooner after an election. */
    public boolean isFarBehind(long nowNs) {
        for (MemberView peer : replica.getPeers()) {
            if (selector.isFarAhead(peer, nowNs)) {
                return true;
            }
        }
        return false;
    }

    /** Tells whether a decision waits for current Probes. */
    public boolean isComparisonPending() {
        return comparator.isComparisonPending();
    }

    /** Writes the fields through which all members share one hysteresis. */
    public void encodeHysteresis(ProbeEncoder probe, long nowNs) {
        probe.backoffNs(hysteresis.getBackoffNs(nowNs)).catchUpBacklogNs(hysteresis.getCatchUpBacklogNs(nowNs));
    }

    public void adoptHysteresis(int member, ProbeDecoder probe, long nowNs) {
        hysteresis.adoptBackoff(probe.backoffNs(), nowNs);
        if (member == replica.getLeaderIndex()) {
            hysteresis.extendCatchUpBacklog(probe.catchUpBacklogNs(), nowNs);
        }
    }
}
