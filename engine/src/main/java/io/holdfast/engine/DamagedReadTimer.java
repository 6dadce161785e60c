package io.holdfast.engine;

/** Measures for how long a read has retried one damaged record whose repair waits for the local disk. */
final class DamagedReadTimer {
    /** Retries are 10 ms apart, so a record that has not failed for this long is repaired or no longer needed. */
    private static final long EXPIRY_NS = 100_000_000;

    private boolean isRunning;
    private long locator;
    private long firstFailureNs;
    private long lastFailureNs;

    void onReadFailed(long damagedLocator, long nowNs) {
        if (!isRunning || nowNs - lastFailureNs > EXPIRY_NS) {
            isRunning = true;
            locator = damagedLocator;
            firstFailureNs = nowNs;
        }
        if (damagedLocator == locator) {
            lastFailureNs = nowNs;
        }
    }

    long measureStallNs(long nowNs) {
        return nowNs - lastFailureNs > EXPIRY_NS ? 0 : lastFailureNs - firstFailureNs;
    }
}
