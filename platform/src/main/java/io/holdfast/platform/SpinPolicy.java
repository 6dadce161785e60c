package io.holdfast.platform;

/**
 * Lets a thread spin only while its work arrives often. Waking a blocked thread costs both ends tens of microseconds,
 * but an idle node's heartbeats must not keep a core busy. See journal/decisions/event-loop.md.
 */
final class SpinPolicy {
    private static final long WINDOW_NS = 20_000_000;
    private static final int MIN_BUSY_WORK_COUNT = 60;

    /** A saturated thread has few iterations, but long ones. */
    private static final long MIN_BUSY_WORK_NS = WINDOW_NS / 2;

    private final long busySpinNs;
    private long windowStartNs;
    private int workCount;
    private long workNs;
    private boolean wasBusy;
    private boolean isEnabled = true;

    SpinPolicy(long busySpinNs) {
        this.busySpinNs = busySpinNs;
    }

    void setEnabled(boolean enabled, long nowNs) {
        isEnabled = enabled;
        markBusy(nowNs);
    }

    void markBusy(long nowNs) {
        wasBusy = true;
        windowStartNs = nowNs;
    }

    void recordWork(long durationNs, long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            wasBusy = isWindowBusy() && nowNs - windowStartNs < 2 * WINDOW_NS;
            windowStartNs = nowNs;
            workCount = 0;
            workNs = 0;
        }
        workCount++;
        workNs += durationNs;
    }

    /** Returns how long to poll after the last work before blocking. */
    long getSpinNs() {
        return isEnabled && (wasBusy || isWindowBusy()) ? busySpinNs : 0;
    }

    boolean maySpin() {
        return isEnabled && busySpinNs > 0;
    }

    private boolean isWindowBusy() {
        return workCount >= MIN_BUSY_WORK_COUNT || workNs >= MIN_BUSY_WORK_NS;
    }
}
