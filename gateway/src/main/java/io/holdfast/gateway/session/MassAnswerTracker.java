package io.holdfast.gateway.session;

import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.SessionStateDecoder;

/**
 * Finds the last report of a connection's mass requests, each of which leaves the order flow with its first. After the broker's
 * Logout, it does the same for the fills of new orders and replaces, and for the reports that a slow reader has delayed.
 */
final class MassAnswerTracker {
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** A SessionState with fewer reports may precede the requests. */
    private long minReportIndex = UNKNOWN;

    private long lastReportIndex;
    private boolean hasRequests;

    void onRequest(int msgType) {
        hasRequests = true;
        if (msgType == MsgTypes.ORDER_MASS_CANCEL_REQUEST
                || msgType == MsgTypes.ORDER_MASS_STATUS_REQUEST
                || msgType == MsgTypes.SECURITY_LIST_REQUEST
                || msgType == MsgTypes.SECURITY_DEFINITION_REQUEST) {
            lastReportIndex = UNKNOWN;
        }
    }

    /** Unlike the Logout of a move, the broker's own is not followed by a Logon that recovers the remaining reports. */
    void onBrokerLogout() {
        if (hasRequests) {
            lastReportIndex = UNKNOWN;
        }
    }

    /** Returns true while reports are to follow {@code sentReportIndex}. Requires that every request has had a response. */
    boolean pollUnsentReports(long sentReportIndex) {
        minReportIndex = Math.min(minReportIndex, sentReportIndex);
        return sentReportIndex < lastReportIndex;
    }

    boolean needsSessionState() {
        return minReportIndex != UNKNOWN && lastReportIndex == UNKNOWN;
    }

    void onSessionState(SessionStateDecoder state) {
        if (state.lastReportIndex() >= minReportIndex && state.sweepPending() != Flag.TRUE) {
            lastReportIndex = Math.min(lastReportIndex, state.lastReportIndex());
        }
    }
}
