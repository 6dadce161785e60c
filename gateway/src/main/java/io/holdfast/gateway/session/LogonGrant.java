package io.holdfast.gateway.session;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SessionStateDecoder;

/** Where a committed Logon lets the numbering continue. The components are those of the SessionState message. */
public record LogonGrant(
        int sessionEpoch,
        long logonId,
        long replySeqNum,
        long replyReportIndex,
        long lastReportIndex,
        long possResendReportIndex,
        long deliveredReportIndex,
        boolean deliveryUncertain,
        long nextInboundSeqNum) {
    public static LogonGrant decodeGrant(SessionStateDecoder state) {
        return new LogonGrant(
                state.sessionEpoch(),
                state.logonId(),
                state.replySeqNum(),
                state.replyReportIndex(),
                state.lastReportIndex(),
                state.possResendReportIndex(),
                state.deliveredReportIndex(),
                state.deliveryUncertain() == Flag.TRUE,
                state.nextInboundSeqNum());
    }
}
