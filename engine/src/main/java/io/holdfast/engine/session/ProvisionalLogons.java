package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;

/** Keeps what an accepted Logon has overwritten in its session's row, until it is known whether the Logon got a reply. */
final class ProvisionalLogons {
    private static final int IS_PROVISIONAL = 0;

    /** The row has the numbers after a reset, but the runs, held requests and subscriptions are not yet reset. */
    private static final int IS_RESET_DEFERRED = 1;

    // What the row gets back if the Logon is abandoned.
    private static final int SAVED_INBOUND_SEQ_NUM = 2;
    private static final int SAVED_SENDING_TIME_NS = 3;
    private static final int SAVED_SEQ_NUM = 4;
    private static final int SAVED_NUMBERED_INDEX = 5;
    private static final int SAVED_POSS_RESEND_INDEX = 6;
    private static final int SAVED_RESET_DUE = 7;
    private static final int SAVED_REPLY_PRESET = 8;
    private static final int SAVED_UNTRUSTED = 9;

    /** The gateway has committed that it is about to write the reply. */
    private static final int MAY_BE_ANSWERED = 10;

    private static final int COLUMN_COUNT = 11;

    private final LongTable rows;
    private final SessionRows sessionRows;

    ProvisionalLogons(StateMemory memory, SessionRows sessionRows) {
        this.rows = new LongTable(memory, "sessions.provisional-logons", COLUMN_COUNT);
        this.sessionRows = sessionRows;
    }

    boolean isProvisional(int sessionId) {
        return rows.getFlag(sessionId, IS_PROVISIONAL);
    }

    boolean isResetDeferred(int sessionId) {
        return rows.getFlag(sessionId, IS_RESET_DEFERRED);
    }

    /** Tells whether the session has a deferred reset whose reply cannot have been written. */
    boolean isResetRevocable(int sessionId) {
        return isResetDeferred(sessionId) && !rows.getFlag(sessionId, MAY_BE_ANSWERED);
    }

    void allowReply(int sessionId) {
        rows.setFlag(sessionId, MAY_BE_ANSWERED, true);
    }

    /**
     * Must precede the Logon's changes to the numbering.
     *
     * @param fencesRecords whether the previous owner may have used numbers that it can now no longer commit
     */
    void saveRow(int sessionId, boolean isReset, boolean fencesRecords) {
        rows.setFlag(sessionId, IS_PROVISIONAL, true);
        rows.setFlag(sessionId, IS_RESET_DEFERRED, isReset);
        rows.setFlag(sessionId, SAVED_UNTRUSTED, fencesRecords);
        rows.setFlag(sessionId, MAY_BE_ANSWERED, false);
        rows.setValue(sessionId, SAVED_INBOUND_SEQ_NUM, sessionRows.getNextInboundSeqNum(sessionId));
        rows.setValue(sessionId, SAVED_SENDING_TIME_NS, sessionRows.getLogonSendingTimeNs(sessionId));
        rows.setValue(sessionId, SAVED_SEQ_NUM, sessionRows.getNextSeqNum(sessionId));
        rows.setValue(sessionId, SAVED_NUMBERED_INDEX, sessionRows.getNumberedReportIndex(sessionId));
        rows.setValue(sessionId, SAVED_POSS_RESEND_INDEX, sessionRows.getPossResendReportIndex(sessionId));
        rows.setFlag(sessionId, SAVED_RESET_DUE, sessionRows.isResetDue(sessionId));
        rows.setFlag(sessionId, SAVED_REPLY_PRESET, sessionRows.isReplyPreset(sessionId));
    }

    void restoreRow(int sessionId) {
        SessionRows.SavedRow saved = new SessionRows.SavedRow(
                rows.getValue(sessionId, SAVED_INBOUND_SEQ_NUM),
                rows.getValue(sessionId, SAVED_SENDING_TIME_NS),
                rows.getValue(sessionId, SAVED_SEQ_NUM),
                rows.getValue(sessionId, SAVED_NUMBERED_INDEX),
                rows.getValue(sessionId, SAVED_POSS_RESEND_INDEX),
                rows.getFlag(sessionId, SAVED_RESET_DUE),
                rows.getFlag(sessionId, SAVED_REPLY_PRESET),
                rows.getFlag(sessionId, SAVED_UNTRUSTED));
        sessionRows.abandonLogon(sessionId, saved, isResetDeferred(sessionId));
        discardRow(sessionId);
    }

    /** From now on the reset stands, even if the Logon is abandoned. */
    void onResetCompleted(int sessionId) {
        rows.setFlag(sessionId, IS_RESET_DEFERRED, false);
        rows.setValue(sessionId, SAVED_INBOUND_SEQ_NUM, 1);
    }

    void discardRow(int sessionId) {
        rows.setFlag(sessionId, IS_PROVISIONAL, false);
        rows.setFlag(sessionId, IS_RESET_DEFERRED, false);
    }
}
