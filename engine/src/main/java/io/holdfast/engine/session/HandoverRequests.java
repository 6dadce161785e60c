package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.SessionStateEncoder;

/** The last Logon that asked each session's owner for a handover. The owner compares it with its exact numbers. */
final class HandoverRequests {
    private static final int CLIENT_ID = 0;

    /** 0 if no Logon has asked since cluster version 4. */
    private static final int LOGON_ID = 1;

    private static final int INBOUND_SEQ_NUM = 2;
    private static final int EXPECTED_SEQ_NUM = 3;
    private static final int SENDING_TIME_NS = 4;
    private static final int COLUMN_COUNT = 5;

    /** Contradicts the numbers of any owner, which therefore declines. */
    private static final long REFUSED_EXPECTED_SEQ_NUM = Long.MAX_VALUE;

    private final LongTable rows;

    HandoverRequests(StateMemory memory) {
        rows = new LongTable(memory, "sessions.handover-requests", COLUMN_COUNT);
    }

    void setRequest(int clientId, LogonDecoder logon, boolean isReset) {
        int sessionId = logon.sessionId();
        rows.setValue(sessionId, CLIENT_ID, clientId);
        rows.setValue(sessionId, LOGON_ID, logon.logonId());
        rows.setValue(sessionId, INBOUND_SEQ_NUM, isReset ? 0 : logon.inboundSeqNum());
        rows.setValue(sessionId, EXPECTED_SEQ_NUM, isReset ? 0 : logon.nextExpectedSeqNum());
        rows.setValue(sessionId, SENDING_TIME_NS, logon.sendingTimeNs());
    }

    void markRefused(int sessionId) {
        rows.setValue(sessionId, EXPECTED_SEQ_NUM, REFUSED_EXPECTED_SEQ_NUM);
    }

    boolean isRefused(int sessionId) {
        return rows.getValue(sessionId, EXPECTED_SEQ_NUM) == REFUSED_EXPECTED_SEQ_NUM;
    }

    long getSendingTimeNs(int sessionId) {
        return rows.getValue(sessionId, SENDING_TIME_NS);
    }

    int getClientId(int sessionId) {
        return getLogonId(sessionId) == 0 ? SessionListener.NO_CLIENT : (int) rows.getValue(sessionId, CLIENT_ID);
    }

    long getLogonId(int sessionId) {
        return rows.getValue(sessionId, LOGON_ID);
    }

    void encodeRequest(int sessionId, SessionStateEncoder state) {
        state.handoverLogonId(getLogonId(sessionId))
                .handoverInboundSeqNum(rows.getValue(sessionId, INBOUND_SEQ_NUM))
                .handoverExpectedSeqNum(rows.getValue(sessionId, EXPECTED_SEQ_NUM));
    }
}
