package io.holdfast.matcher.replica;

/** What the other gateways report about one gateway's silence. Times are those of {@link GatewayLiveness}'s clock. */
final class LossReports {
    /** Lets a running gateway dial again after a partition that had also cut it off from the others. */
    private static final long CONFIRMATION_TIMEOUT_NS = 500_000_000L;

    /** Five report intervals. A later report starts a new series. */
    private static final long MAX_REPORT_GAP_NS = 250_000_000L;

    private long seriesStartNs;
    private long reportNs = -MAX_REPORT_GAP_NS;
    private long silenceNs;
    private long heardNs;

    /** The monotonic time at which the gateway was last heard in spite of reports. A link that closed earlier proves nothing. */
    private long refutedNs = Long.MIN_VALUE;

    /** Unlike {@code nowNs}, {@code monotonicNs} includes this node's pauses. */
    void recordReport(long reportedSilenceNs, long nowNs, long monotonicNs) {
        if (monotonicNs - reportedSilenceNs < refutedNs) {
            return;
        }
        if (nowNs - reportNs >= MAX_REPORT_GAP_NS) {
            seriesStartNs = nowNs;
        }
        reportNs = nowNs;
        silenceNs = reportedSilenceNs;
    }

    /** Takes note of a message from the gateway itself. */
    void recordMessage(long nowNs, long monotonicNs) {
        boolean isReported = nowNs - reportNs < MAX_REPORT_GAP_NS && nowNs - seriesStartNs >= MAX_REPORT_GAP_NS;
        refutedNs = isReported ? monotonicNs : refutedNs;
        heardNs = nowNs;
    }

    /** Returns 0 unless this node has not heard the gateway either. After a pause, it first reads old messages of both. */
    long getConfirmedSilenceNs(long nowNs) {
        boolean isConfirmed = nowNs - reportNs < MAX_REPORT_GAP_NS
                && heardNs - seriesStartNs < MAX_REPORT_GAP_NS
                && nowNs - Math.max(heardNs, seriesStartNs) >= CONFIRMATION_TIMEOUT_NS;
        return isConfirmed ? silenceNs : 0;
    }
}
