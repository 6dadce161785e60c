package io.holdfast.consensus.raft;

import io.holdfast.consensus.raft.RecoveryEvidence.OwnDisk;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted replica, whose disk may be old, damaged or empty, from breaking a promise that it has forgotten. It
 * neither acknowledges nor votes until it has {@link RecoveryEvidence}, and then votes as if its log reached that far.
 * The gate opens once it has caught up with a leader.
 */
final class RecoveryGate {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryGate.class);

    /** After a long catch-up the gate also waits for the entries that came meanwhile, except for this many. */
    private static final int MAX_RECOVERED_LAG = 1000;

    /** A gateway that a forced recovery stops is linked for less than this afterwards. */
    private static final long MIN_SERVICE_TIME_NS = 5_000_000_000L;

    private final Replica replica;
    private final ClientWitnesses witnesses;
    private final RecoveryEvidence evidence;
    private final SurvivingLogs survivingLogs;
    private final LogPosition proven = new LogPosition();
    private final LogPosition required = new LogPosition();
    /** The commands that are known to precede {@link #lossTerm}. */
    private final Set<Long> recordedCommandIds = new HashSet<>();

    private boolean isClosed = true;
    private boolean hasEvidence;
    private boolean isForced;
    private boolean hasBeenForced;
    private long lastUnservedNs;
    private boolean hasUnrecordedLoss;
    private long forceCommandId;
    /** The first term with a leader after the forced recovery, or 0. A log that reaches it has the entry of that loss. */
    private long lossTerm;

    private boolean isDiskConfirmed;
    private long learnedTerm;
    private long targetTerm;
    private long targetIndex;

    RecoveryGate(Replica replica, ClientWitnesses witnesses, long nowNs) {
        this.replica = replica;
        this.witnesses = witnesses;
        evidence = new RecoveryEvidence(replica, witnesses, nowNs);
        survivingLogs = new SurvivingLogs(replica);
    }

    boolean isClosed() {
        return isClosed;
    }

    boolean isReplacement() {
        return replica.log.getHardState().isReplacement() && !isForced;
    }

    boolean canAcknowledge() {
        return hasEvidence;
    }

    /** Tells whether this replica may vote in {@code term}, for a log that covers {@link #getRequiredPosition}. */
    boolean canVote(long term) {
        // It may have voted in any term up to the one that it learned.
        return hasEvidence && term > learnedTerm && (!isForced || survivingLogs.areAllKnown());
    }

    LogPosition getRequiredPosition() {
        if (!isClosed) {
            return replica.getLastPosition();
        }
        required.set(proven.getTerm(), proven.getIndex()).raiseTo(replica.getLastPosition());
        if (isForced) {
            survivingLogs.raiseToLongest(required);
        } else {
            required.raiseTo(witnesses.getPosition());
        }
        return required;
    }

    /** Takes an operator's statement that the disk of this process was not restored. */
    void confirmDisk() {
        isDiskConfirmed = true;
    }

    boolean isDiskConfirmed() {
        return isDiskConfirmed;
    }

    void forceRecovery(int reachedSet, long commandId) {
        if (isClosed) {
            LOG.warn("Recovery is forced: entries that only absent or replaced disks hold are lost");
            if (isForced) {
                survivingLogs.clearPositions();
            }
            survivingLogs.awaitMembers(reachedSet);
            isForced = true;
            hasBeenForced = true;
            hasUnrecordedLoss = true;
            forceCommandId = commandId;
            lossTerm = 0;
        }
    }

    long getForceCommandId() {
        return forceCommandId;
    }

    /** Tells whether this process has been through a forced recovery, and has served no gateway since. */
    boolean hasBeenForced() {
        return hasBeenForced;
    }

    boolean hasUnrecordedLoss() {
        return hasUnrecordedLoss;
    }

    /** Tells whether a leader that is elected now may lack committed entries, and every member present can record that. */
    boolean mustRecordLoss(long nowNs) {
        boolean isElectionForced = hasUnrecordedLoss && !isLossInLog(forceCommandId);
        for (Peer peer : replica.peers) {
            if (peer.isReachable(nowNs) && !peer.canRecordLoss) {
                return false;
            }
            isElectionForced |= peer.isReachable(nowNs) && peer.hasUnrecordedLoss && !isLossInLog(peer.forceCommandId);
        }
        return isElectionForced;
    }

    /** Notes the end of a leader's log, which includes every entry that this replica can have acknowledged before. */
    void onLeaderLog(long term, long lastIndex) {
        targetIndex = term == targetTerm ? Math.max(targetIndex, lastIndex - MAX_RECOVERED_LAG) : lastIndex;
        targetTerm = term;
        if (lossTerm == 0 && hasUnrecordedLoss) {
            lossTerm = term;
            recordedCommandIds.clear();
            recordedCommandIds.add(forceCommandId);
            for (Peer peer : replica.peers) {
                recordedCommandIds.add(peer.forceCommandId);
            }
        }
    }

    /** Opens the gate once the current leader's log is durable and applied up to the noted end. */
    void onProgress(long confirmedIndex) {
        if (isClosed && targetTerm == replica.getTerm() && targetTerm > 0 && confirmedIndex >= targetIndex) {
            isClosed = false;
            isForced = false;
            hasUnrecordedLoss = false;
            replica.log.setReplacement(false);
            LOG.info(
                    "matcher-{} has recovered up to entry {} in term {}",
                    replica.config.selfIndex(),
                    confirmedIndex,
                    targetTerm);
        }
    }

    /** Evidence stays valid when its members leave. Later evidence replaces it, since it may require less. */
    void doWork(long nowNs) {
        if (isClosed || replica.clientCount == 0) {
            lastUnservedNs = nowNs;
        } else if (nowNs - lastUnservedNs >= MIN_SERVICE_TIME_NS) {
            hasBeenForced = false;
        }
        if (!isClosed) {
            return;
        }
        for (Peer peer : replica.peers) {
            // Otherwise each election during a long catch-up would record the loss again.
            hasUnrecordedLoss &= !(targetTerm > 0
                    && targetTerm == replica.getTerm()
                    && peer.index == replica.getLeaderIndex()
                    && peer.term == targetTerm
                    && peer.appliedIndex >= targetIndex);
        }
        survivingLogs.updatePositions(nowNs);
        LogPosition position = evidence.findPosition(classifyOwnDisk(), nowNs);
        if (position == null) {
            if (!hasEvidence) {
                evidence.fenceIfExcluded(nowNs);
            }
            if (!hasEvidence || !evidence.hasLogCovering(proven)) {
                evidence.fenceUnlessServed(nowNs);
            }
            return;
        }
        proven.set(position.getTerm(), position.getIndex());
        if (!hasEvidence) {
            hasEvidence = true;
            learnedTerm = replica.getTerm();
        }
    }

    /** Returns what keeps this replica from voting for any member present, or null. */
    @Nullable
    String findWaitReason() {
        if (isForced) {
            return evidence.describeMissingLogs(survivingLogs);
        }
        return !isClosed || (hasEvidence && evidence.hasLogCovering(getRequiredPosition()))
                ? null
                : evidence.describeMissingEvidence();
    }

    private boolean isLossInLog(long commandId) {
        return commandId > 0
                && recordedCommandIds.contains(commandId)
                && lossTerm > 0
                && replica.log.getLastTerm() >= lossTerm;
    }

    private OwnDisk classifyOwnDisk() {
        if (isForced) {
            return OwnDisk.FORCED;
        }
        if (isReplacement()) {
            return OwnDisk.LOST;
        }
        return isDiskConfirmed ? OwnDisk.CONFIRMED : OwnDisk.POSSIBLY_OLD;
    }
}
