package io.holdfast.platform;

/**
 * Spaces the polls of a loop with many socket events, as interrupt moderation does. Waking a blocked thread costs more than
 * handling a message, so one timed wake-up for several messages saves CPU time at both ends. See journal/measurements/gateway-speed.md.
 */
final class PollPacer {
    static final long INTERVAL_NS = 200_000;

    private static final long WINDOW_NS = 20_000_000;

    /** At fewer events per window, most intervals would hold at most one, and the delay would save nothing. */
    private static final int MIN_PACED_EVENT_COUNT = 150;

    private long windowStartNs;
    private int eventCount;
    private long intervalNs;
    private long lastPollNs;

    /** Returns how long to sleep before the next poll. */
    long computeDelayNs(long nowNs) {
        return Math.max(0, lastPollNs + intervalNs - nowNs);
    }

    void recordPoll(long startNs, int pollEventCount) {
        lastPollNs = startNs;
        long elapsedNs = startNs - windowStartNs;
        if (elapsedNs >= WINDOW_NS) {
            intervalNs = eventCount * WINDOW_NS / elapsedNs < MIN_PACED_EVENT_COUNT ? 0 : INTERVAL_NS;
            windowStartNs = startNs;
            eventCount = 0;
        }
        eventCount += pollEventCount;
    }
}
