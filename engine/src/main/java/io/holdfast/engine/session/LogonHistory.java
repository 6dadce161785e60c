package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** What each session's earlier Logons mean for the next one. There is none before cluster version 5. */
final class LogonHistory {
    // The Logouts of the refused Logons since the last accepted one.
    private static final int LAST_LOGOUT_SEQ_NUM = 0;
    private static final int LOGOUT_COUNT = 1;

    /** The MsgSeqNum of the Logon that began the current numbering, if it was only taken for a reset. Otherwise 0. */
    private static final int RESET_LOGON_SEQ_NUM = 2;

    /** The values from before the last accepted Logon follow at this offset. */
    private static final int SAVED_OFFSET = 3;

    private static final int COLUMN_COUNT = 6;

    private final LongTable rows;

    LogonHistory(StateMemory memory) {
        rows = new LongTable(memory, "sessions.logon-history", COLUMN_COUNT);
    }

    /** Returns 0 if no Logon has had a Logout since the last accepted one. */
    long getLastLogoutSeqNum(int sessionId) {
        return rows.getValue(sessionId, LAST_LOGOUT_SEQ_NUM);
    }

    long getLogoutCount(int sessionId) {
        return rows.getValue(sessionId, LOGOUT_COUNT);
    }

    long getResetLogonSeqNum(int sessionId) {
        return rows.getValue(sessionId, RESET_LOGON_SEQ_NUM);
    }

    void addLogouts(int sessionId, long logoutCount, long lastSeqNum) {
        rows.addValue(sessionId, LOGOUT_COUNT, logoutCount);
        rows.raiseValue(sessionId, LAST_LOGOUT_SEQ_NUM, lastSeqNum);
    }

    void clearLogouts(int sessionId) {
        rows.setValue(sessionId, LOGOUT_COUNT, 0);
        rows.setValue(sessionId, LAST_LOGOUT_SEQ_NUM, 0);
    }

    void setResetLogonSeqNum(int sessionId, long seqNum) {
        rows.setValue(sessionId, RESET_LOGON_SEQ_NUM, seqNum);
    }

    void onLogonAccepted(int sessionId) {
        for (int column = 0; column < SAVED_OFFSET; column++) {
            rows.setValue(sessionId, SAVED_OFFSET + column, rows.getValue(sessionId, column));
        }
        clearLogouts(sessionId);
    }

    /** Any other abandoned Logon leaves the numbering above the Logouts, and the repeats in place. */
    void onResetAbandoned(int sessionId) {
        addLogouts(
                sessionId,
                rows.getValue(sessionId, SAVED_OFFSET + LOGOUT_COUNT),
                rows.getValue(sessionId, SAVED_OFFSET + LAST_LOGOUT_SEQ_NUM));
        setResetLogonSeqNum(sessionId, rows.getValue(sessionId, SAVED_OFFSET + RESET_LOGON_SEQ_NUM));
    }
}
