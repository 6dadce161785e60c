package io.holdfast.gateway.admission;

/** A token bucket that holds one second's allowance. */
final class RateLimiter {
    private static final long SECOND_NS = 1_000_000_000L;

    private boolean started;
    private long emptyNs;

    /** Takes one token if there is one. A {@code ratePerSecond} of 0 means no limit. */
    boolean tryAcquire(int ratePerSecond, long nowNs) {
        if (ratePerSecond == 0) {
            return true;
        }
        if (!started || nowNs - emptyNs > SECOND_NS) {
            started = true;
            emptyNs = nowNs - SECOND_NS;
        }
        long intervalNs = SECOND_NS / ratePerSecond;
        if (nowNs - emptyNs < intervalNs) {
            return false;
        }
        emptyNs += intervalNs;
        return true;
    }
}
