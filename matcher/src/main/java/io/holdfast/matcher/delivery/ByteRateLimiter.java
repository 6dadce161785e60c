package io.holdfast.matcher.delivery;

import java.util.concurrent.TimeUnit;

/** A token bucket that may be overdrawn, so that a sender need not know a message's size in advance. */
final class ByteRateLimiter {
    /** The bucket holds this much time at the full rate. */
    private static final long BURST_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private final double bytesPerNs;
    private long emptyAtNs;

    ByteRateLimiter(long bytesPerSecond, long nowNs) {
        bytesPerNs = bytesPerSecond / 1e9;
        emptyAtNs = nowNs - BURST_NS;
    }

    boolean hasCredit(long nowNs) {
        emptyAtNs = Math.max(emptyAtNs, nowNs - BURST_NS);
        return emptyAtNs <= nowNs;
    }

    long getNextCreditNs() {
        return emptyAtNs;
    }

    void consumeCredit(int byteCount) {
        emptyAtNs += (long) (byteCount / bytesPerNs);
    }

    void addCredit(int byteCount) {
        consumeCredit(-byteCount);
    }
}
