package io.holdfast.consensus.raft;

import io.holdfast.consensus.Membership;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.sbe.AppendAcceptedDecoder;
import io.holdfast.consensus.sbe.AppendRejectedDecoder;
import io.holdfast.consensus.snapshot.Applier;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.Clock;
import io.holdfast.platform.DurationSampler;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Appends, replicates and commits entries, hands leadership over, and steps down without a majority. */
final class Leader {
    private static final Logger LOG = LoggerFactory.getLogger(Leader.class);
    private static final DirectBuffer EMPTY_PAYLOAD = new UnsafeBuffer(new byte[0]);
    private static final long STEP_DOWN_DELAY_NS = 200_000_000;

    private final Replica replica;
    private final RaftConfig config;
    private final LogStore log;
    private final Applier applier;
    private final Clock clock;
    private final LogClock logClock;
    private final ReplicationStream[] streams;
    private final long[] durableIndexes;

    private final HandoverPolicy handoverPolicy;
    private final DurationSampler replicationSampler;
    private long termStartIndex;
    private long majorityContactNs;
    private long unblockedNs;
    private long checkedCommitIndex;
    private long stalledTerm = -1;
    private @Nullable ReplicationStream successor;
    private long handoverDeadlineNs;
    private boolean isHandoverSent;

    Leader(
            Replica replica,
            Applier applier,
            Clock clock,
            LogClock logClock,
            int maxMessageBytes,
            DurationSampler replicationSampler) {
        this.replicationSampler = replicationSampler;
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
        handoverPolicy = new HandoverPolicy(replica, applier, streams);
    }

    /** Tells whether this replica leads and has applied an entry of its own term. */
    boolean isEstablished() {
        return replica.isLeading() && applier.getAppliedIndex() >= termStartIndex;
    }

    /** Tells whether this replica has stepped down in the current term so that another may do better. */
    boolean hasStalledInTerm() {
        return stalledTerm == replica.getTerm();
    }

    /** Appends the term's first entry and starts to lead, unless the log has no room yet. */
    boolean tryStartTerm(long nowNs) {
        if (!appendEntry(EMPTY_PAYLOAD, 0, 0, nowNs)) {
            return false;
        }
        termStartIndex = log.getLastIndex();
        majorityContactNs = getRunningTimeNs(nowNs);
        unblockedNs = majorityContactNs;
        successor = null;
        replicationSampler.discardSample();
        handoverPolicy.reset(nowNs);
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
        if (successor != null
                || !logClock.updateAgreement(nowNs)
                || !log.isNearEnd(applier.getAppliedIndex())
                || !appendEntry(buffer, offset, length, nowNs)) {
            return false;
        }
        replicationSampler.onStarted(log.getLastIndex(), nowNs);
        replicateEntries(nowNs);
        return true;
    }

    void onLinkReset(int member, long nowNs) {
        getStream(member).restart(log.getLastIndex(), nowNs);
    }

    void onAccepted(int member, AppendAcceptedDecoder accepted) {
        if (replica.isLeading() && accepted.term() == replica.getTerm()) {
            ReplicationStream source = getStream(member);
            if (source.updateLinkEpoch(accepted.linkEpoch())) {
                requestAcknowledgements(source);
            }
            source.onAccepted(accepted.streamId(), accepted.durableIndex());
        }
    }

    void onRejected(int member, AppendRejectedDecoder rejected, long nowNs) {
        if (replica.isLeading() && rejected.term() == replica.getTerm()) {
            getStream(member).onRejected(rejected.streamId(), rejected.hintIndex(), nowNs);
        }
    }

    /** Stops accepting entries and hands over to {@code targetIndex}, or to the best follower for NO_NODE. */
    boolean startHandover(int targetIndex, String reason, long nowNs) {
        if (successor != null) {
            return targetIndex == ReplicatedLog.NO_NODE || targetIndex == successor.peer.index;
        }
        successor = handoverPolicy.findSuccessor(targetIndex, nowNs);
        if (successor == null) {
            return false;
        }
        isHandoverSent = false;
        handoverDeadlineNs = nowNs
                + Math.min(
                        config.timing().getContactTimeoutNs(), config.timing().getYieldTimeoutNs());
        LOG.info("matcher-{} hands over to matcher-{}: {}", config.selfIndex(), successor.peer.index, reason);
        return true;
    }

    /** Returns the first entry that a reachable follower still needs. */
    long getNeededIndex(long nowNs) {
        long neededIndex = Long.MAX_VALUE;
        for (ReplicationStream stream : streams) {
            if (replica.isLeading() && stream.peer.isHeard(nowNs)) {
                neededIndex = Math.min(neededIndex, stream.getNextIndex());
            }
        }
        return neededIndex;
    }

    long getNextHeartbeatNs(long nowNs) {
        long dueNs = nowNs + config.timing().heartbeatIntervalNs();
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

    /** Tells whether all members, or a quorum and one more, held the entry at the last {@link #advanceCommitIndex}. */
    boolean hasSpareCopy(long index) {
        int holderSet = Membership.findMembersAtLeast(durableIndexes, index);
        return replica.isLeading()
                && (replica.membership.isQuorumWithout(holderSet, 1)
                        || replica.membership.getComplement(holderSet) == 0);
    }

    int doWork(int clientCount, boolean isWritingSnapshot, long nowNs) {
        int workCount = replicateEntries(nowNs);
        // Also before the term's first entry is applied: after a restart, a follower may have less log to replay.
        if (successor == null) {
            String reason = handoverPolicy.findReason(clientCount, isEstablished(), isWritingSnapshot, nowNs);
            if (reason != null) {
                startHandover(ReplicatedLog.NO_NODE, reason, nowNs);
            }
        }
        if (successor != null) {
            continueHandover(successor, nowNs);
        }
        checkStepDown(nowNs);
        return workCount;
    }

    /** {@code source} may have met a restarted member whose old link is still open here. */
    private void requestAcknowledgements(ReplicationStream source) {
        for (ReplicationStream stream : streams) {
            if (stream.peer.index != source.peer.index) {
                stream.requestAcknowledgement(clock.getNanoTime());
            }
        }
    }

    private boolean appendEntry(DirectBuffer buffer, int offset, int length, long nowNs) {
        return log.append(replica.getTerm(), logClock.getNextTimestampNs(nowNs), buffer, offset, length);
    }

    /** Sends before it writes, because a follower's copy has the longer way. */
    private int replicateEntries(long nowNs) {
        int workCount = 0;
        for (ReplicationStream stream : streams) {
            workCount += stream.sendNext(nowNs);
        }
        log.flush();
        return workCount;
    }

    /** The link keeps the order, so the Handover may follow the last entry without waiting for its acknowledgement. */
    private void continueHandover(ReplicationStream target, long nowNs) {
        if (nowNs - handoverDeadlineNs >= 0) {
            LOG.warn("matcher-{} did not take over", target.peer.index);
            successor = null;
            handoverPolicy.reset(nowNs);
        } else if (!isHandoverSent && target.hasSentAll()) {
            isHandoverSent = replica.outbox.sendHandover(target.peer.index, replica.getTerm(), log.getLastIndex());
        }
    }

    private void checkStepDown(long nowNs) {
        int followerSet = 0;
        for (Peer peer : replica.peers) {
            if (peer.isHeard(nowNs) && peer.leaderIndex == config.selfIndex()) {
                followerSet |= Membership.toSet(peer.index);
            }
        }
        long runningTimeNs = getRunningTimeNs(nowNs);
        if (replica.membership.isQuorum(followerSet | replica.selfSet)) {
            majorityContactNs = runningTimeNs;
        }
        if (!mayElectionEndStall(followerSet, nowNs)) {
            unblockedNs = runningTimeNs;
        }
        checkedCommitIndex = log.getCommitIndex();
        long timeoutNs = replica.detector.getTimeoutNs();
        long delayNs = Math.max(timeoutNs, STEP_DOWN_DELAY_NS);
        // A status stays valid for the contact timeout. The extra wait lets a new or a stalled leader hear again.
        if (runningTimeNs - majorityContactNs > Math.min(4 * timeoutNs, delayNs)) {
            replica.suspectLeader("no majority follows it");
        } else if (runningTimeNs - unblockedNs > delayNs) {
            // A handover comes earlier, unless no follower qualifies or nothing commits.
            stalledTerm = replica.getTerm();
            replica.suspectLeader("its disk, or a follower that it needs, has stalled");
        }
    }

    /** The members that do not follow this replica may complete a working majority for another leader. */
    private boolean mayElectionEndStall(int followerSet, long nowNs) {
        int stalledSet = replica.getStalledSet(nowNs);
        if (replica.membership.isQuorum(stalledSet)) {
            return false;
        }
        int currentSet = replica.selfSet;
        int runningSet = 0;
        for (ReplicationStream stream : streams) {
            currentSet |= stream.hasSentAll() ? Membership.toSet(stream.peer.index) & followerSet : 0;
            runningSet |= stream.peer.isHeard(nowNs) ? stream.peer.heardSet : 0;
        }
        boolean isBlocked = log.getCommitIndex() == checkedCommitIndex
                && checkedCommitIndex < log.getLastIndex()
                && !replica.membership.isQuorum(currentSet & ~stalledSet);
        // Otherwise a bare majority would elect again and again while one of its members downloads a snapshot.
        int otherSet = replica.membership.getComplement(followerSet | replica.selfSet | stalledSet);
        boolean hasAlternative = (stalledSet == 0 ? otherSet & runningSet : otherSet) != 0;
        return replica.diskMonitor.isStalled() || (isBlocked && hasAlternative);
    }

    private long getRunningTimeNs(long nowNs) {
        return nowNs - replica.detector.getStalledNs();
    }

    private ReplicationStream getStream(int member) {
        return streams[replica.toPeerSlot(member)];
    }
}
