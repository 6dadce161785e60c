package io.holdfast.consensus.recovery;

import io.holdfast.consensus.LogPosition;
import io.holdfast.platform.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Finds a log position that covers every entry which a restarted replica may have forgotten. The longest log present is
 * one if the intact disks present are a quorum even without those that may be stale. See journal/decisions/recovery-gate.md.
 */
final class RecoveryEvidence {
    /** Exceeds the terms that absent members can have won, with forgotten votes, before any gateway saw a commit. */
    private static final int FENCE_TERM_STEP = 1000;

    /** A fence costs a serving leader an election, so links that are merely slow to open get this long. */
    private static final long MAX_EXCLUSION_NS = 5_000_000_000L;

    /** What is known of this replica's own disk. */
    enum OwnDisk {
        LOST,
        POSSIBLY_STALE,
        /** An operator has stated that it was not restored. */
        CONFIRMED,
        /** An operator has accepted the loss of all that the disks present lack. */
        FORCED
    }

    private static final String FORCE_ADVICE =
            "run `holdfast force-recovery --accept-data-loss` to give up what only the other disks hold";

    private static final String CONFIRM_ADVICE = "run `holdfast confirm-disks` if no disk was restored from a backup";

    private final LocalReplica replica;

    private final ClientWitnesses witnesses;
    private final LogPosition longestLog = new LogPosition();
    private Membership membership;
    private int absentSet;
    private int intactSet;
    private int restartedCount;
    private int unconfirmedCount;
    private long quorumSinceNs;
    private long blockedSinceNs;
    private long appliedIndex;
    private long fenceTerm;

    RecoveryEvidence(LocalReplica replica, ClientWitnesses witnesses, long nowNs) {
        this.replica = replica;
        this.witnesses = witnesses;
        membership = replica.getMembership();
        quorumSinceNs = nowNs;
        blockedSinceNs = nowNs;
    }

    /** Returns the position, which the next call overwrites, or null if the members present prove none. */
    @Nullable
    LogPosition findPosition(OwnDisk ownDisk, long nowNs) {
        classifyMembers(ownDisk, nowNs);
        boolean hasLeader = hasLeader(nowNs);
        if (ownDisk == OwnDisk.FORCED) {
            // The disk of a member that is present as a replacement may still exist, as an absent member's does.
            if (!hasLeader) {
                raiseFence();
            }
            return longestLog;
        }
        boolean isQuorum = membership.isQuorum(intactSet);
        quorumSinceNs = isQuorum ? quorumSinceNs : nowNs;
        blockedSinceNs = checkProgress(hasLeader, nowNs) || !isQuorum ? nowNs : blockedSinceNs;
        return membership.isQuorumWithout(intactSet, getAssumedStaleDiskCount(nowNs)) ? longestLog : null;
    }

    /** Turns to the gateways after {@link #findPosition} has failed, unless their fence could depose a serving leader. */
    void fenceUnlessServed(long nowNs) {
        if (membership.isQuorum(intactSet)
                && witnesses.areAllRegistered()
                && (hasTimedOut(blockedSinceNs, nowNs) || !(hasLeader(nowNs) || isLinkPending(nowNs)))) {
            raiseFence();
        }
    }

    /** Fences a leader that commits with members which this replica cannot count, since that may last for ever. */
    void fenceIfExcluded(long nowNs) {
        if (witnesses.areAllRegistered() && nowNs - quorumSinceNs >= MAX_EXCLUSION_NS) {
            raiseFence();
        }
    }

    /** Returns what the last {@link #findPosition} lacked, as advice to an operator. */
    String describeMissingEvidence() {
        int lostSet = membership.getComplement(intactSet | absentSet);
        if (!membership.isQuorum(intactSet | absentSet)) {
            return "A majority has lost log data (" + Membership.formatSet(lostSet) + "): restore those disks, or "
                    + FORCE_ADVICE + ".";
        }
        String remedies = (absentSet == 0 ? "" : "start or repair " + Membership.formatSet(absentSet) + ", or ")
                + (lostSet == 0 ? "" : "start " + Membership.formatSet(lostSet) + " on the original disk, or ");
        if (fenceTerm == 0 && membership.isQuorum(intactSet) && witnesses.areAllRegistered()) {
            return "A restarted matcher's disk may be old. It will ask the gateways within 5 s.";
        }
        if (!hasLogCovering(witnesses.getPosition())) {
            return "A gateway has seen entry " + witnesses.getPosition().getIndex() + ", which no usable log holds: "
                    + remedies + FORCE_ADVICE + ".";
        }
        if (membership.isQuorum(intactSet)) {
            return "A restarted matcher's disk may be old, and not every gateway can rule that out (restarted or "
                    + "unreachable: " + witnesses.formatUnfenced(fenceTerm) + "): " + remedies + CONFIRM_ADVICE
                    + ", or " + FORCE_ADVICE + ".";
        }
        return "Too few matchers with an intact log are reachable: " + remedies + FORCE_ADVICE + ".";
    }

    /** Returns which of {@code survivingLogs} a forced recovery waits for, as advice to an operator, or null. */
    @Nullable
    String describeMissingLogs(SurvivingLogs survivingLogs) {
        int missingSet = survivingLogs.findMissingSet(longestLog);
        return missingSet == 0
                ? null
                : "The forced recovery waits for the log of " + Membership.formatSet(missingSet)
                        + ": start or repair that, or stop it and again " + FORCE_ADVICE + ".";
    }

    boolean hasLogCovering(LogPosition position) {
        return longestLog.covers(position) || replica.getLastPosition().covers(position);
    }

    /** Moves, once, past the terms of the absent members, so that their logs can win no later election. */
    private void raiseFence() {
        if (fenceTerm == 0) {
            fenceTerm = replica.getTerm() + FENCE_TERM_STEP;
            replica.observeFence(fenceTerm);
        }
    }

    private int getAssumedStaleDiskCount(long nowNs) {
        // A replacement proves nothing about its earlier disk, which may be merely unmounted. A retired member's holds
        // nothing that the others lack.
        if (membership.getComplement(intactSet) == 0 || (fenceTerm > 0 && witnesses.haveAllFenced(fenceTerm))) {
            return 0;
        }
        if (!hasTimedOut(quorumSinceNs, nowNs)) {
            return restartedCount;
        }
        // Empty logs are no exception: a disk that is restored to its just-formatted state looks new.
        return Math.min(unconfirmedCount, membership.getToleratedStaleDiskCount());
    }

    private boolean hasTimedOut(long sinceNs, long nowNs) {
        return nowNs - sinceNs >= replica.getAbsenceTimeoutNs();
    }

    /** Tells whether the peers have applied an entry since the last call, or have a leader and nothing to apply. */
    private boolean checkProgress(boolean hasLeader, long nowNs) {
        long previousIndex = appliedIndex;
        long lastIndex = 0;
        for (PeerStatus peer : replica.getPeers()) {
            if (peer.isReachable(nowNs)) {
                appliedIndex = Math.max(appliedIndex, peer.getAppliedIndex());
                lastIndex = Math.max(lastIndex, peer.getLastPosition().getIndex());
            }
        }
        return appliedIndex > previousIndex || (hasLeader && appliedIndex >= lastIndex);
    }

    /** Tells whether a peer hears a member that this replica does not hear yet. */
    private boolean isLinkPending(long nowNs) {
        int runningSet = 0;
        for (PeerStatus peer : replica.getPeers()) {
            runningSet |= peer.isReachable(nowNs) ? peer.getReachableSet() : 0;
        }
        return (runningSet & ~replica.getReachableSet(nowNs)) != 0;
    }

    private void classifyMembers(OwnDisk ownDisk, long nowNs) {
        membership = replica.getMembership();
        longestLog.set(replica.getLog().getLastTerm(), replica.getLog().getLastIndex());
        for (PeerStatus peer : replica.getPeers()) {
            // No candidate can be required to match a member that cannot win an election itself.
            if (peer.isReachable(nowNs) && !peer.isDiskStalled() && membership.isQuorum(peer.getReachableSet())) {
                longestLog.raiseTo(peer.getLastPosition());
            }
        }
        absentSet = 0;
        intactSet = ownDisk == OwnDisk.LOST ? 0 : Membership.toSet(replica.getIndex());
        restartedCount = ownDisk == OwnDisk.LOST ? 0 : 1;
        unconfirmedCount = ownDisk == OwnDisk.POSSIBLY_STALE ? 1 : 0;
        for (PeerStatus peer : replica.getPeers()) {
            if (!peer.isReachable(nowNs) || !(peer.isReplacement() || longestLog.covers(peer.getDurablePosition()))) {
                absentSet |= Membership.toSet(peer.getIndex()) & ~membership.retiredSet();
            } else if (!peer.isReplacement()) {
                intactSet |= Membership.toSet(peer.getIndex());
                restartedCount += peer.isRecovering() ? 1 : 0;
                unconfirmedCount += peer.isRecovering() && !peer.isDiskConfirmed() ? 1 : 0;
            }
        }
    }

    private boolean hasLeader(long nowNs) {
        boolean hasLeader = false;
        for (PeerStatus peer : replica.getPeers()) {
            hasLeader |= peer.isReachable(nowNs) && membership.isMember(peer.getLeaderIndex());
        }
        return hasLeader;
    }
}
