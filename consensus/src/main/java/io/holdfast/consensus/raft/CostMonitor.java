package io.holdfast.consensus.raft;

import io.holdfast.consensus.sbe.ProbeDecoder;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.platform.DelayEstimator;

/** Measures this replica's {@link Cost}, and exchanges it with every member in Probes, which also time the round trips. */
final class CostMonitor {
    private final Replica replica;
    private final RaftConfig.Timing timing;
    private final Applier applier;
    private final HandoverMargin margin;
    private final DelayEstimator applyDelay = new DelayEstimator();
    private final long[] memberValues;
    private long applyTargetIndex;
    private long lastAppliedIndex;
    private long probeSentNs;

    CostMonitor(Replica replica, Applier applier, HandoverMargin margin, long nowNs) {
        this.replica = replica;
        this.applier = applier;
        this.margin = margin;
        timing = replica.config.timing();
        memberValues = new long[replica.membership.memberCount()];
        probeSentNs = nowNs;
    }

    void updateCost(long nowNs) {
        replica.cost.diskDelayNs = replica.diskMonitor.getDelayNs();
        replica.cost.applyDelayNs = applyDelay.getDelayNs(nowNs);
        replica.cost.majorityDelayNs = measureMajorityDelayNs(nowNs);
        recordSlowDisk(replica.cost, nowNs);
        for (Peer peer : replica.peers) {
            recordSlowDisk(peer.cost, nowNs);
        }
    }

    private void recordSlowDisk(Cost cost, long nowNs) {
        if (cost.diskDelayNs >= timing.getStallTimeoutNs() / 4) {
            cost.slowDiskSeenNs = nowNs;
        }
    }

    /** {@code isUrgent} tells that a decision waits for current costs. */
    void sendProbesIfDue(boolean isUrgent, long nowNs) {
        long intervalNs = isUrgent
                ? timing.getHeartbeatIntervalNs(LeaderLoad.IDLE)
                : timing.getProbeIntervalNs(replica.detector.isLeaderBusy());
        if (nowNs - probeSentNs < intervalNs) {
            return;
        }
        probeSentNs = nowNs;
        for (Peer peer : replica.peers) {
            if (peer.answersProbes) {
                peer.roundTrip.onStarted(nowNs);
            }
            peer.updateMeanCost(replica.getCostNs(peer, nowNs), nowNs);
            sendProbe(peer, false, nowNs, nowNs);
        }
        shareJitter(nowNs);
    }

    void onProbe(Peer peer, ProbeDecoder probe, long nowNs) {
        peer.onProbe(probe);
        margin.adoptBackoff(probe.backoffNs(), nowNs);
        if (peer.index == replica.getLeaderIndex()) {
            replica.successorIndex = probe.successorIndex();
            margin.extendCatchUpBacklog(probe.catchUpBacklogNs(), nowNs);
        }
        if (probe.isReply() != 0) {
            peer.onProbeReply(probe.requestTimeNs(), nowNs);
        } else {
            sendProbe(peer, true, probe.requestTimeNs(), nowNs);
        }
    }

    /** Another member's applied index counts too, so that a replica which lacks entries does not look current. */
    void updateApplyDelay(long nowNs) {
        long appliedIndex = applier.getAppliedIndex();
        long commitIndex = replica.log.getCommitIndex();
        for (Peer peer : replica.peers) {
            commitIndex = Math.max(commitIndex, peer.isHeard(nowNs) ? peer.appliedIndex : 0);
        }
        if (appliedIndex != lastAppliedIndex) {
            lastAppliedIndex = appliedIndex;
            applyDelay.onProgress(nowNs);
        }
        if (appliedIndex >= Math.min(applyTargetIndex, commitIndex)) {
            applyDelay.onCompleted(nowNs);
            applyTargetIndex = commitIndex;
        }
        if (appliedIndex < applyTargetIndex) {
            applyDelay.onStarted(nowNs);
        }
    }

    /** The delays are negated, because a quorum's value is the highest that a majority reaches. */
    private long measureMajorityDelayNs(long nowNs) {
        memberValues[replica.config.selfIndex()] = -replica.cost.diskDelayNs;
        for (Peer peer : replica.peers) {
            long delayNs = peer.roundTrip.getDelayNs(nowNs) + peer.cost.diskDelayNs;
            memberValues[peer.index] = -Math.max(delayNs, peer.isHeard(nowNs) ? 0 : peer.getSilenceNs(nowNs));
        }
        return -replica.membership.getQuorumValue(memberValues);
    }

    /** A majority's jitter decides the timeout, so that all followers suspect a silent leader together. */
    private void shareJitter(long nowNs) {
        long ownJitterNs = replica.detector.getOwnJitterNs();
        memberValues[replica.config.selfIndex()] = ownJitterNs;
        for (Peer peer : replica.peers) {
            memberValues[peer.index] = peer.answersProbes && peer.isHeard(nowNs) ? peer.jitterNs : ownJitterNs;
        }
        replica.detector.setSharedJitterNs(replica.membership.getQuorumValue(memberValues));
    }

    private void sendProbe(Peer peer, boolean isReply, long requestTimeNs, long nowNs) {
        replica.outbox
                .startProbe()
                .requestTimeNs(requestTimeNs)
                .gatewayDelayNs(replica.cost.gatewayDelayNs)
                .majorityDelayNs(replica.cost.majorityDelayNs)
                .diskDelayNs(replica.cost.diskDelayNs)
                .applyDelayNs(replica.cost.applyDelayNs)
                .jitterNs(replica.detector.getOwnJitterNs())
                .backoffNs(margin.getBackoffNs(nowNs))
                .catchUpBacklogNs(margin.getCatchUpBacklogNs(nowNs))
                .successorIndex((byte) replica.successorIndex)
                .reachedMemberCount((short) replica.countReachedMembers(nowNs))
                .isReply((short) (isReply ? 1 : 0));
        replica.outbox.sendProbe(peer.index);
    }
}
