package io.holdfast.consensus.leadership;

import org.jspecify.annotations.Nullable;

/**
 * Returns the leadership to a site with gateways, which saves their orders a round trip between sites. That gain is below the
 * hysteresis, so {@link LatencyComparator} does not act on it. See journal/decisions/sites.md.
 */
final class SitePreference {
    private final ReplicaView replica;
    private final Hysteresis hysteresis;
    private long unsuitableNs;

    SitePreference(ReplicaView replica, Hysteresis hysteresis, long nowNs) {
        this.replica = replica;
        this.hysteresis = hysteresis;
        unsuitableNs = nowNs;
    }

    /** Tells a leader whether to transfer to {@code successor}. The back-off damps an exchange with the latency rule. */
    boolean checkTransfer(@Nullable MemberView successor, long nowNs) {
        if (successor == null || replica.isTransferring() || !isSuitable(successor, nowNs)) {
            unsuitableNs = nowNs;
            return false;
        }
        return nowNs - Math.max(unsuitableNs, replica.getTermStartNs())
                >= replica.getTiming().getStallTimeoutNs() + hysteresis.getBackoffNs(nowNs);
    }

    /** No other rule may have a reason to transfer the leadership back. */
    private boolean isSuitable(MemberView successor, long nowNs) {
        return !replica.isPreferredLeader(replica.getIndex())
                && replica.isPreferredLeader(successor.getIndex())
                && successor.getClientCount() >= replica.getClientCount()
                && successor.getReachedMemberCount() >= replica.countReachedMembers(nowNs)
                && !successor.isSnapshotDue()
                && !successor.isWritingSnapshot()
                && LatencyEstimate.computeExcessNs(
                                replica.getLatencyNs(successor, nowNs),
                                replica.getLatency().getTotalNs())
                        <= replica.getTiming().getBaseTimeoutNs();
    }
}
