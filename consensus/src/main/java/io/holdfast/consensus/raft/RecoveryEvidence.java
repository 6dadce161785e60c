package io.holdfast.consensus.raft;

import io.holdfast.consensus.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Finds a log position that covers every entry which a restarted replica may have forgotten. The longest log present is
 * one if the intact disks present are a quorum even without those that may be old. See journal/recovery-gate.md.
 */
final class RecoveryEvidence {
    /** Exceeds the terms that absent members can have won, with forgotten votes, before any gateway saw a commit. */
    static final int FENCE_TERM_STEP = 1000;

    private static final String FORCE_ADVICE =
            "run `holdfast force-recovery --accept-data-loss` to give up what only the other disks hold";

    private final Replica replica;
    private final Membership membership;
    private final ClientWitnesses witnesses;
    private final LogPosition longestLog = new LogPosition();
    private int absentSet;
    private int intactSet;
    private int restartedCount;
    private long quorumSinceNs;
    private long fenceTerm;

    RecoveryEvidence(Replica replica, ClientWitnesses witnesses, long nowNs) {
        this.replica = replica;
        this.witnesses = witnesses;
        membership = replica.membership;
        quorumSinceNs = nowNs;
    }

    /** Returns the position, which the next call overwrites, or null if the members present prove none. */
    @Nullable
    LogPosition findPosition(boolean isReplacement, boolean isForced, long nowNs) {
        classifyMembers(isReplacement, nowNs);
        if (isForced) {
            if (absentSet != 0 && !hasLeader(nowNs)) {
                raiseFence(nowNs);
            }
            return longestLog;
        }
        if (!membership.isQuorum(intactSet)) {
            quorumSinceNs = nowNs;
            return null;
        }
        boolean hasTimedOut = nowNs - quorumSinceNs >= replica.config.timing().getAbsenceTimeoutNs();
        if (membership.isQuorumWithout(intactSet, getAssumedOldDiskCount(hasTimedOut))) {
            return longestLog;
        }
        // A fence deposes the leader, so the other links get time to open if there is one.
        if (witnesses.areAllRegistered() && (hasTimedOut || !hasLeader(nowNs))) {
            raiseFence(nowNs);
        }
        return null;
    }

    /** Returns what the last {@link #findPosition} lacked, as advice to an operator. */
    String describeMissingEvidence() {
        String absent = Membership.formatSet(absentSet);
        int lostSet = membership.getComplement(intactSet | absentSet);
        if (!membership.isQuorum(intactSet | absentSet)) {
            return "A majority has lost log data (" + Membership.formatSet(lostSet) + "): restore those disks, or "
                    + FORCE_ADVICE + ".";
        }
        String cause = "Too few matchers with an intact log are reachable";
        if (!hasLogCovering(witnesses.getPosition())) {
            cause = "A gateway has seen entry " + witnesses.getPosition().getIndex() + ", which no usable log holds";
        } else if (membership.isQuorum(intactSet)) {
            cause = "A restarted matcher's disk may be old, and not every gateway can rule that out (restarted or "
                    + "unreachable: " + witnesses.formatUnfenced(fenceTerm) + ")";
        }
        return cause + ": " + (absentSet == 0 ? "" : "start or repair " + absent + ", or ") + FORCE_ADVICE + ".";
    }

    boolean hasLogCovering(LogPosition position) {
        return longestLog.covers(position) || replica.getLastPosition().covers(position);
    }

    /** Moves, once, past the terms of the absent members, so that their logs can win no later election. */
    private void raiseFence(long nowNs) {
        if (fenceTerm == 0) {
            fenceTerm = replica.getTerm() + FENCE_TERM_STEP;
            replica.observeTerm(fenceTerm, nowNs);
        }
    }

    private int getAssumedOldDiskCount(boolean hasTimedOut) {
        if (absentSet == 0 || (fenceTerm > 0 && witnesses.haveAllFenced(fenceTerm))) {
            return 0;
        }
        if (!hasTimedOut) {
            return restartedCount;
        }
        boolean isNewCluster =
                longestLog.getIndex() == 0 && witnesses.getPosition().getIndex() == 0;
        return isNewCluster ? 0 : Math.min(restartedCount, membership.getToleratedOldDiskCount());
    }

    private void classifyMembers(boolean isReplacement, long nowNs) {
        longestLog.set(replica.log.getLastTerm(), replica.log.getLastIndex());
        for (Peer peer : replica.peers) {
            // No candidate can be required to match a member that cannot win an election itself.
            if (peer.isHeard(nowNs) && !peer.isDiskStalled && membership.isQuorum(peer.heardSet)) {
                longestLog.raiseTo(peer.last);
            }
        }
        absentSet = 0;
        intactSet = isReplacement ? 0 : replica.selfSet;
        restartedCount = isReplacement ? 0 : 1;
        for (Peer peer : replica.peers) {
            if (!peer.isHeard(nowNs) || !(peer.isReplacement || longestLog.covers(peer.durable))) {
                absentSet |= Membership.toSet(peer.index);
            } else if (!peer.isReplacement) {
                intactSet |= Membership.toSet(peer.index);
                restartedCount += peer.isGated ? 1 : 0;
            }
        }
    }

    private boolean hasLeader(long nowNs) {
        boolean hasLeader = false;
        for (Peer peer : replica.peers) {
            hasLeader |= peer.isHeard(nowNs) && membership.isMember(peer.leaderIndex);
        }
        return hasLeader;
    }
}
