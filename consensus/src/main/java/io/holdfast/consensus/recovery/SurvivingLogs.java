package io.holdfast.consensus.recovery;

import io.holdfast.consensus.LogPosition;
import io.holdfast.platform.Membership;
import java.util.Arrays;

/**
 * The durable logs that the peers have reported to this process. A forced recovery keeps them also while their members
 * are silent or stalled: only a further command of the operator gives one up.
 */
final class SurvivingLogs {
    private final LocalReplica replica;
    private final LogPosition[] positions;

    /** The members that the operator's command has reached, and that have not reported their log since. */
    private int awaitedSet;

    SurvivingLogs(LocalReplica replica) {
        this.replica = replica;
        positions = new LogPosition[replica.getMembership().memberCount()];
        Arrays.setAll(positions, _ -> new LogPosition());
    }

    void awaitMembers(int memberSet) {
        awaitedSet = memberSet & replica.getMembership().getComplement(Membership.toSet(replica.getIndex()));
    }

    void clearPositions() {
        Arrays.stream(positions).forEach(position -> position.set(0, 0));
    }

    void updatePositions(long nowNs) {
        for (PeerStatus peer : replica.getPeers()) {
            if (peer.isReachable(nowNs)) {
                awaitedSet &= ~Membership.toSet(peer.getIndex());
                if (peer.hasUnrecordedLoss()) {
                    // The operator has accepted that member's log as it is now, which may be truncated or empty.
                    positions[peer.getIndex()].set(0, 0);
                }
                positions[peer.getIndex()].raiseTo(peer.getDurablePosition());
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
        for (PeerStatus peer : replica.getPeers()) {
            missingSet |= availableLog.covers(positions[peer.getIndex()]) ? 0 : Membership.toSet(peer.getIndex());
        }
        return missingSet;
    }
}
