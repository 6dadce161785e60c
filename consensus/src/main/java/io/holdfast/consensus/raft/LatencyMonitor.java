package io.holdfast.consensus.raft;

import io.holdfast.consensus.leadership.LeadershipPolicy;
import io.holdfast.consensus.sbe.ProbeDecoder;
import io.holdfast.consensus.sbe.ProbeEncoder;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.platform.DelayEstimator;
import java.util.function.LongConsumer;

/** Measures this replica's {@link MeasuredLatency}, and exchanges it with every member in Probes, which also time the round trips. */
final class LatencyMonitor {
    private final Replica replica;
    private final RaftConfig.Timing timing;
    private final Applier applier;
    private final LeadershipPolicy policy;
    private final DelayEstimator applyDelay = new DelayEstimator();
    private final LongConsumer applyTimer;
    private final long[] memberValues;
    private long applyTargetIndex;
    private long lastAppliedIndex;
    private long probeSentNs;

    LatencyMonitor(Replica replica, Applier applier, LeadershipPolicy policy, LongConsumer applyTimer, long nowNs) {
        this.applyTimer = applyTimer;
        this.replica = replica;
        this.applier = applier;
        this.policy = policy;
        timing = replica.config.timing();
        memberValues = new long[replica.membership.memberCount()];
        probeSentNs = nowNs;
    }

    void updateLatency(long nowNs) {
        replica.latency.diskDelayNs = replica.diskMonitor.getDelayNs();
        replica.latency.applyDelayNs = applyDelay.getDelayNs(nowNs);
        replica.latency.majorityDelayNs = measureMajorityDelayNs(nowNs);
        recordSlowDisk(replica.latency, nowNs);
        for (Peer peer : replica.peers) {
            recordSlowDisk(peer.latency, nowNs);
        }
    }

    private void recordSlowDisk(MeasuredLatency latency, long nowNs) {
        if (latency.diskDelayNs >= timing.getStallTimeoutNs() / 4) {
            latency.slowDiskSeenNs = nowNs;
        }
    }

    void sendProbesIfDue(long nowNs) {
        long intervalNs = policy.isComparisonPending()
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
            peer.updateMeanLatency(replica.getLatencyNs(peer, nowNs), nowNs);
            sendProbe(peer, false, nowNs, nowNs);
        }
        shareJitter(nowNs);
    }

    void onProbe(Peer peer, ProbeDecoder probe, long nowNs) {
        peer.onProbe(probe);
        policy.adoptHysteresis(peer.index, probe, nowNs);
        if (peer.index == replica.getLeaderIndex()) {
            replica.successorIndex = probe.successorIndex();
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
            commitIndex = Math.max(commitIndex, peer.isReachable(nowNs) ? peer.appliedIndex : 0);
            peer.applyLead.updateIndexes(appliedIndex, peer.appliedIndex, nowNs);
        }
        if (appliedIndex != lastAppliedIndex) {
            lastAppliedIndex = appliedIndex;
            applyDelay.onProgress(nowNs);
        }
        if (appliedIndex >= Math.min(applyTargetIndex, commitIndex)) {
            if (applyDelay.getAgeNs(nowNs) > 0) {
                applyTimer.accept(applyDelay.getAgeNs(nowNs));
            }
            applyDelay.onCompleted(nowNs);
            applyTargetIndex = commitIndex;
        }
        if (appliedIndex < applyTargetIndex) {
            applyDelay.onStarted(nowNs);
        }
    }

    /** The delays are negated, because a quorum's value is the highest that a majority reaches. */
    private long measureMajorityDelayNs(long nowNs) {
        memberValues[replica.config.selfIndex()] = -replica.latency.diskDelayNs;
        for (Peer peer : replica.peers) {
            long delayNs = peer.roundTrip.getDelayNs(nowNs) + peer.latency.diskDelayNs;
            memberValues[peer.index] = -Math.max(delayNs, peer.isReachable(nowNs) ? 0 : peer.getSilenceNs(nowNs));
        }
        return -replica.membership.getQuorumValue(memberValues);
    }

    /** A majority's jitter decides the timeout, so that all followers suspect a silent leader together. */
    private void shareJitter(long nowNs) {
        long ownJitterNs = replica.detector.getOwnJitterNs();
        memberValues[replica.config.selfIndex()] = ownJitterNs;
        for (Peer peer : replica.peers) {
            memberValues[peer.index] = peer.answersProbes && peer.isReachable(nowNs) ? peer.jitterNs : ownJitterNs;
        }
        replica.detector.setSharedJitterNs(replica.membership.getQuorumValue(memberValues));
    }

    private void sendProbe(Peer peer, boolean isReply, long requestTimeNs, long nowNs) {
        ProbeEncoder probe = replica.outbox
                .startProbe()
                .requestTimeNs(requestTimeNs)
                .gatewayDelayNs(replica.latency.gatewayDelayNs)
                .majorityDelayNs(replica.latency.majorityDelayNs)
                .diskDelayNs(replica.latency.diskDelayNs)
                .applyDelayNs(replica.latency.applyDelayNs)
                .utilizationPercent((byte) replica.latency.utilizationPercent)
                .jitterNs(replica.detector.getOwnJitterNs())
                .successorIndex((byte) replica.successorIndex)
                .reachedMemberCount((short) replica.countReachedMembers(nowNs))
                .isReply((short) (isReply ? 1 : 0));
        policy.encodeHysteresis(probe, nowNs);
        replica.outbox.sendProbe(peer.index);
    }
}
