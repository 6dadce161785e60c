package io.holdfast.consensus.raft;

import io.holdfast.consensus.ElectionCause;
import io.holdfast.consensus.LeaderChange;
import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.TransferReason;
import io.holdfast.consensus.leadership.LeadershipPolicy;
import io.holdfast.consensus.recovery.RecoveryGate;
import io.holdfast.consensus.sbe.VoteRequestDecoder;
import io.holdfast.consensus.storage.HardState;
import io.holdfast.consensus.storage.LogStore;
import io.holdfast.platform.Membership;
import java.util.EnumMap;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when to suspect the leader and who campaigns, and counts and grants votes. The members' statuses serve as
 * the pre-vote, so a replica raises its term only when a majority has offered it their votes.
 */
final class Election {
    private static final Logger LOG = LoggerFactory.getLogger(Election.class);
    private static final long NEVER = Long.MIN_VALUE;

    private final Replica replica;
    private final RaftConfig config;
    private final LogStore log;
    private final FailureDetector detector;
    private final RecoveryGate gate;
    private final Leader leader;
    private final LeadershipPolicy policy;
    private final RandomGenerator random;
    private final Map<ElectionCause, Long> wonCounts = new EnumMap<>(ElectionCause.class);
    private final LogPosition candidatePosition = new LogPosition();

    private boolean isLeaderTooSlow;
    private boolean isFitToLead;
    private long suspectedTerm;
    private long campaignTerm;
    private int grantedMembers;
    private long pendingVoteTerm;
    private long handoverTerm;
    private long handoverIndex;
    private long majoritySinceNs = NEVER;
    private long fallbackDelayNs;

    private long detectionNs;
    private long suspicionStartNs;
    private long agreementNs;
    private long campaignStartNs;
    private long electedNs;
    private @Nullable ElectionCause cause;

    Election(
            Replica replica,
            RecoveryGate gate,
            Leader leader,
            LeadershipPolicy policy,
            RandomGenerator random,
            long nowNs) {
        this.replica = replica;
        this.gate = gate;
        this.leader = leader;
        this.policy = policy;
        this.random = random;
        config = replica.config;
        log = replica.log;
        detector = replica.detector;
        suspicionStartNs = nowNs;
    }

    /** A follower of a leader that is too costly offers its vote, but follows until a majority does. */
    boolean offersVote() {
        Replica.State state = replica.getState();
        return (state == Replica.State.SUSPECTING || (state == Replica.State.FOLLOWING && isLeaderTooSlow))
                && log.isVoteDurable()
                && canVote(replica.getTerm() + 1);
    }

    /** Returns the value for the next Status. This replica ranks itself by the same one as the others do. */
    boolean publishFitness(long nowNs) {
        isFitToLead = policy.isCompetitive(nowNs);
        return isFitToLead;
    }

    /**
     * Tells whether a majority has just offered votes against the leader of {@code term}. Its entries then wait, because
     * a log that grows now would make this replica refuse the candidate.
     */
    boolean isElectionImminent(long term, long nowNs) {
        return replica.getState() == Replica.State.SUSPECTING
                && term == replica.getTerm()
                && term == suspectedTerm
                && nowNs - suspicionStartNs < 2 * config.timing().getBaseTimeoutNs()
                && isMajorityOffering(nowNs);
    }

    void onStatus(Peer peer, long nowNs) {
        if (peer.isFenceTerm) {
            observeFence(peer.term, nowNs);
        }
        if (replica.observeTerm(peer.term, nowNs)
                && peer.index == replica.getLeaderIndex()
                && peer.leaderIndex != peer.index) {
            startSuspicion(ElectionCause.STEP_DOWN, nowNs);
        }
    }

    /** Adopts a term that a fence began, which ends the current leader's. */
    void observeFence(long term, long nowNs) {
        if (term > replica.getTerm() && replica.getLeaderIndex() != ReplicatedLog.NO_NODE) {
            onStepDown(nowNs);
            if (term - replica.getTerm() > ReplicatedLog.MIN_RECOVERY_TERM_STEP) {
                gate.onRecoveryThroughLeader();
            }
        }
        replica.observeFence(term);
    }

    void onVoteRequest(int member, VoteRequestDecoder request, long nowNs) {
        long term = request.term();
        if (!replica.observeTerm(term, nowNs)
                || replica.getLeaderIndex() != ReplicatedLog.NO_NODE
                || log.getHardState().votedFor() != HardState.NO_VOTE) {
            return;
        }
        if (canVote(term)
                && request.linkEpoch() == replica.getLinkEpoch()
                && candidatePosition
                        .set(request.lastTerm(), request.lastIndex())
                        .covers(gate.getRequiredPosition())) {
            log.setVote(member);
            log.flush();
            pendingVoteTerm = term;
            replica.changeState(Replica.State.WAITING, ReplicatedLog.NO_NODE, "it voted");
        } else {
            // If a majority refuses, the next election need not wait for this one to time out.
            startSuspicion(ElectionCause.REFUSED_CANDIDATE, nowNs);
        }
    }

    void onVoteGranted(int member, long term) {
        if (term == campaignTerm) {
            grantedMembers |= Membership.toSet(member);
        }
    }

    /** The member may come back without its disk, and so without its vote. A closed link needs no timeout. */
    void onLinkReset(int member, long nowNs) {
        grantedMembers &= ~Membership.toSet(member);
        if (member == replica.getLeaderIndex()) {
            startSuspicion(ElectionCause.CLOSED_LINK, nowNs);
        }
    }

    /** The leadership has just ended without a suspicion, and this replica may win the next election. */
    void onStepDown(long nowNs) {
        cause = ElectionCause.STEP_DOWN;
        detectionNs = 0;
        suspicionStartNs = nowNs;
    }

    void onHandover(long term, long lastIndex) {
        handoverTerm = term;
        handoverIndex = lastIndex;
    }

    void doWork(long nowNs) {
        if (replica.getLeaderIndex() == ReplicatedLog.NO_NODE) {
            completeVotes(nowNs);
        }
        Replica.State state = replica.getState();
        if (state == Replica.State.FOLLOWING) {
            watchLeader(nowNs);
        } else if (state == Replica.State.WAITING || state == Replica.State.CAMPAIGNING) {
            if (!log.isVoteDurable()) {
                detector.restartTimer(nowNs);
            } else if (nowNs - detector.getDeadlineNs() >= 0) {
                // Members that know different successors would split the vote in every term.
                replica.successorIndex = ReplicatedLog.NO_NODE;
                startSuspicion(ElectionCause.ELECTION_TIMEOUT, nowNs);
            }
        }
        if (replica.getState() == Replica.State.SUSPECTING
                && offersVote()
                && !replica.diskMonitor.isStalled()
                && canWinElection(nowNs)) {
            considerCampaign(nowNs);
        } else {
            majoritySinceNs = NEVER;
        }
    }

    /** Logs the phases of the election that this replica has won, now that its first entry is applied. */
    void logElection(long nowNs) {
        // The first election after a start replaces no leader.
        if (cause != null) {
            wonCounts.put(cause, getWonCount(cause) + 1);
            replica.changeListener.accept(new LeaderChange(
                    replica.getTerm(),
                    cause.getDescription(),
                    new LeaderChange.Phases(detectionNs, agreementNs, electedNs - campaignStartNs, nowNs - electedNs)));
        }
        LOG.info(
                "matcher-{} leads term {}: detection {} us, agreement {} us, vote {} us, first commit {} us; {}",
                config.selfIndex(),
                replica.getTerm(),
                detectionNs / 1000,
                agreementNs / 1000,
                (electedNs - campaignStartNs) / 1000,
                (nowNs - electedNs) / 1000,
                cause == null ? "it has started" : cause.getDescription());
    }

    long getWonCount(ElectionCause electionCause) {
        return wonCounts.getOrDefault(electionCause, 0L);
    }

    private boolean canVote(long term) {
        return gate.canVote(term) && !log.isSuspended();
    }

    /** A vote counts, for this replica or another, only once it is durable. */
    private void completeVotes(long nowNs) {
        long term = replica.getTerm();
        if (term == 0 || !log.isVoteDurable() || log.isSuspended()) {
            return;
        }
        if (pendingVoteTerm == term) {
            pendingVoteTerm = 0;
            replica.outbox.sendVoteGranted(log.getHardState().votedFor(), term);
        } else if (campaignTerm == term
                && replica.membership.isQuorum(grantedMembers | replica.selfSet)
                && leader.tryStartTerm(gate.mustRecordLoss(nowNs), nowNs)) {
            campaignTerm = 0;
            electedNs = nowNs;
            gate.onLeaderLog(term, log.getLastIndex());
        }
    }

    private void watchLeader(long nowNs) {
        if (handoverTerm == replica.getTerm()) {
            handoverTerm = 0;
            if (handoverIndex == log.getLastIndex() && !gate.isClosed() && canVote(replica.getTerm() + 1)) {
                cause = ElectionCause.TRANSFER;
                detectionNs = 0;
                suspicionStartNs = nowNs;
                startCampaign(replica.getTerm() + 1, nowNs);
                return;
            }
        }
        // Joining another member's suspicion a little early makes all reports arrive together.
        long silenceNs = detector.getSilenceNs(nowNs);
        long timeoutNs = detector.getTimeoutNs();
        if (silenceNs >= timeoutNs || (silenceNs >= timeoutNs * 3 / 4 && getOfferingSet(nowNs) != 0)) {
            detector.suspectLeader(replica.getLeaderIndex());
            startSuspicion(ElectionCause.SILENCE, nowNs);
        } else {
            watchLeaderLatency(replica.getPeer(replica.getLeaderIndex()), nowNs);
        }
    }

    /** Covers a leader that cannot hand over, because it receives nothing or its messages are late. */
    private void watchLeaderLatency(Peer leaderPeer, long nowNs) {
        // A restarted replica that lacks entries is no alternative, however cheap it looks.
        isLeaderTooSlow = policy.isLeaderTooSlow(leaderPeer, nowNs)
                && replica.getLastPosition().covers(gate.getRequiredPosition());
        if (isMajorityOffering(nowNs)) {
            TransferReason reason = policy.recordReplacement(leaderPeer, nowNs);
            replica.recordTransfer(reason);
            LOG.info("A majority replaces matcher-{}: {}", leaderPeer.index, reason.getDescription());
            startSuspicion(ElectionCause.SLOW_LEADER, nowNs);
        }
    }

    private void startSuspicion(ElectionCause reason, long nowNs) {
        suspectedTerm = replica.getState() == Replica.State.FOLLOWING ? replica.getTerm() : 0;
        isLeaderTooSlow = false;
        detectionNs = detector.getSilenceNs(nowNs);
        suspicionStartNs = nowNs;
        cause = reason;
        replica.suspectLeader(reason.getDescription());
    }

    private boolean isOffering(Peer peer, long nowNs) {
        return peer.isReachable(nowNs) && peer.offersVote && peer.term == replica.getTerm();
    }

    private int getOfferingSet(long nowNs) {
        int offeringSet = 0;
        for (Peer peer : replica.peers) {
            offeringSet |= isOffering(peer, nowNs) ? Membership.toSet(peer.index) : 0;
        }
        return offeringSet;
    }

    private boolean isMajorityOffering(long nowNs) {
        return offersVote() && replica.membership.isQuorum(getOfferingSet(nowNs) | replica.selfSet);
    }

    /** Counts only the offers of members that would accept this replica's log. */
    private boolean canWinElection(long nowNs) {
        LogPosition last = replica.getLastPosition();
        int offeringSet = replica.selfSet;
        for (Peer peer : replica.peers) {
            // The log of a member that still follows is longer than its Status says.
            if (isOffering(peer, nowNs)
                    && peer.leaderIndex == ReplicatedLog.NO_NODE
                    && peer.hearsThisReplica
                    && last.covers(peer.required)) {
                offeringSet |= Membership.toSet(peer.index);
            }
        }
        return replica.membership.isQuorum(offeringSet) && last.covers(gate.getRequiredPosition());
    }

    /** The best-ranked member campaigns at once. Any other that can win does so after a random delay. */
    private void considerCampaign(long nowNs) {
        long voteDelayNs = replica.getVoteDelayNs();
        if (majoritySinceNs == NEVER) {
            majoritySinceNs = nowNs;
            // A distant member hears of a near one's campaign only a round trip after its own offer.
            long distanceNs = isFitToLead
                    ? 0
                    : Math.min(replica.latency.majorityDelayNs, config.timing().getStallTimeoutNs() / 4);
            long delayNs = detector.getTimeoutNs() + Math.max(voteDelayNs, distanceNs);
            // A member that is far behind waits for the longest delay of the others.
            fallbackDelayNs = (policy.isFarBehind(nowNs) ? 4 : 1) * delayNs + random.nextLong(2 * delayNs);
        }
        boolean isBest = isFitToLead;
        boolean isReportMissing = false;
        for (Peer peer : replica.peers) {
            if (peer.isReachable(nowNs)) {
                isBest &= !(isOffering(peer, nowNs) && outranksThisReplica(peer));
                isReportMissing |=
                        !peer.offersVote && !peer.isRecovering && !peer.isDiskStalled && peer.leaderIndex != peer.index;
            }
        }
        long rankDelayNs = isReportMissing && replica.successorIndex != config.selfIndex()
                ? detector.getTimeoutNs() / 4 + voteDelayNs
                : 0;
        if (nowNs - majoritySinceNs >= (isBest ? rankDelayNs : fallbackDelayNs)) {
            startCampaign(replica.getTerm() + 1, nowNs);
        }
    }

    /** The rank is by log, then by having recovered, then by being the designated successor, then by index. */
    private boolean outranksThisReplica(Peer peer) {
        LogPosition last = replica.getLastPosition();
        boolean winsTie = peer.isRecovering == gate.isClosed()
                ? getTieRank(peer.index) < getTieRank(config.selfIndex())
                : gate.isClosed();
        return peer.isFitToLead
                && peer.last.covers(peer.required)
                && peer.last.covers(last)
                && (!last.covers(peer.last) || winsTie);
    }

    private int getTieRank(int member) {
        return member == replica.successorIndex ? -1 : member;
    }

    private void startCampaign(long term, long nowNs) {
        log.advanceTerm(term);
        log.setVote(config.selfIndex());
        for (Peer peer : replica.peers) {
            replica.outbox.sendVoteRequest(peer.index, term, log.getLastTerm(), log.getLastIndex(), peer.linkEpoch);
        }
        log.flush();
        campaignTerm = term;
        grantedMembers = 0;
        campaignStartNs = nowNs;
        agreementNs = nowNs - suspicionStartNs;
        majoritySinceNs = NEVER;
        detector.startElectionTimer(replica.getVoteDelayNs(), nowNs);
        replica.changeState(Replica.State.CAMPAIGNING, ReplicatedLog.NO_NODE, "it can win an election");
    }
}
