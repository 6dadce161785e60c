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
    private final long bytesPerSecond;
    private long dueNs;

    public IoPacer(Environment environment, long bytesPerSecond) {
        this.environment = environment;
        this.bytesPerSecond = bytesPerSecond;
        dueNs = environment.getClock().getNanoTime();
    }

    /** Tells whether the next transfer may start, and otherwise requests a wake-up for that time. */
    public boolean isDue(long nowNs) {
        if (nowNs - dueNs < 0) {
            environment.requestWakeUp(dueNs);
            return false;
        }
        return true;
    }

    public void onTransferred(long byteCount, long nowNs) {
        dueNs = Math.max(dueNs, nowNs - MAX_BURST_NS) + byteCount * 1_000_000_000L / bytesPerSecond;
    }

    public void pause(long durationNs, long nowNs) {
        dueNs = nowNs + durationNs;
    }
}
