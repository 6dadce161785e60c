package io.holdfast.consensus.raft;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted replica, whose disk may be old or empty, from breaking a promise that it has forgotten. It may
 * acknowledge entries once it knows the highest term, and votes freely once it has caught up with a leader of that
 * term. Before that it votes only on evidence of what was committed. See journal/recovery-gate.md.
 */
final class RecoveryGate {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryGate.class);

    /** After a long catch-up the gate also waits for the entries that came meanwhile, except for this many. */
    private static final int MAX_RECOVERED_LAG = 1000;

    private final Replica replica;
    private final RaftConfig config;
    private final LogPosition required = new LogPosition();
    private final LogPosition witnessed = new LogPosition();
    private final LogPosition report = new LogPosition();
    private final boolean[] hasWitnessed;
    private int witnessCount;

    private boolean isClosed = true;
    private boolean isTermKnown;
    private boolean isForced;
    private boolean isFirstElection;
    private boolean hasVoteEvidence;
    private long learnedTerm;
    private long minorityHeardNs;
    private long targetTerm;
    private long targetIndex;

    RecoveryGate(Replica replica, long nowNs) {
        this.replica = replica;
        config = replica.config;
        hasWitnessed = new boolean[config.gatewayCount()];
        minorityHeardNs = nowNs;
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isReplacement() {
        return replica.log.getHardState().isReplacement() && !isForced;
    }

    boolean canAcknowledge() {
        return isTermKnown;
    }

    /** Tells whether this replica may vote in {@code term}, for a log that covers {@link #getRequiredPosition}. */
    boolean canVote(long term) {
        // It may have voted in any term up to the one that it learned.
        return term > learnedTerm && (!isClosed || hasVoteEvidence);
    }

    LogPosition getRequiredPosition() {
        if (!isClosed) {
            return replica.getLastPosition();
        }
        required.raiseTo(replica.getLastPosition());
        return required;
    }

    void forceRecovery() {
        if (isClosed) {
            LOG.warn("Recovery is forced: entries that only absent or replaced disks hold are lost");
            isForced = true;
        }
    }

    /** A gateway that has seen no commit may have restarted, and cannot tell what its predecessor saw. */
    void onWitness(int gatewayIndex, long term, long index) {
        if (gatewayIndex < 0 || gatewayIndex >= hasWitnessed.length) {
            return;
        }
        witnessed.raiseTo(report.set(term, index));
        if (hasWitnessed[gatewayIndex] != (term > 0)) {
            hasWitnessed[gatewayIndex] = term > 0;
            witnessCount += term > 0 ? 1 : -1;
        }
    }

    /** Notes the end of a leader's log, which includes every entry that this replica can have acknowledged before. */
    void onLeaderLog(long term, long lastIndex) {
        targetIndex = term == targetTerm ? Math.max(targetIndex, lastIndex - MAX_RECOVERED_LAG) : lastIndex;
        targetTerm = term;
    }

    /** Opens the gate once the current leader's log is durable and applied up to the noted end. */
    void onProgress(long confirmedIndex) {
        if (isClosed && targetTerm == replica.getTerm() && targetTerm > 0 && confirmedIndex >= targetIndex) {
            isClosed = false;
            isForced = false;
            replica.log.setReplacement(false);
            LOG.info(
                    "matcher-{} has recovered up to entry {} in term {}",
                    config.selfIndex(),
                    confirmedIndex,
                    targetTerm);
        }
    }

    /** Starts over as a replacement, after the replica has lost its data. */
    void close() {
        isClosed = true;
        isTermKnown = false;
        isForced = false;
        isFirstElection = false;
        hasVoteEvidence = false;
        targetTerm = 0;
        replica.log.setReplacement(true);
    }

    void doWork(long nowNs) {
        if (!isClosed) {
            return;
        }
        int heardCount = 1;
        int formattedCount = isReplacement() ? 0 : 1;
        int recoveredCount = 0;
        required.set(replica.log.getLastTerm(), replica.log.getLastIndex());
        for (Peer peer : replica.peers) {
            if (peer.isHeard(nowNs)) {
                heardCount++;
                recoveredCount += peer.isGated ? 0 : 1;
                if (!peer.isReplacement) {
                    formattedCount++;
                    required.raiseTo(peer.last);
                }
            }
        }
        if (!isForced) {
            required.raiseTo(witnessed);
        }
        boolean hasRecoveredMajority = recoveredCount >= config.getMajority();
        boolean hasEvidence = hasPartialEvidence(formattedCount, recoveredCount, nowNs)
                || isForced
                || heardCount == config.getMemberCount();
        hasVoteEvidence = hasEvidence && !hasRecoveredMajority && !isReplacement();
        if (!isTermKnown && (hasEvidence || hasRecoveredMajority)) {
            replica.observeTerm(witnessed.getTerm(), nowNs);
            learnedTerm = replica.getTerm();
            isTermKnown = true;
        }
    }

    /** Decides whether a majority of formatted disks may proceed although members are absent. */
    private boolean hasPartialEvidence(int formattedCount, int recoveredCount, long nowNs) {
        if (isReplacement() || formattedCount < config.getMajority()) {
            minorityHeardNs = nowNs;
            return false;
        }
        if (witnessCount > 0 && witnessCount == hasWitnessed.length) {
            return true;
        }
        if (nowNs - minorityHeardNs < config.timing().getAbsenceTimeoutNs()) {
            return false;
        }
        isFirstElection |= required.getIndex() == 0;
        // With three members, this disk and the absent one may be the only copies. That risk is accepted only if the
        // other member has restarted too, so that a majority has failed.
        boolean survivesOldDisk = formattedCount > config.getMajority();
        return isFirstElection
                || (formattedCount >= config.getMemberCount() - 1 && (survivesOldDisk || recoveredCount == 0));
    }
}
