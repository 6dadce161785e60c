package io.holdfast.platform;

/**
 * Lets a thread spin only while its work arrives often. Waking a blocked thread costs both ends tens of microseconds,
 * but an idle node's heartbeats must not keep a core busy. See journal/event-loop.md.
 */
final class SpinPolicy {
    private static final long WINDOW_NS = 20_000_000;
    private static final int MIN_BUSY_WORK_COUNT = 60;

    /** Long work counts once more for each of these, because a saturated thread has few iterations. */
    private static final long WORK_UNIT_NS = 100_000;

    private final long busySpinNs;
    private long windowStartNs;
    private long workCount;
    private boolean wasBusy;

    SpinPolicy(long busySpinNs) {
        this.busySpinNs = busySpinNs;
    }

    void recordWork(long durationNs, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            wasBusy = workCount >= MIN_BUSY_WORK_COUNT && nowNs - windowStartNs < 2 * WINDOW_NS;
            windowStartNs = nowNs;
            workCount = 0;
        }
        workCount += 1 + durationNs / WORK_UNIT_NS;
    }

    /** Returns how long to poll after the last work before blocking. */
    long getSpinNs() {
        return wasBusy || workCount >= MIN_BUSY_WORK_COUNT ? busySpinNs : 0;
    }
}
