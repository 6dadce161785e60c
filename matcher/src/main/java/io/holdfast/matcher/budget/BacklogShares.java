package io.holdfast.matcher.budget;

import io.holdfast.engine.SessionQueries;
import org.agrona.collections.Long2LongCounterMap;

/** Divides the room for uncommitted records among the gateways, which cannot coordinate during an outage. */
final class BacklogShares {
    /** This part is divided equally, and the rest by the reports of each gateway's connected sessions. */
    private static final double EQUAL_FRACTION = 0.5;

    /** A gateway of a healthy cluster has fewer uncommitted bytes. */
    private static final long MIN_BACKLOG_BYTES = 4 << 20;

    private final Long2LongCounterMap reportCountsByGateway = new Long2LongCounterMap(0);
    private final long totalBytes;
    private final int gatewayCount;
    private long totalReportCount;

    BacklogShares(long totalBytes, int gatewayCount, SessionQueries sessions) {
        this.totalBytes = totalBytes;
        this.gatewayCount = Math.max(1, gatewayCount);
        for (int sessionId = 0; sessionId < sessions.getSessionCount(); sessionId++) {
            int gatewayIndex = sessions.findConnectedClientId(sessionId);
            if (gatewayIndex >= 0) {
                long reportCount = 1 + sessions.countReports(sessionId);
                reportCountsByGateway.addAndGet(gatewayIndex, reportCount);
                totalReportCount += reportCount;
            }
        }
    }

    long computeMaxBacklogBytes(int gatewayIndex) {
        double reportFraction = (double) reportCountsByGateway.get(gatewayIndex) / Math.max(1, totalReportCount);
        double fraction = EQUAL_FRACTION / gatewayCount + (1 - EQUAL_FRACTION) * reportFraction;
        return Math.max(MIN_BACKLOG_BYTES, (long) (totalBytes * fraction));
    }
}
