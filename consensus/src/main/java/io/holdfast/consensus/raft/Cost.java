package io.holdfast.consensus.raft;

import io.holdfast.consensus.HandoverReason;

/** The terms of an order's estimated wait under one member's leadership. Mutable, so that an update allocates nothing. */
final class Cost {
    /** The longest round trip to a reachable gateway. */
    long gatewayDelayNs;

    /** The round trip and the write of the last member that a majority needs. */
    long majorityDelayNs;

    /** The member's own disk, which its state machine shares with the log. */
    long diskDelayNs;

    long applyDelayNs;

    /** When {@link #diskDelayNs} was last seen to be slow. */
    long slowDiskSeenNs = Long.MIN_VALUE;

    long getTotalNs() {
        return gatewayDelayNs + Math.max(majorityDelayNs, diskDelayNs) + applyDelayNs;
    }

    /** Returns the part that the network does not cause. */
    long getLocalNs() {
        return diskDelayNs + applyDelayNs;
    }

    void clear() {
        gatewayDelayNs = 0;
        majorityDelayNs = 0;
        diskDelayNs = 0;
        applyDelayNs = 0;
    }

    /** Returns the term by which this cost exceeds {@code other} most. */
    HandoverReason findLargestExcess(Cost other) {
        long gatewayNs = gatewayDelayNs - other.gatewayDelayNs;
        long majorityNs = majorityDelayNs - other.majorityDelayNs;
        long diskNs = diskDelayNs - other.diskDelayNs;
        long applyNs = applyDelayNs - other.applyDelayNs;
        if (Math.max(gatewayNs, majorityNs) >= Math.max(diskNs, applyNs)) {
            return gatewayNs > majorityNs ? HandoverReason.GATEWAY_DELAY : HandoverReason.MAJORITY_DELAY;
        }
        return diskNs > applyNs ? HandoverReason.DISK_DELAY : HandoverReason.APPLY_DELAY;
    }

    /**
     * Returns by how much {@code delayNs} exceeds twice {@code otherDelayNs}, or the negative of the reverse. A smaller
     * ratio counts as 0, because two members measure a stall that they share at different times.
     */
    static long computeExcessNs(long delayNs, long otherDelayNs) {
        return Math.max(0, delayNs - 2 * otherDelayNs) - Math.max(0, otherDelayNs - 2 * delayNs);
    }

    @Override
    public String toString() {
        return "gateway " + gatewayDelayNs / 1000 + " us, majority " + majorityDelayNs / 1000 + " us, disk "
                + diskDelayNs / 1000 + " us, apply " + applyDelayNs / 1000 + " us";
    }
}
