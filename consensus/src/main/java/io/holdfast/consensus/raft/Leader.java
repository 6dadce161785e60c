package io.holdfast.consensus.raft;

import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.TransferReason;
import io.holdfast.consensus.leadership.LeadershipOutput;
import io.holdfast.consensus.sbe.AppendAcceptedDecoder;
import io.holdfast.consensus.sbe.AppendRejectedDecoder;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.consensus.storage.Entries;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.Clock;
import io.holdfast.platform.DurationSampler;
import java.util.Arrays;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends, replicates and commits entries, transfers the leadership on request, and steps down without a majority. */
final class Leader implements LeadershipOutput {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
    private static final DirectBuffer EMPTY_PAYLOAD = new UnsafeBuffer(new byte[0]);
    private static final long STEP_DOWN_DELAY_NS = 200_000_000;
    private static final long REVIEW_INTERVAL_NS = 50_000_000;

    private final Replica replica;
    private final RaftConfig config;
    private final LogStore log;
    private final Applier applier;
    private final Clock clock;
    private final LogClock logClock;
    private final ReplicationStream[] streams;
    private final long[] durableIndexes;
    private final long[] negatedRoundTripsNs;
    private final FollowerLagMonitor lagMonitor;

    private final DurationSampler replicationSampler;

    private long termStartIndex;
    private long termStartNs;
    private long majorityContactNs;
    private long reviewedNs;
    private long reviewedIndex;
    private @Nullable ReplicationStream transferTarget;
    private long transferDeadlineNs;
    private boolean isHandoverSent;
    private boolean hasRecordedLoss;

    Leader(
            Replica replica,
            Applier applier,
            Clock clock,
            LogClock logClock,
            int maxMessageBytes,
            LongConsumer replicationTimer) {
        this.replicationSampler = new DurationSampler(replicationTimer);
        this.replica = replica;
        this.applier = applier;
        this.clock = clock;
        this.logClock = logClock;
        config = replica.config;
        log = replica.log;
        streams = Arrays.stream(replica.peers)
                .map(peer -> new ReplicationStream(replica, peer, maxMessageBytes))
                .toArray(ReplicationStream[]::new);
        durableIndexes = new long[replica.membership.memberCount()];
        negatedRoundTripsNs = new long[durableIndexes.length];
        lagMonitor = new FollowerLagMonitor(replica, streams);
    }

    /** Tells whether this replica leads and has applied an entry of its own term. */
    boolean isEstablished() {
        return replica.isLeading() && applier.getAppliedIndex() >= termStartIndex;
    }

    boolean isTransferring() {
        return replica.isLeading() && transferTarget != null;
    }

    /** Returns the target of the transfer in progress, or NO_NODE. */
    int getTransferTarget() {
        return transferTarget == null ? ReplicatedLog.NO_NODE : transferTarget.peer.index;
    }

    long getTermStartNs() {
        return termStartNs;
    }

    long getCatchUpWaitNs() {
        return lagMonitor.getCatchUpWaitNs();
    }

    long getMatchIndex(int member) {
        return getStream(member).getMatchIndex();
    }

    /** Appends the term's first entry and starts to lead, unless the log has no room yet. */
    boolean tryStartTerm(boolean recordsLoss, long nowNs) {
        DirectBuffer firstEntry = recordsLoss ? applier.createDataLossEntry(log.getLastTimestampNs()) : EMPTY_PAYLOAD;
        if (!appendEntry(firstEntry, 0, firstEntry.capacity(), nowNs)) {
            return false;
        }
        termStartIndex = log.getLastIndex();
        termStartNs = nowNs;
        hasRecordedLoss = recordsLoss;
        majorityContactNs = replica.detector.getRunningTimeNs(nowNs);
        reviewedNs = nowNs;
        reviewedIndex = termStartIndex;
        replica.successorIndex = ReplicatedLog.NO_NODE;
        transferTarget = null;
        replicationSampler.discardSample();
        lagMonitor.startTerm(termStartIndex, nowNs);

        replica.detector.onLeaderFound(nowNs);

        replica.changeState(Replica.State.LEADING, config.selfIndex(), "a majority voted for it");
        for (ReplicationStream stream : streams) {
            LogPosition last = stream.peer.last;
            // Starting where the follower's log ends saves the two round trips of a rejection and a probe.
            boolean isRecentPrefix = log.hasEntry(last.getIndex(), last.getTerm()) && log.isNearEnd(last.getIndex());
            stream.restart(isRecentPrefix ? last.getIndex() : termStartIndex - 1, nowNs);
        }
        replicateEntries(nowNs);
        return true;
    }

    boolean propose(DirectBuffer buffer, int offset, int length) {
        long nowNs = clock.getNanoTime();
        if (transferTarget != null
                || !logClock.updateAgreement(nowNs)
                || !log.isNearEnd(applier.getAppliedIndex())
                || !appendEntry(buffer, offset, length, nowNs)) {
            return false;
        }
        for (ReplicationStream stream : streams) {
            stream.catchUpWindow.onEntryAppended(Entries.HEADER_LENGTH + length);
        }
        replicationSampler.onStarted(log.getLastIndex(), nowNs);
        replicateEntries(nowNs);
        return true;
    }

    void recordLoss(long lastClientEntryTimeNs) {
        if (!hasRecordedLoss) {
            DirectBuffer entry = applier.createDataLossEntry(
                    lastClientEntryTimeNs != 0
                            ? lastClientEntryTimeNs
                            : log.getSnapshot().timestampNs());
            hasRecordedLoss = propose(entry, 0, entry.capacity());
        }
    }

    void onLinkReset(int member, long nowNs) {
        getStream(member).restart(log.getLastIndex(), nowNs);
    }

    void onAccepted(int member, AppendAcceptedDecoder accepted, long nowNs) {
        if (replica.isLeading() && accepted.term() == replica.getTerm()) {
            ReplicationStream source = getStream(member);
            if (source.updateLinkEpoch(accepted.linkEpoch())) {
                requestAcknowledgements(source);
            }
            source.catchUpWindow.onMajorityRoundTrip(computeMajorityRoundTripNs(nowNs));
            source.onAccepted(accepted.streamId(), accepted.durableIndex(), nowNs);
        }
    }

    void onRejected(int member, AppendRejectedDecoder rejected, long nowNs) {
        if (replica.isLeading() && rejected.term() == replica.getTerm()) {
            getStream(member).onRejected(rejected.streamId(), rejected.hintIndex(), nowNs);
        }
    }

    /** Returns the first entry that a reachable member still needs. A follower keeps it too, because it may lead next. */
    long getNeededIndex(long nowNs) {
        long neededIndex = Long.MAX_VALUE;
        for (ReplicationStream stream : streams) {
            if (stream.peer.isReachable(nowNs)) {
                neededIndex = Math.min(
                        neededIndex, replica.isLeading() ? stream.getNextIndex() : stream.peer.last.getIndex() + 1);
            }
        }
        return neededIndex;
    }

    long getNextHeartbeatNs(long nowNs) {
        long dueNs = nowNs + config.timing().getHeartbeatIntervalNs(LeaderLoad.IDLE);
        for (ReplicationStream stream : streams) {
            dueNs = Math.min(dueNs, stream.getHeartbeatDueNs());
        }
        return dueNs;
    }

    /** Commits what any majority has made durable, with or without this replica. */
    void advanceCommitIndex() {
        durableIndexes[config.selfIndex()] = log.getDurableIndex();
        for (ReplicationStream stream : streams) {
            durableIndexes[stream.peer.index] = stream.getMatchIndex();
        }
        long index = replica.membership.getQuorumValue(durableIndexes);
        // An entry of an earlier term commits only together with one of this term.
        if (index >= termStartIndex && index > log.getCommitIndex()) {
            log.advanceCommitIndex(index);
            replicationSampler.onCompletedThrough(index, clock.getNanoTime());
        }
    }

    long getQuorumAppliedIndex(long nowNs) {
        return lagMonitor.getQuorumAppliedIndex(applier.getAppliedIndex(), nowNs);
    }

    int getHealthySet(long nowNs) {
        return lagMonitor.getHealthySet(nowNs);
    }

    /** Returns the last entry that all members, or a quorum and one more, held at the last {@link #advanceCommitIndex}. */
    long getSpareCopyIndex() {
        return replica.isLeading() && log.getCommitIndex() >= termStartIndex
                ? replica.membership.getSpareQuorumValue(durableIndexes)
                : 0;
    }

    int doWork(long nowNs) {
        lagMonitor.updateLag(nowNs);
        int workCount = replicateEntries(nowNs);
        if (nowNs - reviewedNs >= REVIEW_INTERVAL_NS) {
            reviewLoad(nowNs);
        }
        return workCount;
    }

    /** {@code isReplacementOverdue} tells that another member has long been faster, and has not taken over. */
    void checkTransferAndStepDown(boolean isReplacementOverdue, long nowNs) {
        if (transferTarget != null) {
            continueTransfer(transferTarget, nowNs);
        }
        checkStepDown(isReplacementOverdue, nowNs);
    }

    private void reviewLoad(long nowNs) {
        long idleIntervalNs = config.timing().getHeartbeatIntervalNs(LeaderLoad.IDLE);
        long entryCount = log.getLastIndex() - reviewedIndex;
        replica.detector.setLeaderLoad(
                LeaderLoad.classifyRate((double) (entryCount * idleIntervalNs) / (double) (nowNs - reviewedNs)));
        reviewedNs = nowNs;
        reviewedIndex = log.getLastIndex();
    }

    @Override
    public void setSuccessor(int member) {
        replica.successorIndex = member;
    }

    @Override
    public void startTransfer(int member, TransferReason reason, long nowNs) {
        ReplicationStream target = getStream(member);
        transferTarget = target;
        isHandoverSent = false;
        long timeoutNs = 4 * config.timing().getBaseTimeoutNs() + 2 * target.peer.roundTrip.getDelayNs(nowNs);
        transferDeadlineNs = nowNs + Math.min(timeoutNs, config.timing().getStallTimeoutNs());
        continueTransfer(target, nowNs);
        replica.recordTransfer(reason);
        LOG.info(
                "matcher-{} hands over to matcher-{}: {}",
                config.selfIndex(),
                target.peer.index,
                reason.getDescription());
    }

    /** {@code source} may have met a restarted member whose old link is still open here. */
    private void requestAcknowledgements(ReplicationStream source) {
        for (ReplicationStream stream : streams) {
            if (stream.peer.index != source.peer.index) {
                stream.requestAcknowledgement(clock.getNanoTime());
            }
        }
    }

    /** The values are negated, because a quorum's value is the highest that a majority reaches. */
    private long computeMajorityRoundTripNs(long nowNs) {
        for (Peer peer : replica.peers) {
            negatedRoundTripsNs[peer.index] = -peer.getLastRoundTripNs(nowNs);
        }
        return -replica.membership.getQuorumValue(negatedRoundTripsNs);
    }

    private boolean appendEntry(DirectBuffer buffer, int offset, int length, long nowNs) {
        return log.append(replica.getTerm(), logClock.getNextTimestampNs(nowNs), buffer, offset, length);
    }

    /**
     * Sends before it writes, because a follower's copy has the longer way. The designated successor is first, so that
     * no log is longer than its own when this replica stops.
     */
    private int replicateEntries(long nowNs) {
        int firstSlot =
                replica.successorIndex == ReplicatedLog.NO_NODE ? 0 : replica.toPeerSlot(replica.successorIndex);
        boolean isThrottled = lagMonitor.getCatchUpWaitNs() == 0;
        int workCount = 0;
        for (int count = 0; count < streams.length; count++) {
            workCount += streams[(firstSlot + count) % streams.length].sendNext(isThrottled, nowNs);
        }
        log.flush();
        return workCount;
    }

    /** The link keeps the order, so the Handover may follow the last entry without waiting for its acknowledgement. */
    private void continueTransfer(ReplicationStream target, long nowNs) {
        if (nowNs - transferDeadlineNs >= 0) {
            LOG.warn("matcher-{} did not take over", target.peer.index);
            transferTarget = null;

        } else if (!isHandoverSent && target.hasSentAll()) {
            isHandoverSent = replica.outbox.sendHandover(target.peer.index, replica.getTerm(), log.getLastIndex());
        }
    }

    private void checkStepDown(boolean isReplacementOverdue, long nowNs) {
        long runningTimeNs = replica.detector.getRunningTimeNs(nowNs);
        if (replica.membership.isQuorum(replica.getFollowingSet(nowNs))) {
            majorityContactNs = runningTimeNs;
        }
        long timeoutNs =
                Math.max(replica.detector.getTimeoutNs(), config.timing().getBaseTimeoutNs());
        // A status stays valid for the contact timeout. The extra wait lets a new or a stalled leader hear again.
        if (runningTimeNs - majorityContactNs > Math.clamp(STEP_DOWN_DELAY_NS, timeoutNs, 4 * timeoutNs)) {
            replica.suspectLeader("no majority follows it");
        } else if (replica.diskMonitor.isStalled() && isReplacementOverdue) {
            // The followers that wait for its reads lag, and so do not find themselves cheaper.
            replica.suspectLeader("its disk has stalled, and no follower can take over");
        }
    }

    private ReplicationStream getStream(int member) {
        return streams[replica.toPeerSlot(member)];
    }
}
