package io.holdfast.consensus.raft;

import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.SkippedInterval;
import io.holdfast.consensus.leadership.LatencyEstimate;
import io.holdfast.consensus.leadership.MemberView;
import io.holdfast.consensus.recovery.PeerStatus;
import io.holdfast.consensus.sbe.ProbeDecoder;
import io.holdfast.consensus.sbe.StatusDecoder;
import io.holdfast.platform.DelayEstimator;
import io.holdfast.platform.Membership;

/** The latest Status and Probe that another member has sent on its current link. */
final class Peer implements MemberView, PeerStatus {
    private static final long MAX_PROBE_REPLY_AGE_NS = 1_000_000_000L;

    /** Long enough for a member that stalls now and then, as on a lossy link, to rank behind the others. */
    private static final double MEAN_LATENCY_PERIOD_NS = 3e9;

    /** Keeps the sums of a faulty member's delays from overflowing. */
    private static final long MAX_DELAY_NS = Long.MAX_VALUE / 16;

    final int index;
    final LogPosition last = new LogPosition();
    final LogPosition durable = new LogPosition();
    final LogPosition required = new LogPosition();
    long term;
    long appliedIndex;
    final ApplyLead applyLead = new ApplyLead();

    /** Negative for a release that does not send it. */
    long snapshotIndex;

    int clientCount;
    int linkEpoch;
    int heardSet;
    int leaderIndex = ReplicatedLog.NO_NODE;
    boolean hearsThisReplica;
    boolean isFenceTerm;
    boolean isRecovering;
    boolean isReplacement;
    boolean isDiskConfirmed;
    boolean hasUnrecordedLoss;
    long forceCommandId;

    boolean offersVote;
    boolean isFitToLead;
    boolean isSnapshotDue;
    boolean isWritingSnapshot;
    boolean isDiskStalled;

    /** The last Status was sent after the Probe that was answered before it. It is 0 without a recent answer. */
    long maxStatusDelayNs;

    private long answeredProbeSentNs;
    private long probeReplyNs = Long.MIN_VALUE;

    /** The member's wall clock minus this replica's monotonic clock. The message's delay makes it too low. */
    long clockOffsetNs;

    /** The same for the member's agreed time, or the minimum if it has none. */
    long agreedOffsetNs;

    SkippedInterval clockStep = SkippedInterval.NONE;

    final DelayEstimator roundTrip = new DelayEstimator();
    final MeasuredLatency latency = new MeasuredLatency();

    /** False until its first Probe, and for a release that has none. */
    boolean answersProbes;

    int reachedMemberCount;
    long jitterNs;
    double meanLatencyNs;

    private final long contactTimeoutNs;
    private long meanUpdatedNs;
    private boolean hasStatus;
    private long receivedNs;

    Peer(int index, long contactTimeoutNs, long nowNs) {
        this.index = index;
        this.contactTimeoutNs = contactTimeoutNs;
        receivedNs = nowNs;
        meanUpdatedNs = nowNs;
    }

    void onProbeReply(long requestTimeNs, long nowNs) {
        roundTrip.onCompletedThrough(requestTimeNs, nowNs);
        answeredProbeSentNs = requestTimeNs;
        probeReplyNs = nowNs;
    }

    void onStatus(StatusDecoder status, int selfIndex, long nowNs) {
        term = status.term();
        isFenceTerm = status.isFenceTerm() == 1;
        last.set(status.lastTerm(), status.lastIndex());
        durable.set(status.durableTerm(), status.durableIndex());
        required.set(status.requiredTerm(), status.requiredIndex());
        appliedIndex = status.appliedIndex();
        snapshotIndex = status.snapshotIndex();
        clientCount = status.clientCount();
        linkEpoch = status.linkEpoch();
        leaderIndex = status.leaderIndex();
        heardSet = status.heardMembers();
        hearsThisReplica = (heardSet & Membership.toSet(selfIndex)) != 0;
        isRecovering = status.flags().isGated();
        isReplacement = status.flags().isReplacement();
        isDiskConfirmed = status.flags().isDiskConfirmed();
        hasUnrecordedLoss = status.hasUnrecordedLoss() == 1;
        forceCommandId = status.forceCommandId();

        offersVote = status.flags().offersVote();
        isFitToLead = status.flags().isFitToLead();
        isSnapshotDue = status.flags().isSnapshotDue();
        isWritingSnapshot = status.flags().isWritingSnapshot();
        isDiskStalled = status.flags().isDiskStalled();
        clockOffsetNs = status.clockTimeNs() - nowNs;
        maxStatusDelayNs = probeReplyNs > nowNs - MAX_PROBE_REPLY_AGE_NS ? nowNs - answeredProbeSentNs : 0;
        agreedOffsetNs =
                status.agreedTimeNs() == ReplicatedLog.NO_TIME ? Long.MIN_VALUE : status.agreedTimeNs() - nowNs;
        clockStep = status.stepEndTimeNs() > 0
                ? new SkippedInterval(status.stepStartTimeNs(), status.stepEndTimeNs())
                : SkippedInterval.NONE;
        hasStatus = true;
        receivedNs = nowNs;
    }

    void onProbe(ProbeDecoder probe) {
        answersProbes = true;
        latency.gatewayDelayNs = Math.clamp(probe.gatewayDelayNs(), 0, MAX_DELAY_NS);
        latency.majorityDelayNs = Math.clamp(probe.majorityDelayNs(), 0, MAX_DELAY_NS);
        latency.diskDelayNs = Math.clamp(probe.diskDelayNs(), 0, MAX_DELAY_NS);
        latency.applyDelayNs = Math.clamp(probe.applyDelayNs(), 0, MAX_DELAY_NS);
        latency.utilizationPercent = Math.clamp(probe.utilizationPercent(), 0, 100);
        reachedMemberCount = probe.reachedMemberCount();
        jitterNs = probe.jitterNs();
    }

    void updateMeanLatency(long latencyNs, long nowNs) {
        double weight = Math.min(1, (double) (nowNs - meanUpdatedNs) / MEAN_LATENCY_PERIOD_NS);
        meanLatencyNs += weight * ((double) Math.min(latencyNs, contactTimeoutNs) - meanLatencyNs);
        meanUpdatedNs = nowNs;
    }

    /** Returns the round trip of the last answered Probe, or the maximum if the member is unreachable. */
    long getLastRoundTripNs(long nowNs) {
        return isReachable(nowNs) && probeReplyNs != Long.MIN_VALUE
                ? probeReplyNs - answeredProbeSentNs
                : Long.MAX_VALUE;
    }

    /** Returns a time after which the member sent the message that is being read, or the minimum before its first Probe reply. */
    long getEarliestSendTimeNs() {
        return probeReplyNs == Long.MIN_VALUE ? Long.MIN_VALUE : answeredProbeSentNs;
    }

    long getSilenceNs(long nowNs) {
        return nowNs - receivedNs;
    }

    void clearStatus() {
        answersProbes = false;
        roundTrip.reset();
        latency.clear();
        hasStatus = false;
        linkEpoch = 0;
    }

    @Override
    public boolean isReachable(long nowNs) {
        return isReachableWithin(contactTimeoutNs, nowNs);
    }

    @Override
    public boolean isReachableWithin(long timeoutNs, long nowNs) {
        return hasStatus && nowNs - receivedNs < timeoutNs;
    }

    @Override
    public int getIndex() {
        return index;
    }

    @Override
    public boolean reachesThisReplica() {
        return hearsThisReplica;
    }

    @Override
    public int getReachableSet() {
        return heardSet;
    }

    @Override
    public int getReachedMemberCount() {
        return reachedMemberCount;
    }

    @Override
    public int getClientCount() {
        return clientCount;
    }

    @Override
    public int getLeaderIndex() {
        return leaderIndex;
    }

    @Override
    public boolean isRecovering() {
        return isRecovering;
    }

    @Override
    public boolean isDiskStalled() {
        return isDiskStalled;
    }

    @Override
    public boolean isFitToLead() {
        return isFitToLead;
    }

    @Override
    public long getSnapshotIndex() {
        return snapshotIndex;
    }

    @Override
    public boolean isSnapshotDue() {
        return isSnapshotDue;
    }

    @Override
    public boolean isWritingSnapshot() {
        return isWritingSnapshot;
    }

    @Override
    public boolean answersProbes() {
        return answersProbes;
    }

    @Override
    public long getRoundTripNs(long nowNs) {
        return roundTrip.getDelayNs(nowNs);
    }

    @Override
    public LatencyEstimate getLatency() {
        return latency;
    }

    @Override
    public double getMeanLatencyNs() {
        return meanLatencyNs;
    }

    @Override
    public long getTerm() {
        return term;
    }

    @Override
    public LogPosition getLastPosition() {
        return last;
    }

    @Override
    public LogPosition getDurablePosition() {
        return durable;
    }

    @Override
    public long getApplyLeadNs() {
        return applyLead.getLeadNs();
    }

    @Override
    public long getAppliedIndex() {
        return appliedIndex;
    }

    @Override
    public boolean isReplacement() {
        return isReplacement;
    }

    @Override
    public boolean isDiskConfirmed() {
        return isDiskConfirmed;
    }

    @Override
    public boolean hasUnrecordedLoss() {
        return hasUnrecordedLoss;
    }

    @Override
    public long getForceCommandId() {
        return forceCommandId;
    }
}
