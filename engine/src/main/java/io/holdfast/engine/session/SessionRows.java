package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.CLOSED;
import static io.holdfast.engine.session.SessionColumns.COLUMN_COUNT;
import static io.holdfast.engine.session.SessionColumns.CONNECTION;
import static io.holdfast.engine.session.SessionColumns.DELIVERED_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.EPOCH;
import static io.holdfast.engine.session.SessionColumns.IS_FROZEN;
import static io.holdfast.engine.session.SessionColumns.IS_HANDOVER_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_JOURNAL_REPLAYED;
import static io.holdfast.engine.session.SessionColumns.IS_REPLY_PRESET;
import static io.holdfast.engine.session.SessionColumns.IS_RESET_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_UNTRUSTED;
import static io.holdfast.engine.session.SessionColumns.LOGON_ID;
import static io.holdfast.engine.session.SessionColumns.LOGON_SENDING_TIME_NS;
import static io.holdfast.engine.session.SessionColumns.NEXT_INBOUND_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NEXT_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NUMBERED_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.OPEN;
import static io.holdfast.engine.session.SessionColumns.ORPHANED;
import static io.holdfast.engine.session.SessionColumns.OWNER_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.POSS_RESEND_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REFUSED_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_LOGON_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_OUTCOME;
import static io.holdfast.engine.session.SessionColumns.REFUSED_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.REPLY_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REPLY_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.WAS_DELIVERY_UNCERTAIN;
import static io.holdfast.engine.session.SessionColumns.WAS_MOVING;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.SessionStateEncoder;

/**
 * Owns each session's row. Every change is one of the transitions below, which docs/sequence-numbers.md describes. What a transition
 * means for the runs, the held requests and the orders is the business of {@link SessionNumbering} and {@link LogonApplier}.
 */
final class SessionRows {
    private final LongTable rows;

    /** What an accepted Logon overwrites, and gets back if it is abandoned. */
    record SavedRow(
            long nextInboundSeqNum,
            long logonSendingTimeNs,
            long nextSeqNum,
            long numberedReportIndex,
            long possResendReportIndex,
            boolean isResetDue,
            boolean isReplyPreset,
            boolean isUntrusted) {}

    SessionRows(StateMemory memory) {
        rows = new LongTable(memory, "sessions", COLUMN_COUNT);
    }

    int getEpoch(int sessionId) {
        return (int) rows.getValue(sessionId, EPOCH);
    }

    int getOwnerClientId(int sessionId) {
        return (int) rows.getValue(sessionId, OWNER_CLIENT_ID);
    }

    boolean isCurrentOwner(int sessionId, int clientId, int epoch) {
        // The row of an undefined session reads as epoch 0.
        return epoch > 0 && sessionId >= 0 && getEpoch(sessionId) == epoch && getOwnerClientId(sessionId) == clientId;
    }

    boolean isOpen(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) == OPEN;
    }

    boolean isClosed(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) == CLOSED;
    }

    boolean isOrphaned(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) == ORPHANED;
    }

    long getNextInboundSeqNum(int sessionId) {
        return rows.getValue(sessionId, NEXT_INBOUND_SEQ_NUM);
    }

    long getNextSeqNum(int sessionId) {
        return rows.getValue(sessionId, NEXT_SEQ_NUM);
    }

    long getNumberedReportIndex(int sessionId) {
        return rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
    }

    long getPossResendReportIndex(int sessionId) {
        return rows.getValue(sessionId, POSS_RESEND_REPORT_INDEX);
    }

    long getDeliveredReportIndex(int sessionId) {
        return rows.getValue(sessionId, DELIVERED_REPORT_INDEX);
    }

    long getLogonId(int sessionId) {
        return rows.getValue(sessionId, LOGON_ID);
    }

    long getLogonSendingTimeNs(int sessionId) {
        return rows.getValue(sessionId, LOGON_SENDING_TIME_NS);
    }

    long getReplySeqNum(int sessionId) {
        return rows.getValue(sessionId, REPLY_SEQ_NUM);
    }

    boolean isUntrusted(int sessionId) {
        return rows.getFlag(sessionId, IS_UNTRUSTED);
    }

    boolean isFrozen(int sessionId) {
        return rows.getFlag(sessionId, IS_FROZEN);
    }

    boolean isResetDue(int sessionId) {
        return rows.getFlag(sessionId, IS_RESET_DUE);
    }

    boolean isReplyPreset(int sessionId) {
        return rows.getFlag(sessionId, IS_REPLY_PRESET);
    }

    boolean isHandoverDue(int sessionId) {
        return rows.getFlag(sessionId, IS_HANDOVER_DUE);
    }

    boolean isJournalReplayed(int sessionId) {
        return rows.getFlag(sessionId, IS_JOURNAL_REPLAYED);
    }

    /** Tells whether the last connection may have written reports that have no number in the row. */
    boolean isDeliveryUncertain(int sessionId) {
        return !isClosed(sessionId) || isUntrusted(sessionId);
    }

    boolean mayHaveUncommittedRecords(int sessionId) {
        return !isClosed(sessionId) && !isJournalReplayed(sessionId);
    }

    /** Tells whether the last owner may have used numbers whose records are not committed before a Logon of {@code clientId}. */
    boolean mayLackRecords(int sessionId, int clientId) {
        return isUntrusted(sessionId)
                || (mayHaveUncommittedRecords(sessionId) && getOwnerClientId(sessionId) != clientId);
    }

    /** Returns what {@link #isDeliveryUncertain} was before the accepted Logon. */
    boolean wasDeliveryUncertain(int sessionId) {
        return rows.getFlag(sessionId, WAS_DELIVERY_UNCERTAIN);
    }

    /** Writes the accepted Logon, and the outcome of the latest Logon of {@code clientId}. */
    void encodeLogon(int sessionId, int clientId, SessionStateEncoder state) {
        state.replySeqNum(getReplySeqNum(sessionId))
                .replyReportIndex(rows.getValue(sessionId, REPLY_REPORT_INDEX))
                .deliveryUncertain(Messages.toFlag(wasDeliveryUncertain(sessionId)))
                .wasMoving(Messages.toFlag(rows.getFlag(sessionId, WAS_MOVING)));
        if (rows.getFlag(sessionId, REFUSED_OUTCOME) && rows.getValue(sessionId, REFUSED_CLIENT_ID) == clientId) {
            state.logonId(rows.getValue(sessionId, REFUSED_LOGON_ID))
                    .replySeqNum(rows.getValue(sessionId, REFUSED_SEQ_NUM))
                    .logonOutcome(LogonOutcome.get((short) rows.getValue(sessionId, REFUSED_OUTCOME)));
        } else if (getEpoch(sessionId) > 0 && getOwnerClientId(sessionId) == clientId) {
            state.logonId(getLogonId(sessionId)).logonOutcome(LogonOutcome.ACCEPTED);
        }
    }

    void prefetchRows(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        rows.prefetchRows(sessionIds, sessionCount, queue);
        // Each request reads this flag too, which is in the row's second cache line.
        for (int index = 0; index < sessionCount; index++) {
            rows.prefetchCell(sessionIds[index], IS_FROZEN, queue);
        }
    }

    void prefetchLogonId(int sessionId, PrefetchQueue queue) {
        rows.prefetchCell(sessionId, LOGON_ID, queue);
    }

    // Transitions of the connection.

    void initializeRow(int sessionId) {
        rows.setValue(sessionId, OWNER_CLIENT_ID, SessionListener.NO_CLIENT);
        rows.setValue(sessionId, NEXT_SEQ_NUM, 1);
        rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, 1);
    }

    /** Keeps the outcome of a Logon that is not accepted, for its gateway to read. */
    void recordOutcome(int sessionId, int clientId, long logonId, LogonOutcome outcome, long seqNum) {
        rows.setValue(sessionId, REFUSED_SEQ_NUM, seqNum);
        rows.setValue(sessionId, REFUSED_OUTCOME, outcome.value());
        rows.setValue(sessionId, REFUSED_CLIENT_ID, clientId);
        rows.setValue(sessionId, REFUSED_LOGON_ID, logonId);
    }

    void requestHandover(int sessionId) {
        rows.setFlag(sessionId, IS_HANDOVER_DUE, true);
    }

    void withdrawHandover(int sessionId) {
        rows.setFlag(sessionId, IS_HANDOVER_DUE, false);
    }

    /** Starts an epoch above {@code epochFloor} for an accepted {@code logon}, and numbers its reply. */
    void openConnection(int clientId, LogonDecoder logon, long replySeqNum, long epochFloor, boolean wasMoving) {
        int sessionId = logon.sessionId();
        rows.setFlag(sessionId, WAS_DELIVERY_UNCERTAIN, isDeliveryUncertain(sessionId));
        rows.setFlag(sessionId, WAS_MOVING, wasMoving);
        rows.setValue(sessionId, REPLY_REPORT_INDEX, getNumberedReportIndex(sessionId));
        rows.setValue(sessionId, REPLY_SEQ_NUM, replySeqNum);
        rows.setValue(sessionId, NEXT_SEQ_NUM, replySeqNum + 1);
        rows.setValue(sessionId, CONNECTION, OPEN);
        rows.raiseValue(sessionId, EPOCH, epochFloor);
        rows.addValue(sessionId, EPOCH, 1);
        rows.setValue(sessionId, OWNER_CLIENT_ID, clientId);
        rows.setValue(sessionId, LOGON_ID, logon.logonId());
        rows.raiseValue(sessionId, LOGON_SENDING_TIME_NS, logon.sendingTimeNs());
        rows.setFlag(sessionId, IS_UNTRUSTED, false);
        rows.setFlag(sessionId, IS_FROZEN, false);
        rows.setFlag(sessionId, IS_HANDOVER_DUE, false);
        rows.setFlag(sessionId, IS_JOURNAL_REPLAYED, false);
        rows.setFlag(sessionId, IS_RESET_DUE, false);
        rows.setFlag(sessionId, IS_REPLY_PRESET, false);
        if (rows.getValue(sessionId, REFUSED_CLIENT_ID) == clientId) {
            rows.setValue(sessionId, REFUSED_OUTCOME, LogonOutcome.NONE.value());
        }
    }

    /** Without {@code undoesReset}, the outbound numbers stay used if a record has numbered a message behind the reply. */
    void abandonLogon(int sessionId, SavedRow saved, boolean undoesReset) {
        rows.setValue(sessionId, LOGON_SENDING_TIME_NS, saved.logonSendingTimeNs());
        rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, saved.nextInboundSeqNum());
        if (undoesReset) {
            rows.setValue(sessionId, NEXT_SEQ_NUM, saved.nextSeqNum());
            rows.setValue(sessionId, NUMBERED_REPORT_INDEX, saved.numberedReportIndex());
            rows.setValue(sessionId, POSS_RESEND_REPORT_INDEX, saved.possResendReportIndex());
            rows.setFlag(sessionId, IS_REPLY_PRESET, saved.isReplyPreset());
            rows.setFlag(sessionId, IS_UNTRUSTED, saved.isUntrusted());
            rows.setFlag(sessionId, IS_RESET_DUE, isResetDue(sessionId) || saved.isResetDue());
        } else if (getNextSeqNum(sessionId) == getReplySeqNum(sessionId) + 1) {
            rows.setValue(sessionId, NEXT_SEQ_NUM, getReplySeqNum(sessionId));
            rows.setFlag(sessionId, IS_REPLY_PRESET, saved.isReplyPreset());
        }
    }

    void closeConnection(int sessionId) {
        rows.setValue(sessionId, CONNECTION, CLOSED);
    }

    void orphanConnection(int sessionId) {
        rows.setValue(sessionId, CONNECTION, ORPHANED);
    }

    void markJournalReplayed(int sessionId) {
        rows.setFlag(sessionId, IS_JOURNAL_REPLAYED, true);
    }

    void distrustOwner(int sessionId) {
        rows.setFlag(sessionId, IS_UNTRUSTED, true);
    }

    /** Starts an epoch without a Logon. */
    void fenceEpoch(int sessionId) {
        rows.addValue(sessionId, EPOCH, 1);
    }

    /** The broker's clock has stepped back to {@code sendingTimeNs}. */
    void rewindLogonSendingTime(int sessionId, long sendingTimeNs) {
        rows.setValue(sessionId, LOGON_SENDING_TIME_NS, sendingTimeNs);
    }

    // Transitions of the numbering.

    /** Every inbound number below {@code nextInboundSeqNum} has a durable outcome. */
    void settleInboundNumbers(int sessionId, long nextInboundSeqNum) {
        rows.raiseValue(sessionId, NEXT_INBOUND_SEQ_NUM, nextInboundSeqNum);
    }

    /** Unlike {@link #settleInboundNumbers}, this can lower the number. */
    void restartInboundNumbers(int sessionId, long nextInboundSeqNum) {
        rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, nextInboundSeqNum);
    }

    /** Gives the next numbers to the reports through {@code lastReportIndex}. */
    void numberReports(int sessionId, long lastReportIndex) {
        takeSeqNums(sessionId, lastReportIndex - getNumberedReportIndex(sessionId));
        rows.setValue(sessionId, NUMBERED_REPORT_INDEX, lastReportIndex);
    }

    /** Uses up {@code count} numbers that belong to no report, and returns the first. */
    long takeSeqNums(int sessionId, long count) {
        return rows.addValue(sessionId, NEXT_SEQ_NUM, count) - count;
    }

    /** The reports through {@code reportIndex} carry PossResend(97)=Y if they are numbered from now on. */
    void markPossiblySent(int sessionId, long reportIndex) {
        rows.raiseValue(sessionId, POSS_RESEND_REPORT_INDEX, reportIndex);
    }

    void markDelivered(int sessionId, long reportIndex) {
        rows.raiseValue(sessionId, DELIVERED_REPORT_INDEX, Math.min(reportIndex, getNumberedReportIndex(sessionId)));
    }

    /** The reports after {@code reportIndex} count as undelivered again. */
    void revokeDelivery(int sessionId, long reportIndex) {
        rows.setValue(sessionId, DELIVERED_REPORT_INDEX, Math.min(reportIndex, getDeliveredReportIndex(sessionId)));
    }

    /** No connection will get the reports through {@code reportIndex}. */
    void waiveReports(int sessionId, long reportIndex) {
        rows.raiseValue(sessionId, NUMBERED_REPORT_INDEX, reportIndex);
        markDelivered(sessionId, reportIndex);
    }

    /** Moves the frontier back to the delivered reports, so that the others get new numbers from {@code nextSeqNum} on. */
    void rewindFrontier(int sessionId, long nextSeqNum) {
        rows.setValue(sessionId, NUMBERED_REPORT_INDEX, getDeliveredReportIndex(sessionId));
        rows.setValue(sessionId, NEXT_SEQ_NUM, nextSeqNum);
    }

    void freezeFrontier(int sessionId) {
        rows.setFlag(sessionId, IS_FROZEN, true);
    }

    void scheduleReset(int sessionId) {
        rows.setFlag(sessionId, IS_RESET_DUE, true);
    }

    /** The next Logon reply takes the next number. Closing an orphaned session keeps a later journal replay from moving that. */
    void presetReply(int sessionId) {
        rows.setFlag(sessionId, IS_UNTRUSTED, isDeliveryUncertain(sessionId));
        closeConnection(sessionId);
        rows.setFlag(sessionId, IS_REPLY_PRESET, true);
        rows.setFlag(sessionId, IS_RESET_DUE, false);
    }
}
