package io.holdfast.consensus.raft;

/**
 * Limits the committed entries that a lagging follower gets in one round trip, while the others commit without it. At full
 * speed they would queue in the leader's network ahead of everything that orders wait for. The window shrinks only for such
 * a queue, which delays both this follower's acknowledgements and the Probes to a majority. No disk delays a Probe.
 */
final class CatchUpWindow {
    private static final int MIN_WINDOW_BYTES = 8 * 1024;
    private static final int MAX_WINDOW_BYTES = 256 * 1024;

    /** Half of the lowest hysteresis of a leadership transfer. */
    private static final long MAX_QUEUEING_DELAY_NS = 5_000_000;

    private int windowBytes = MIN_WINDOW_BYTES;
    private long creditBytes = MIN_WINDOW_BYTES;
    private long minRoundTripNs = Long.MAX_VALUE;
    private long roundStartNs;
    private long minMajorityRoundTripNs = Long.MAX_VALUE;
    private boolean isNetworkCongested;

    /** The entry whose acknowledgement ends the current round trip, or 0 if none has begun. */
    private long awaitedIndex;

    /** Returns how many of {@code maxBytes} may be sent now. */
    int limitLength(int maxBytes) {
        return Math.clamp(creditBytes, 0, maxBytes);
    }

    /** New entries come on top, so that a distant follower catches up at any load. */
    void onEntryAppended(int length) {
        creditBytes += awaitedIndex == 0 ? 0 : length;
    }

    void onMajorityRoundTrip(long roundTripNs) {
        minMajorityRoundTripNs = Math.min(minMajorityRoundTripNs, roundTripNs);
        isNetworkCongested = roundTripNs - minMajorityRoundTripNs > MAX_QUEUEING_DELAY_NS / 2;
    }

    void onEntriesSent(long lastIndex, int length, long nowNs) {
        creditBytes -= length;
        if (awaitedIndex == 0) {
            awaitedIndex = lastIndex;
            roundStartNs = nowNs;
        }
    }

    void onAcknowledged(long index, long nowNs) {
        if (awaitedIndex == 0 || index < awaitedIndex) {
            return;
        }
        long roundTripNs = nowNs - roundStartNs;
        minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
        if (!isNetworkCongested || roundTripNs - minRoundTripNs <= MAX_QUEUEING_DELAY_NS) {
            windowBytes = creditBytes > 0 ? windowBytes : Math.min(windowBytes + windowBytes / 4, MAX_WINDOW_BYTES);
        } else if (windowBytes > MIN_WINDOW_BYTES) {
            windowBytes = Math.max(windowBytes / 2, MIN_WINDOW_BYTES);
        } else {
            // The delay is not the catch-up's: the path or the follower's disk has become slower.
            minRoundTripNs += (roundTripNs - minRoundTripNs) / 8;
        }
        reset();
    }

    void reset() {
        creditBytes = windowBytes;
        awaitedIndex = 0;
    }
}
