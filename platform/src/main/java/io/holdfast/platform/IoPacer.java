package io.holdfast.platform;

/** Limits the rate of background I/O, so that it leaves the disk's queue to the log's fsync. */
public final class IoPacer {
    /** The rate at which each scrub reads. */
    public static final long SCRUB_BYTES_PER_SECOND = 8 << 20;

    /** The pause between two passes of a scrub. */
    public static final long SCRUB_PAUSE_NS = 2_000_000_000L;

    /** How much unused time a late caller may make up for. */
    private static final long MAX_BURST_NS = 2_000_000;

    private final Environment environment;
    private final TokenBucket bytes;

    public IoPacer(Environment environment, long bytesPerSecond) {
        this.environment = environment;
        bytes = new TokenBucket(bytesPerSecond, MAX_BURST_NS);
        bytes.setEmptyNs(environment.getClock().getNanoTime());
    }

    /** Tells whether the next transfer may start, and otherwise requests a wake-up for that time. */
    public boolean isDue(long nowNs) {
        if (bytes.isOverdrawn(nowNs)) {
            environment.requestWakeUp(bytes.getEmptyNs());
            return false;
        }
        return true;
    }

    public void onTransferred(long byteCount, long nowNs) {
        bytes.takeTokens(byteCount, nowNs);
    }

    public void pause(long durationNs, long nowNs) {
        bytes.setEmptyNs(nowNs + durationNs);
    }
}
