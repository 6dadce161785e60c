package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.IS_REPLY_PRESET;
import static io.holdfast.engine.session.SessionColumns.IS_RESET_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_UNTRUSTED;
import static io.holdfast.engine.session.SessionColumns.LOGON_SENDING_TIME_NS;
import static io.holdfast.engine.session.SessionColumns.NEXT_INBOUND_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NEXT_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NUMBERED_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.POSS_RESEND_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REPLY_SEQ_NUM;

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
    private final LongTable sessionRows;

    ProvisionalLogons(StateMemory memory, LongTable sessionRows) {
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
        saveValue(sessionId, NEXT_INBOUND_SEQ_NUM, SAVED_INBOUND_SEQ_NUM);
        saveValue(sessionId, LOGON_SENDING_TIME_NS, SAVED_SENDING_TIME_NS);
        saveValue(sessionId, NEXT_SEQ_NUM, SAVED_SEQ_NUM);
        saveValue(sessionId, NUMBERED_REPORT_INDEX, SAVED_NUMBERED_INDEX);
        saveValue(sessionId, POSS_RESEND_REPORT_INDEX, SAVED_POSS_RESEND_INDEX);
        saveValue(sessionId, IS_RESET_DUE, SAVED_RESET_DUE);
        saveValue(sessionId, IS_REPLY_PRESET, SAVED_REPLY_PRESET);
    }

    /** The outbound numbers stay used if a record has numbered a message behind the reply. */
    void restoreRow(int sessionId) {
        restoreValue(sessionId, LOGON_SENDING_TIME_NS, SAVED_SENDING_TIME_NS);
        restoreValue(sessionId, NEXT_INBOUND_SEQ_NUM, SAVED_INBOUND_SEQ_NUM);
        long replySeqNum = sessionRows.getValue(sessionId, REPLY_SEQ_NUM);
        if (isResetDeferred(sessionId)) {
            restoreValue(sessionId, NEXT_SEQ_NUM, SAVED_SEQ_NUM);
            restoreValue(sessionId, NUMBERED_REPORT_INDEX, SAVED_NUMBERED_INDEX);
            restoreValue(sessionId, POSS_RESEND_REPORT_INDEX, SAVED_POSS_RESEND_INDEX);
            restoreValue(sessionId, IS_REPLY_PRESET, SAVED_REPLY_PRESET);
            restoreValue(sessionId, IS_UNTRUSTED, SAVED_UNTRUSTED);
            sessionRows.raiseValue(sessionId, IS_RESET_DUE, rows.getValue(sessionId, SAVED_RESET_DUE));
        } else if (sessionRows.getValue(sessionId, NEXT_SEQ_NUM) == replySeqNum + 1) {
            sessionRows.setValue(sessionId, NEXT_SEQ_NUM, replySeqNum);
            restoreValue(sessionId, IS_REPLY_PRESET, SAVED_REPLY_PRESET);
        }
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

    private void saveValue(int sessionId, int sessionColumn, int savedColumn) {
        rows.setValue(sessionId, savedColumn, sessionRows.getValue(sessionId, sessionColumn));
    }

    private void restoreValue(int sessionId, int sessionColumn, int savedColumn) {
        sessionRows.setValue(sessionId, sessionColumn, rows.getValue(sessionId, savedColumn));
    }
}
