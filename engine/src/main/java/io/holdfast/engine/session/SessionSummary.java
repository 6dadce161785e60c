package io.holdfast.engine.session;

/**
 * One row of the operator's session list.
 *
 * @param nextOutboundSeqNum the committed frontier plus the reports above it
 */
public record SessionSummary(
        int sessionId,
        String senderCompId,
        String firm,
        boolean isLoggedOn,
        int ownerClientId,
        int sessionEpoch,
        long nextInboundSeqNum,
        long nextOutboundSeqNum,
        long lastReportIndex,
        long deliveredReportIndex) {}
