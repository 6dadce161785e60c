package io.holdfast.gateway.session;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.BitSet;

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
        boolean wasMoving,
        long nextInboundSeqNum,
        BitSet appliedSeqNums) {
    public static LogonGrant decodeGrant(SessionStateDecoder state) {
        byte[] appliedSeqNums = new byte[state.sbeRewind().appliedSeqNumsLength()];
        state.getAppliedSeqNums(appliedSeqNums, 0, appliedSeqNums.length);
        return new LogonGrant(
                state.sessionEpoch(),
                state.logonId(),
                state.replySeqNum(),
                state.replyReportIndex(),
                state.lastReportIndex(),
                state.possResendReportIndex(),
                state.deliveredReportIndex(),
                state.deliveryUncertain() == Flag.TRUE,
                state.wasMoving() == Flag.TRUE,
                state.nextInboundSeqNum(),
                BitSet.valueOf(appliedSeqNums));
    }
}
