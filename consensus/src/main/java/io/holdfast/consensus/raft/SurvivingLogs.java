package io.holdfast.consensus.raft;

import io.holdfast.consensus.Membership;
import java.util.Arrays;

/**
 * The durable logs that the peers have reported to this process. A forced recovery keeps them also while their members
 * are silent or stalled: only a further command of the operator gives one up.
 */
final class SurvivingLogs {
    private final Replica replica;
    private final LogPosition[] positions;

    /** The members that the operator's command has reached, and that have not reported their log since. */
    private int awaitedSet;

    SurvivingLogs(Replica replica) {
        this.replica = replica;
        positions = new LogPosition[replica.membership.memberCount()];
        Arrays.setAll(positions, _ -> new LogPosition());
    }

    void awaitMembers(int memberSet) {
        awaitedSet = memberSet & replica.membership.getComplement(replica.selfSet);
    }

    void clearPositions() {
        Arrays.stream(positions).forEach(position -> position.set(0, 0));
    }

    void updatePositions(long nowNs) {
        for (Peer peer : replica.peers) {
            if (peer.isReachable(nowNs)) {
                awaitedSet &= ~Membership.toSet(peer.index);
                if (peer.hasUnrecordedLoss) {
                    // The operator has accepted that member's log as it is now, which may be truncated or empty.
                    positions[peer.index].set(0, 0);
                }
                positions[peer.index].raiseTo(peer.durable);
            }
        }
    }

    boolean areAllKnown() {
        return awaitedSet == 0;
    }

    void raiseToLongest(LogPosition target) {
        for (LogPosition position : positions) {
            target.raiseTo(position);
        }
    }

    /** Returns the members whose log is unknown, or longer than {@code availableLog}. */
    int findMissingSet(LogPosition availableLog) {
        int missingSet = awaitedSet;
        for (Peer peer : replica.peers) {
            missingSet |= availableLog.covers(positions[peer.index]) ? 0 : Membership.toSet(peer.index);
        }
        return missingSet;
    }
}
