package io.holdfast.consensus.leadership;

import io.holdfast.consensus.TransferReason;

/** The terms of an order's estimated latency under one member's leadership. */
public interface LatencyEstimate {
    /** Returns the longest round trip to a reachable gateway. */
    long getGatewayDelayNs();

    /** Returns the round trip and the write of the last member that a majority needs. */
    long getMajorityDelayNs();

    /** Returns the delay of the member's own disk, which its state machine shares with the log. */
    long getDiskDelayNs();

    long getApplyDelayNs();

    /** Returns the recent part of the time in which the state machine had an entry to apply. */
    int getUtilizationPercent();

    /** Returns when the disk was last seen to be slow. */
    long getSlowDiskSeenNs();

    default long getTotalNs() {
        return getGatewayDelayNs() + Math.max(getMajorityDelayNs(), getDiskDelayNs()) + getApplyDelayNs();
    }

    /** Returns the part that the network does not cause. */
    default long getLocalNs() {
        return getDiskDelayNs() + getApplyDelayNs();
    }

    /** Returns the term by which this estimate exceeds {@code other} most. */
    default TransferReason findLargestExcess(LatencyEstimate other) {
        long gatewayNs = getGatewayDelayNs() - other.getGatewayDelayNs();
        long majorityNs = getMajorityDelayNs() - other.getMajorityDelayNs();
        long diskNs = getDiskDelayNs() - other.getDiskDelayNs();
        long applyNs = getApplyDelayNs() - other.getApplyDelayNs();
        if (Math.max(gatewayNs, majorityNs) >= Math.max(diskNs, applyNs)) {
            return gatewayNs > majorityNs ? TransferReason.GATEWAY_DELAY : TransferReason.MAJORITY_DELAY;
        }
        return diskNs > applyNs ? TransferReason.DISK_DELAY : TransferReason.APPLY_DELAY;
    }

    /**
     * Returns by how much {@code delayNs} exceeds twice {@code otherDelayNs}, or the negative of the reverse. A smaller
     * ratio counts as 0, because two members measure a stall that they share at different times.
     */
    static long computeExcessNs(long delayNs, long otherDelayNs) {
        return Math.max(0, delayNs - 2 * otherDelayNs) - Math.max(0, otherDelayNs - 2 * delayNs);
    }
}
