package io.holdfast.matcher.cancel;

import io.holdfast.protocol.sbe.OrderRequestDecoder;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Detects that no node has the predecessor of a deferred copy. That holds for a session's earliest deferred copy while its
 * gateway reports that every node forwards its copies.
 */
final class LostPredecessorDetector {
    /** The gateway repeats its report every 10 ms. */
    private static final long REPORT_TIMEOUT_NS = 150_000_000L;

    /** Longer than the reports remain valid after a node's last reply, so that each node repeats its pass in this time. */
    private static final long OBSERVATION_TIME_NS = 500_000_000L;

    private final Long2ObjectHashMap<ReportPeriod> periodsByGateway = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<DeferredCopy> earliestCopiesBySession = new Int2ObjectHashMap<>();

    /** The first and last of a gateway's uninterrupted reports. */
    private record ReportPeriod(long startNs, long endNs) {
        boolean isCurrent(long nowNs) {
            return nowNs - endNs < REPORT_TIMEOUT_NS;
        }
    }

    private record DeferredCopy(long inboundSeqNum, long observationStartNs) {}

    void onAllCopiesForwarded(long gatewayIndex, long nowNs) {
        ReportPeriod period = periodsByGateway.get(gatewayIndex);
        long startNs = period != null && period.isCurrent(nowNs) ? period.startNs() : nowNs;
        periodsByGateway.put(gatewayIndex, new ReportPeriod(startNs, nowNs));
    }

    /**
     * Records a copy that lacks its predecessor, and returns true if that predecessor is lost.
     *
     * @param progressNs the time of the session's last proposed copy, or the start of this leadership if that is later
     * @param previousPassAgeNs the field of the copy's CommitHeldCopies
     */
    boolean recordCopy(
            long gatewayIndex, OrderRequestDecoder copy, long progressNs, long previousPassAgeNs, long nowNs) {
        ReportPeriod period = periodsByGateway.get(gatewayIndex);
        if (period == null || !period.isCurrent(nowNs)) {
            return false;
        }
        long startNs = Math.max(period.startNs(), progressNs);
        DeferredCopy earliest = earliestCopiesBySession.get(copy.sessionId());
        if (earliest != null
                && earliest.observationStartNs() == startNs
                && earliest.inboundSeqNum() < copy.inboundSeqNum()) {
            return false;
        }
        earliestCopiesBySession.put(copy.sessionId(), new DeferredCopy(copy.inboundSeqNum(), startNs));
        return previousPassAgeNs >= 0 && nowNs - startNs > Math.max(OBSERVATION_TIME_NS, previousPassAgeNs);
    }
}
