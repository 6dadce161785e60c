package io.holdfast.gateway.admission;

import io.holdfast.platform.TokenBucket;

/**
 * Limits one firm's uncommitted requests while the order history has records on disk. Any request can then make all firms wait for a read, which
 * the gateway learns only afterwards. So the limit follows what the firm has recently committed, and is small while the firm causes
 * many reads. See journal/bugs/bug-180-old-clordid-flood.md.
 */
public final class FirmWindow {
    static final int INITIAL_REQUEST_COUNT = 64;

    /** Twice the reads that the matchers run at a time. */
    static final int READING_REQUEST_COUNT = 16;

    /** The window is this multiple of the largest recent round, so a burst needs only a few round trips. */
    private static final int GROWTH_FACTOR = 4;

    /** Of the time for which a leader commits, so that an election shrinks no window. */
    private static final long HALF_LIFE_NS = 500_000_000L;

    private static final int READS_PER_SECOND = 250;

    /** The time of 16 reads at that rate. */
    private static final long READ_BURST_NS = 64_000_000L;

    /** A firm that the small window has slowed below that rate keeps it for this long. */
    private static final long MAX_READ_OVERDRAFT_NS = 250_000_000L;

    private final VenueLimits limits;
    private final TokenBucket reads = new TokenBucket(READS_PER_SECOND, READ_BURST_NS);

    // The uncommitted requests are counted in two rounds. The older one ends with the request number roundEndNumber.
    private long roundEndNumber;
    private int roundCount;
    private long lastNumber;
    private int laterCount;

    /** The most requests that a recent round has committed. */
    private long peakCount;

    private long decayedNs;
    private boolean isReading;

    FirmWindow(VenueLimits limits) {
        this.limits = limits;
    }

    /** Tells whether the firm may transmit another request. {@code committedNumber} is the gateway's last committed one. */
    public boolean pollCapacity(long committedNumber, long nowNs) {
        if (committedNumber >= roundEndNumber) {
            endRound(committedNumber, nowNs);
        }
        return !limits.hasHistoryOnDisk
                || roundCount + laterCount
                        < (isReading ? READING_REQUEST_COUNT : INITIAL_REQUEST_COUNT + GROWTH_FACTOR * peakCount);
    }

    public void onRequestTransmitted(long requestNumber) {
        lastNumber = requestNumber;
        laterCount++;
    }

    void onHistoryRead(long nowNs) {
        reads.takeTokens(1, nowNs);
        reads.limitOverdraft(MAX_READ_OVERDRAFT_NS, nowNs);
        isReading = reads.isOverdrawn(nowNs);
    }

    private void endRound(long committedNumber, long nowNs) {
        boolean isAllCommitted = committedNumber >= lastNumber;
        int committedCount = roundCount + (isAllCommitted ? laterCount : 0);
        peakCount = Math.max(peakCount, committedCount);
        roundCount = isAllCommitted ? 0 : laterCount;
        laterCount = 0;
        roundEndNumber = lastNumber;
        if (limits.committingClockNs - decayedNs >= HALF_LIFE_NS) {
            peakCount >>= Math.min((limits.committingClockNs - decayedNs) / HALF_LIFE_NS, Long.SIZE - 1);
            decayedNs = limits.committingClockNs;
        }
        if (isReading) {
            peakCount = 0;
            isReading = reads.isOverdrawn(nowNs);
        }
    }
}
