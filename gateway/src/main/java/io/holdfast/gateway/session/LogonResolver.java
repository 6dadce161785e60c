package io.holdfast.gateway.session;

import io.holdfast.fix.session.FixSession;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonResolution;
import io.holdfast.protocol.sbe.SessionStateDecoder;

/** Tells the cluster whether an epoch's Logon got its reply, and whether another gateway's Logon must be refused. */
final class LogonResolver {
    private final RecordWriter recordWriter;
    private final int sessionId;
    private final LogonGrant grant;
    private final OutboundSequence outbound;
    private boolean isResolved;
    private boolean isResetRevocable;
    private boolean hasAnnouncedReply;
    private long declinedLogonId;
    private boolean isDeclineDue;

    LogonResolver(RecordWriter recordWriter, int sessionId, LogonGrant grant, OutboundSequence outbound) {
        this.recordWriter = recordWriter;
        this.sessionId = sessionId;
        this.grant = grant;
        this.outbound = outbound;
        isResolved = !grant.provisional();
        isResetRevocable = grant.resetRevocable();
    }

    /** Returns whether the reply may be written. That of a reset waits until no other Logon can undo the reset. */
    boolean announceReply() {
        if (isResetRevocable && !hasAnnouncedReply) {
            hasAnnouncedReply = true;
            recordWriter.appendResolution(sessionId, grant.logonId(), LogonResolution.REPLYING);
        }
        return !isResetRevocable;
    }

    boolean needsSessionState() {
        return isResetRevocable && hasAnnouncedReply;
    }

    /** Takes a state of this epoch. Returns false if another Logon has undone the reset. */
    boolean tryConfirmReset(SessionStateDecoder state) {
        if (isResetRevocable && state.provisional() != Flag.TRUE) {
            return false;
        }
        isResetRevocable &= state.resetRevocable() == Flag.TRUE;
        return true;
    }

    /** Only the first call has an effect. */
    void resolveOwnLogon(LogonResolution resolution) {
        if (!isResolved) {
            isResolved = true;
            recordWriter.appendResolution(sessionId, grant.logonId(), resolution);
        }
    }

    /** Returns true if the Logon that asks for a handover would be refused after it, so that the connection must stay. */
    boolean tryDeclineHandover(SessionStateDecoder state, long nextInboundSeqNum) {
        long logonId = state.handoverLogonId();
        if (logonId <= 0) {
            return false;
        }
        long replySeqNum = outbound.getNextSeqNum() + Math.max(0, state.lastReportIndex() - outbound.getReportIndex());
        boolean isTooLow = state.handoverInboundSeqNum() != 0 && state.handoverInboundSeqNum() < nextInboundSeqNum;
        if (logonId != declinedLogonId && (isTooLow || state.handoverExpectedSeqNum() > replySeqNum)) {
            declinedLogonId = logonId;
            isDeclineDue = true;
        }
        return logonId == declinedLogonId;
    }

    /** A decline waits for this epoch's own reply, because any record completes a reset. */
    void recordDeclineIfDue(FixSession protocol, int clusterVersion) {
        if (isDeclineDue && isResolved && (clusterVersion >= ClusterVersion.V5 || tryNumberLegacyLogout(protocol))) {
            isDeclineDue = false;
            recordWriter.appendResolution(sessionId, declinedLogonId, LogonResolution.DECLINED);
        }
    }

    /** In cluster version 4, the other gateway's Logout shares the MsgSeqNum of the record before the decline. */
    private static boolean tryNumberLegacyLogout(FixSession protocol) {
        if (protocol.canSendMessage()) {
            protocol.sendHeartbeat();
        }
        return protocol.canSendMessage();
    }
}
