package io.holdfast.gateway.cluster;

import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommitPositionDecoder;
import io.holdfast.protocol.sbe.GatewayStatusEncoder;
import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.ReportDeliveryDecoder;
import java.util.function.Predicate;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The gateway's view of all matchers: which one leads, which can serve reads, and what each must hear from it. */
final class MatcherLinks {
    private static final long IDLE_STATUS_INTERVAL_NS = 50_000_000L;

    /** While requests flow, the matchers must notice a slow or broken link before the brokers do. */
    private static final long BUSY_STATUS_INTERVAL_NS = 10_000_000L;

    /** What a status announces while the next one may have to wait behind the records of an outage. */
    private static final long BACKLOG_STATUS_INTERVAL_NS = 1_000_000_000L;

    /** A candidate may fail before anybody learns of its term, and the leader then goes on. */
    private static final long MAX_CANDIDATE_SILENCE_NS = 3 * BUSY_STATUS_INTERVAL_NS;

    private final MatcherView[] matchers;
    private final UnsafeBuffer statusBuffer =
            new UnsafeBuffer(new byte[Messages.HEADER_LENGTH + GatewayStatusEncoder.BLOCK_LENGTH]);
    private final GatewayStatusEncoder statusEncoder = new GatewayStatusEncoder();
    private final CommitWitness witness = new CommitWitness();
    private long highestLeaderTerm;
    private boolean isStatusDue;
    private boolean mayHaveCancels = true;
    private long excessCount;
    private boolean isTransmissionStalled;
    private boolean hasOutageBacklog;
    private long statusSentNs;
    private long statusIntervalNs = IDLE_STATUS_INTERVAL_NS;
    private int readCursor;

    MatcherLinks(int matcherCount) {
        matchers = new MatcherView[matcherCount];
        for (int index = 0; index < matcherCount; index++) {
            matchers[index] = new MatcherView(index);
        }
        statusEncoder.wrapAndApplyHeader(statusBuffer, 0, new MessageHeaderEncoder());
    }

    MatcherView getMatcher(Link link) {
        return matchers[link.getPeer().index()];
    }

    void addExcessRequests(int requestCount) {
        excessCount += requestCount;
    }

    void setMayHaveCancels(boolean mayHaveCancels) {
        this.mayHaveCancels = mayHaveCancels;
    }

    /** A gateway that cannot transmit reports that it hears no matcher, so that the leader fires its cancel-on-disconnect. */
    void setTransmissionStalled(boolean isTransmissionStalled) {
        this.isTransmissionStalled = isTransmissionStalled;
    }

    /** Such a backlog would delay the statuses to any leader, so they give no reason for a leadership transfer. */
    void setOutageBacklog(boolean hasOutageBacklog) {
        this.hasOutageBacklog = hasOutageBacklog;
    }

    boolean hasOutageBacklog() {
        return hasOutageBacklog;
    }

    CommitWitness getWitness() {
        return witness;
    }

    long getWitnessedIndex() {
        return witness.getIndex();
    }

    long getHighestLeaderTerm() {
        return highestLeaderTerm;
    }

    /** This process's registration follows, in the log, every entry that an earlier process can have seen. */
    void onRegistered() {
        witness.markComplete();
    }

    void onStatus(MatcherView matcher, MatcherStatusDecoder status) {
        matcher.applyStatus(status);
        if (status.state() == NodeState.RECOVERING) {
            isStatusDue |= status.term() > witness.getFenceTerm();
            witness.raiseFenceTerm(status.term());
        } else if (!witness.acceptCommit(status.appliedTerm(), status.appliedIndex())) {
            // It neither leads nor serves reads until it has applied an entry of the fence term.
            matcher.state = NodeState.RECOVERING;
        } else if (status.appliedTerm() >= witness.getFenceTerm()) {
            matcher.isCommitRefused = false;
        }
    }

    void onCommitPosition(MatcherView matcher, CommitPositionDecoder position) {
        matcher.isCommitRefused = !witness.acceptCommit(position.term(), position.index());
    }

    /**
     * Discards a message that follows a refused commit, because it must not reach a session. A candidate sends such reports in every
     * election while a matcher recovers, and new subscriptions fetch them again. Only a new link repeats any other message.
     */
    void discardMessage(MatcherView matcher, Link link, int templateId) {
        if (templateId == ReportDeliveryDecoder.TEMPLATE_ID) {
            matcher.inputEpoch++;
        } else {
            link.close("its last commit is below the fence term " + witness.getFenceTerm());
        }
    }

    /** Returns the leader of the highest term that ever had one. A candidate's term does not count. */
    @Nullable
    MatcherView findLeader(long nowNs) {
        MatcherView leader = null;
        for (MatcherView matcher : matchers) {
            if (matcher.isLeader(nowNs) && matcher.term >= highestLeaderTerm) {
                highestLeaderTerm = matcher.term;
                leader = matcher;
            }
        }
        return leader;
    }

    /** Returns the candidate of the highest term after {@code leader}'s, or else that leader. {@code current} wins a tie. */
    @Nullable
    MatcherView findRecipient(@Nullable MatcherView leader, @Nullable MatcherView current, long nowNs) {
        MatcherView recipient = leader;
        for (MatcherView matcher : matchers) {
            if (matcher.isCandidate(nowNs)
                    && matcher.term > highestLeaderTerm
                    && (leader == null || leader.heardNs - matcher.heardNs < MAX_CANDIDATE_SILENCE_NS)
                    && (recipient == null
                            || matcher.term > recipient.term
                            || (matcher.term == recipient.term && matcher.equals(current)))) {
                recipient = matcher;
            }
        }
        return recipient;
    }

    /** Returns the link of the next follower, or else the leader's, among those that are not avoided. */
    @Nullable
    Link selectReplica(Predicate<Link> isAvoided, long nowNs) {
        Link leaderLink = null;
        for (int attempt = 0; attempt < matchers.length; attempt++) {
            readCursor = (readCursor + 1) % matchers.length;
            MatcherView matcher = matchers[readCursor];
            if (matcher.link != null && matcher.canServeReads(nowNs) && !isAvoided.test(matcher.link)) {
                if (!matcher.isLeader(nowNs)) {
                    return matcher.link;
                }
                leaderLink = matcher.link;
            }
        }
        return leaderLink;
    }

    /** {@code idleNs} is the time since the last request, or 0 while one is in flight. */
    void sendStatusIfDue(long directoryVersion, long idleNs, long nowNs) {
        if (isStatusDue || nowNs - statusSentNs >= statusIntervalNs) {
            statusIntervalNs = idleNs < BUSY_STATUS_INTERVAL_NS ? BUSY_STATUS_INTERVAL_NS : IDLE_STATUS_INTERVAL_NS;
            isStatusDue = false;
            statusSentNs = nowNs;
            for (MatcherView matcher : matchers) {
                sendStatus(matcher, directoryVersion, nowNs);
            }
        }
    }

    void endIteration(long nowNs) {
        for (MatcherView matcher : matchers) {
            matcher.endIteration(nowNs);
        }
    }

    void sendStatus(MatcherView matcher, long directoryVersion, long nowNs) {
        Link link = matcher.link;
        if (link != null) {
            statusEncoder
                    .witnessedTerm(witness.getTerm())
                    .witnessedIndex(witness.getIndex())
                    .fenceTerm(witness.getFenceTerm())
                    .isRegistered(Messages.toFlag(witness.isComplete()))
                    .hearsMatcher(Messages.toFlag(matcher.isHeard(nowNs) && !isTransmissionStalled))
                    .sentTimeNs(nowNs)
                    .roundTripNs(hasOutageBacklog ? 0 : matcher.roundTrip.getDelayNs(nowNs))
                    .intervalNs(hasOutageBacklog ? BACKLOG_STATUS_INTERVAL_NS : statusIntervalNs)
                    .excessCount(excessCount)
                    .mayHaveCancels(Messages.toFlag(mayHaveCancels))
                    .directoryVersion(directoryVersion);
            link.offer(statusBuffer, 0, statusBuffer.capacity());
            matcher.onStatusSent(nowNs);
        }
    }
}
