package io.holdfast.platform.simulation;

/**
 * TCP's slow start with window validation, as in Linux: the window doubles per round trip while more than half of it
 * is in use, and its unused part halves per retransmission timeout. Heartbeats alone therefore do not keep it open.
 * Loss does not shrink it.
 */
final class CongestionWindow {
    private static final long INITIAL_BYTES = 10L * TcpSender.SEGMENT_BYTES;

    private long windowBytes = INITIAL_BYTES;
    private long periodStartNs;
    private long periodMaxInFlightBytes;

    /** Returns how many bytes may be sent at {@code nowNs} in addition to {@code inFlightBytes}. */
    long getAvailableBytes(long inFlightBytes, long nowNs, long retransmissionTimeoutNs) {
        long periodCount = (nowNs - periodStartNs) / retransmissionTimeoutNs;
        if (periodCount > 0) {
            if (!isLimiting()) {
                windowBytes = (windowBytes + periodMaxInFlightBytes) / 2;
            }
            windowBytes = Math.max(INITIAL_BYTES, windowBytes >> Math.min(periodCount - 1, Long.SIZE - 1));
            periodStartNs = nowNs;
            periodMaxInFlightBytes = inFlightBytes;
        }
        return Math.max(0, windowBytes - inFlightBytes);
    }

    void onSent(long inFlightBytes) {
        periodMaxInFlightBytes = Math.max(periodMaxInFlightBytes, inFlightBytes);
    }

    void onAcknowledged(long byteCount) {
        if (isLimiting()) {
            windowBytes += byteCount;
        }
    }

    private boolean isLimiting() {
        return windowBytes < 2 * periodMaxInFlightBytes;
    }
}
