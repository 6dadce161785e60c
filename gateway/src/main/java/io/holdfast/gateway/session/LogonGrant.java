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
        long nextInboundSeqNum,
        BitSet appliedSeqNums,
        boolean provisional,
        long firstUndeliveredSeqNum,
        long renumberedCount,
        long renumberedReportCount,
        boolean resetRevocable,
        int epochFloor,
        long resetLogonSeqNum,
        long repeatedBeginSeqNum,
        long repeatedEndSeqNum,
        long refusalIndex,
        long firstUnconfirmedSeqNum) {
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
                state.nextInboundSeqNum(),
                BitSet.valueOf(appliedSeqNums),
                state.provisional() == Flag.TRUE,
                decodeFirstUndeliveredSeqNum(state),
                Math.max(0, state.renumberedCount()),
                Math.max(0, state.renumberedReportCount()),
                state.resetRevocable() == Flag.TRUE,
                Math.max(0, state.epochFloor()),
                Math.max(0, state.resetLogonSeqNum()),
                Math.max(0, state.repeatedBeginSeqNum()),
                Math.max(0, state.repeatedEndSeqNum()),
                // A matcher of an earlier release does not send the field, so any entry may have a refusal.
                state.refusalIndex() > 0 ? state.refusalIndex() : Long.MAX_VALUE,
                Math.max(1, state.firstUnconfirmedSeqNum()));
    }

    /** A matcher of an earlier release does not send the field, so any number may be undelivered. */
    private static long decodeFirstUndeliveredSeqNum(SessionStateDecoder state) {
        return Math.max(1, state.firstUndeliveredSeqNum());
    }
}
