package io.holdfast.consensus.recovery;

import io.holdfast.consensus.LogPosition;
import io.holdfast.consensus.recovery.RecoveryEvidence.OwnDisk;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a restarted replica, whose disk may be stale, damaged or empty, from breaking a promise that it has forgotten. It
 * neither acknowledges nor votes until it has {@link RecoveryEvidence}, and then votes as if its log reached that far.
 * The gate opens once it has caught up with a leader.
 */
public final class RecoveryGate {
    private static final Logger LOG = LoggerFactory.getLogger(RecoveryGate.class);

    /** After a long catch-up the gate also waits for the entries that came meanwhile, except for this many. */
    private static final int MAX_RECOVERED_LAG = 1000;

    /** A gateway that a forced recovery stops is linked for less than this afterwards. */
    private static final long MIN_SERVICE_TIME_NS = 5_000_000_000L;

    private final LocalReplica replica;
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

    public RecoveryGate(LocalReplica replica, ClientWitnesses witnesses, long nowNs) {
        this.replica = replica;
        this.witnesses = witnesses;
        evidence = new RecoveryEvidence(replica, witnesses, nowNs);
        survivingLogs = new SurvivingLogs(replica);
    }

    public boolean isClosed() {
        return isClosed;
    }

    public boolean isReplacement() {
        return replica.getLog().getHardState().isReplacement() && !isForced;
    }

    public boolean canAcknowledge() {
        return hasEvidence;
    }

    /** Tells whether this replica may vote in {@code term}, for a log that covers {@link #getRequiredPosition}. */
    public boolean canVote(long term) {
        // It may have voted in any term up to the one that it learned.
        return hasEvidence && term > learnedTerm && (!isForced || survivingLogs.areAllKnown());
    }

    public LogPosition getRequiredPosition() {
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
    public void confirmDisk() {
        isDiskConfirmed = true;
    }

    public boolean isDiskConfirmed() {
        return isDiskConfirmed;
    }

    public void forceRecovery(int reachedSet, long commandId) {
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

    /** Notes a forced recovery that needed no gate opened, because old disks had elected a leader. */
    public void onRecoveryThroughLeader() {
        hasBeenForced = true;
    }

    public long getForceCommandId() {
        return forceCommandId;
    }

    /** Tells whether this process has been through a forced recovery, and has served no gateway since. */
    public boolean hasBeenForced() {
        return hasBeenForced;
    }

    public boolean hasUnrecordedLoss() {
        return hasUnrecordedLoss;
    }

    /** Tells whether a leader that is elected now may lack committed entries. */
    public boolean mustRecordLoss(long nowNs) {
        boolean isElectionForced = hasUnrecordedLoss && !isLossInLog(forceCommandId);
        for (PeerStatus peer : replica.getPeers()) {

            isElectionForced |=
                    peer.isReachable(nowNs) && peer.hasUnrecordedLoss() && !isLossInLog(peer.getForceCommandId());
        }
        return isElectionForced;
    }

    /** Notes the end of a leader's log, which includes every entry that this replica can have acknowledged before. */
    public void onLeaderLog(long term, long lastIndex) {
        targetIndex = term == targetTerm ? Math.max(targetIndex, lastIndex - MAX_RECOVERED_LAG) : lastIndex;
        targetTerm = term;
        if (lossTerm == 0 && hasUnrecordedLoss) {
            lossTerm = term;
            recordedCommandIds.clear();
            recordedCommandIds.add(forceCommandId);
            for (PeerStatus peer : replica.getPeers()) {
                recordedCommandIds.add(peer.getForceCommandId());
            }
        }
    }

    /** Opens the gate once the current leader's log is durable and applied up to the noted end. */
    public void onProgress(long confirmedIndex) {
        if (isClosed && targetTerm == replica.getTerm() && targetTerm > 0 && confirmedIndex >= targetIndex) {
            isClosed = false;
            isForced = false;
            hasUnrecordedLoss = false;
            replica.getLog().setReplacement(false);
            LOG.info(
                    "matcher-{} has recovered up to entry {} in term {}",
                    replica.getIndex(),
                    confirmedIndex,
                    targetTerm);
        }
    }

    /** Evidence stays valid when its members leave. Later evidence replaces it, since it may require less. */
    public void doWork(long nowNs) {
        if (isClosed || replica.getClientCount() == 0) {
            lastUnservedNs = nowNs;
        } else if (nowNs - lastUnservedNs >= MIN_SERVICE_TIME_NS) {
            hasBeenForced = false;
        }
        if (!isClosed) {
            return;
        }
        for (PeerStatus peer : replica.getPeers()) {
            // Otherwise each election during a long catch-up would record the loss again.
            hasUnrecordedLoss &= !(targetTerm > 0
                    && targetTerm == replica.getTerm()
                    && peer.getIndex() == replica.getLeaderIndex()
                    && peer.getTerm() == targetTerm
                    && peer.getAppliedIndex() >= targetIndex);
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
    public @Nullable String findWaitReason() {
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
                && replica.getLog().getLastTerm() >= lossTerm;
    }

    private OwnDisk classifyOwnDisk() {
        if (isForced) {
            return OwnDisk.FORCED;
        }
        if (isReplacement()) {
            return OwnDisk.LOST;
        }
        return isDiskConfirmed ? OwnDisk.CONFIRMED : OwnDisk.POSSIBLY_STALE;
    }
}
