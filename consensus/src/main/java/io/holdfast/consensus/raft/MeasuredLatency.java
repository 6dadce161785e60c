package io.holdfast.consensus.raft;

import io.holdfast.consensus.leadership.LatencyEstimate;

/** Mutable, so that an update allocates nothing. */
final class MeasuredLatency implements LatencyEstimate {
    long gatewayDelayNs;
    long majorityDelayNs;
    long diskDelayNs;
    long applyDelayNs;
    int utilizationPercent;
    long slowDiskSeenNs = Long.MIN_VALUE;

    @Override
    public long getGatewayDelayNs() {
        return gatewayDelayNs;
    }

    @Override
    public long getMajorityDelayNs() {
        return majorityDelayNs;
    }

    @Override
    public long getDiskDelayNs() {
        return diskDelayNs;
    }

    @Override
    public long getApplyDelayNs() {
        return applyDelayNs;
    }

    @Override
    public int getUtilizationPercent() {
        return utilizationPercent;
    }

    @Override
    public long getSlowDiskSeenNs() {
        return slowDiskSeenNs;
    }

    void clear() {
        gatewayDelayNs = 0;
        majorityDelayNs = 0;
        diskDelayNs = 0;
        applyDelayNs = 0;
        utilizationPercent = 0;
    }

    @Override
    public String toString() {
        return "gateway " + gatewayDelayNs / 1000 + " us, majority " + majorityDelayNs / 1000 + " us, disk "
                + diskDelayNs / 1000 + " us, apply " + applyDelayNs / 1000 + " us, utilization " + utilizationPercent
                + "%";
    }
}
