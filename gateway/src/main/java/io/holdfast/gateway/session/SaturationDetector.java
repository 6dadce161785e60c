package io.holdfast.gateway.session;

import static io.holdfast.gateway.cluster.CommitThroughput.INTERVALS_PER_SECOND;

/** Tells whether a limit of the {@link BacklogCredit} has kept denying credit for a second. A shorter burst is no saturation. */
final class SaturationDetector {
    private static final long TIMEOUT_NS = 500_000_000L;

    private long deniedIntervalCount;
    private boolean hasDeniedCredit;
    private long endNs;

    void onCreditDenied() {
        hasDeniedCredit = true;
    }

    void endInterval(long nowNs) {
        if (hasDeniedCredit) {
            deniedIntervalCount++;
            endNs = nowNs + TIMEOUT_NS;
        } else if (nowNs - endNs >= 0) {
            deniedIntervalCount = 0;
        }
        hasDeniedCredit = false;
    }

    boolean hasRecentDenial() {
        return deniedIntervalCount > 0;
    }

    boolean isSaturated() {
        return deniedIntervalCount >= INTERVALS_PER_SECOND;
    }
}
