package io.holdfast.gateway.session;

/** Measures for how long a session's delivery has not advanced. It outlives connections, which may all be short. */
final class DeliveryGapTimer {
    /** Long enough for every broker to have asked for what it lacks. */
    private static final long TIMEOUT_NS = 300_000_000_000L;

    private long gapBeginSeqNum;
    private long deliveredReportIndex;
    private long startNs;

    /** Restarts the timer if the gap of {@code delivery} has moved. Returns true once it has expired. */
    boolean pollTimeout(DeliveryTracker delivery, long nowNs) {
        if (delivery.getGapBeginSeqNum() != gapBeginSeqNum
                || delivery.getDeliveredReportIndex() != deliveredReportIndex) {
            gapBeginSeqNum = delivery.getGapBeginSeqNum();
            deliveredReportIndex = delivery.getDeliveredReportIndex();
            startNs = nowNs;
        }
        return nowNs - startNs >= TIMEOUT_NS;
    }
}
