package io.holdfast.gateway.admission;

/** A token bucket that holds the allowance of a number of seconds. */
final class RateLimiter {
    private static final long SECOND_NS = 1_000_000_000L;

    private final long burstNs;
    private boolean started;
    private long emptyNs;

    RateLimiter(int burstSeconds) {
        burstNs = burstSeconds * SECOND_NS;
    }

    /** Takes one token if there is one. A {@code ratePerSecond} of 0 means no limit. */
    boolean tryAcquire(int ratePerSecond, long nowNs) {
        if (ratePerSecond == 0) {
            return true;
        }
        if (!started || nowNs - emptyNs > burstNs) {
            started = true;
            emptyNs = nowNs - burstNs;
        }
        long intervalNs = SECOND_NS / ratePerSecond;
        if (nowNs - emptyNs < intervalNs) {
            return false;
        }
        emptyNs += intervalNs;
        return true;
    }
}
