package io.holdfast.platform;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs refused handshakes at a bounded rate, because an unauthenticated peer can cause any number of them. */
public final class RefusalLog {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalLog.class);
    private static final long INTERVAL_NS = 10_000_000_000L;
    private static final int MAX_LINES_PER_INTERVAL = 5;

    private final Clock clock;
    private long intervalEndNs = Long.MIN_VALUE;
    private long refusalCount;

    public RefusalLog(Clock clock) {
        this.clock = clock;
    }

    public void logRefusal(String peerDescription, String reason) {
        long nowNs = clock.getNanoTime();
        if (nowNs >= intervalEndNs) {
            if (refusalCount > MAX_LINES_PER_INTERVAL) {
                LOG.warn("{} more refused connections were not logged", refusalCount - MAX_LINES_PER_INTERVAL);
            }
            intervalEndNs = nowNs + INTERVAL_NS;
            refusalCount = 0;
        }
        if (++refusalCount <= MAX_LINES_PER_INTERVAL) {
            LOG.warn("refused the connection with {}: {}", peerDescription, reason);
        }
    }
}
