package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.CLOSED;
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

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The transitions of docs/sequence-numbers.md. */
public final class SessionNumbering {
    /** Far above any real number, and low enough that no sum of numbers overflows. */
    public static final long MAX_SEQ_NUM = 1L << 48;

    private static final byte NO_PENDING_STATUS = 0;

    private final SessionDirectory directory;
    private final SessionTable table;
    private final LongTable rows;
    private final ReportStreams streams;
    private final SequenceRuns runs;
    private final ReportStore store;
    private final HeldRequestTable heldRequests;
    private final LogonRules rules;
    private final MovingSessions movingSessions;
    private final SessionListener listener;
    private final DirectBuffer body = new UnsafeBuffer(new byte[0]);

    public SessionNumbering(
            SessionDirectory directory,
            SessionTable table,
            ReportStreams streams,
            SequenceRuns runs,
            ReportStore store,
            HeldRequestTable heldRequests,
            MovingSessions movingSessions,
            SessionListener listener) {
        this.directory = directory;
        this.table = table;
        this.rows = table.rows;
        this.streams = streams;
        this.runs = runs;
        this.store = store;
        this.heldRequests = heldRequests;
        this.rules = new LogonRules(directory, table);
        this.movingSessions = movingSessions;
        this.listener = listener;
    }

    public void initializeSession(int sessionId) {
        rows.setValue(sessionId, OWNER_CLIENT_ID, SessionListener.NO_CLIENT);
        rows.setValue(sessionId, NEXT_SEQ_NUM, 1);
        rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, 1);
    }

    /** Returns whether an order request is of the current epoch and not a repeat, and if so uses up its number. */
    public boolean admitRequest(int clientId, int sessionId, int epoch, long inboundSeqNum) {
        if (!isCurrentOwner(clientId, sessionId, epoch)
                || inboundSeqNum < rows.getValue(sessionId, NEXT_INBOUND_SEQ_NUM)
                || inboundSeqNum > MAX_SEQ_NUM) {
            return false;
        }
        rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, inboundSeqNum + 1);
        return true;
    }

    /** A closing record overtakes queued orders, so an order may be applied after its session's disconnection. */
    public void cancelOrdersIfDisconnected(int sessionId) {
        if (!table.isLoggedOn(sessionId)) {
            movingSessions.cancelUnlessMoving(sessionId);
        }
    }

    public void applyLogon(int clientId, LogonDecoder logon, long sequenceLease) {
        int sessionId = logon.sessionId();
        if (!directory.hasSession(sessionId)) {
            return;
        }
        long replySeqNum = rules.computeReplySeqNum(clientId, logon, sequenceLease);
        LogonOutcome outcome = rules.decideLogon(clientId, logon, replySeqNum);
        if (outcome != LogonOutcome.ACCEPTED) {
            refuseLogon(clientId, logon, outcome, replySeqNum);
        } else {
            int previousOwnerClientId = table.getOwnerClientId(sessionId);
            endEpoch(sessionId);
            numberReply(clientId, logon, replySeqNum);
            openConnection(clientId, logon);
            listener.onLogonApplied(sessionId, clientId, previousOwnerClientId);
        }
    }

    public void applyRecord(int clientId, SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (record.closesSession() == Flag.TRUE && directory.hasSession(sessionId)) {
            heldRequests.onEpochClosed(sessionId, record.sessionEpoch());
        }
        if (!isCurrentOwner(clientId, sessionId, record.sessionEpoch())
                || rows.getValue(sessionId, CONNECTION) == CLOSED) {
            return;
        }
        if (!rows.getFlag(sessionId, IS_FROZEN)) {
            if (isRepeat(record)) {
                return;
            }
            if (isConsistent(record)) {
                advanceFrontier(record);
            } else {
                freezeFrontier(clientId, record);
            }
        }
        rows.raiseValue(sessionId, NEXT_INBOUND_SEQ_NUM, Math.min(record.nextInboundSeqNum(), MAX_SEQ_NUM));
        heldRequests.onInboundRecorded(sessionId, record.nextInboundSeqNum());
        if (record.closesSession() == Flag.TRUE) {
            startMoveIfRequested(record);
            endConnection(sessionId, CLOSED);
        }
    }

    /** Handles the new registration of a client, whose connections all ended with its previous process. */
    public void orphanSessions(int clientId, boolean isJournalTrusted) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            if (table.getOwnerClientId(sessionId) == clientId && rows.getValue(sessionId, CONNECTION) != CLOSED) {
                endConnection(sessionId, ORPHANED);
                if (!isJournalTrusted) {
                    rows.setFlag(sessionId, IS_UNTRUSTED, true);
                }
            }
        }
    }

    /** Lets the sessions that a restarted client left open continue exactly at any gateway. */
    public void onJournalReplayed(int clientId) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            if (table.getOwnerClientId(sessionId) == clientId && rows.getValue(sessionId, CONNECTION) == ORPHANED) {
                rows.setFlag(sessionId, IS_JOURNAL_REPLAYED, true);
            }
        }
    }

    /** Fires cancel-on-disconnect for the open sessions of a client, and leaves them open. */
    public void cancelClientOrders(int clientId) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            if (table.getOwnerClientId(sessionId) == clientId && table.isLoggedOn(sessionId)) {
                movingSessions.cancelUnlessMoving(sessionId);
            }
        }
    }

    /** Gives every later connection an epoch above {@code lastUsedEpoch}. */
    public void raiseEpochs(long lastUsedEpoch) {
        table.epochFloor.raiseValue(0, 0, Math.min(lastUsedEpoch, Integer.MAX_VALUE / 4 * 3));
    }

    public void scheduleResets() {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            if (directory.resetsAtEndOfDay(sessionId)) {
                rows.setFlag(sessionId, IS_RESET_DUE, true);
                notifyIfLogoutRequired(sessionId);
            }
        }
    }

    /** A number of 0 stays as it is. */
    public CommandOutcome setSequenceNumbers(int sessionId, long nextInboundSeqNum, long nextOutboundSeqNum) {
        if (!directory.hasSession(sessionId)) {
            return CommandOutcome.NOT_FOUND;
        }
        if (Math.min(nextInboundSeqNum, nextOutboundSeqNum) < 0
                || Math.max(nextInboundSeqNum, nextOutboundSeqNum) > MAX_SEQ_NUM) {
            return CommandOutcome.INVALID;
        }
        if (table.isLoggedOn(sessionId)) {
            return CommandOutcome.CONFLICT;
        }
        endEpoch(sessionId);
        if (nextInboundSeqNum != 0) {
            heldRequests.onSequenceReset(sessionId);
            rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, nextInboundSeqNum);
        }
        if (nextOutboundSeqNum != 0) {
            restartNumbering(sessionId, nextOutboundSeqNum);
            // Closing an orphaned session keeps a later journal replay from moving the new frontier.
            rows.setFlag(sessionId, IS_UNTRUSTED, isDeliveryUncertain(sessionId));
            rows.setValue(sessionId, CONNECTION, CLOSED);
            rows.setFlag(sessionId, IS_REPLY_PRESET, true);
            rows.setFlag(sessionId, IS_RESET_DUE, false);
        }
        return CommandOutcome.OK;
    }

    private boolean isCurrentOwner(int clientId, int sessionId, int epoch) {
        // The row of an undefined session reads as epoch 0.
        return epoch > 0
                && sessionId >= 0
                && (int) rows.getValue(sessionId, EPOCH) == epoch
                && (int) rows.getValue(sessionId, OWNER_CLIENT_ID) == clientId;
    }

    private void endEpoch(int sessionId) {
        if (table.version.isAtLeast(ClusterVersion.V2)) {
            heldRequests.endEpoch(sessionId);
        }
    }

    private void refuseLogon(int clientId, LogonDecoder logon, LogonOutcome outcome, long replySeqNum) {
        int sessionId = logon.sessionId();
        if (outcome == LogonOutcome.HANDOVER_PENDING) {
            rows.setFlag(sessionId, IS_HANDOVER_DUE, true);
            notifyIfLogoutRequired(sessionId);
        } else if (outcome == LogonOutcome.REFUSED_INVALID
                && !table.isLoggedOn(sessionId)
                && rules.continuesExactly(clientId, logon)) {
            // The broker's engine counts a Logout that is in sequence, so no other message may take its number.
            numberReports(sessionId, streams.getLastReportIndex(sessionId));
            rows.setValue(sessionId, NEXT_SEQ_NUM, replySeqNum + 1);
        }
        rows.setValue(sessionId, REFUSED_SEQ_NUM, replySeqNum);
        rows.setValue(sessionId, REFUSED_OUTCOME, outcome.value());
        rows.setValue(sessionId, REFUSED_CLIENT_ID, clientId);
        rows.setValue(sessionId, REFUSED_LOGON_ID, logon.logonId());
        listener.onLogonApplied(sessionId, clientId, SessionListener.NO_CLIENT);
    }

    private void numberReply(int clientId, LogonDecoder logon, long replySeqNum) {
        int sessionId = logon.sessionId();
        if (rules.isReset(logon)) {
            restartNumbering(sessionId, 1);
            rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, 1);
            heldRequests.onSequenceReset(sessionId);
        } else if (rules.continuesExactly(clientId, logon)) {
            numberReports(sessionId, streams.getLastReportIndex(sessionId));
        } else if (rules.skipsLease(clientId, logon)) {
            rows.setValue(sessionId, POSS_RESEND_REPORT_INDEX, streams.getLastReportIndex(sessionId));
        }
        rows.setFlag(sessionId, WAS_DELIVERY_UNCERTAIN, isDeliveryUncertain(sessionId));
        rows.setValue(sessionId, REPLY_REPORT_INDEX, rows.getValue(sessionId, NUMBERED_REPORT_INDEX));
        rows.setValue(sessionId, REPLY_SEQ_NUM, replySeqNum);
        rows.setValue(sessionId, NEXT_SEQ_NUM, replySeqNum + 1);
    }

    private boolean isDeliveryUncertain(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) != CLOSED || rows.getFlag(sessionId, IS_UNTRUSTED);
    }

    /** Moves the frontier back to the delivered reports, so that the others get new numbers after the reply. */
    private void restartNumbering(int sessionId, long nextSeqNum) {
        long possiblyWrittenIndex = isDeliveryUncertain(sessionId)
                ? streams.getLastReportIndex(sessionId)
                : rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
        if (nextSeqNum < table.getNextSeqNum(sessionId)) {
            runs.dropRuns(sessionId);
        }
        rows.raiseValue(sessionId, POSS_RESEND_REPORT_INDEX, possiblyWrittenIndex);
        rows.setValue(sessionId, NUMBERED_REPORT_INDEX, table.getDeliveredReportIndex(sessionId));
        rows.setValue(sessionId, NEXT_SEQ_NUM, nextSeqNum);
    }

    private void openConnection(int clientId, LogonDecoder logon) {
        int sessionId = logon.sessionId();
        rows.setFlag(sessionId, SessionColumns.WAS_MOVING, movingSessions.finishMove(sessionId));
        endConnection(sessionId, OPEN);
        rows.raiseValue(sessionId, EPOCH, table.epochFloor.getValue(0, 0));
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

    private void startMoveIfRequested(SequenceRecordDecoder record) {
        int timeoutS = record.reconnectTimeoutS();
        if (timeoutS != 0
                && timeoutS != SequenceRecordDecoder.reconnectTimeoutSNullValue()
                && table.version.isAtLeast(ClusterVersion.V3)
                && table.isLoggedOn(record.sessionId())) {
            movingSessions.startMove(record.sessionId(), timeoutS);
        }
    }

    private void endConnection(int sessionId, long nextConnection) {
        if (table.isLoggedOn(sessionId)) {
            movingSessions.cancelUnlessMoving(sessionId);
        }
        rows.setValue(sessionId, CONNECTION, nextConnection);
    }

    private boolean isRepeat(SequenceRecordDecoder record) {
        return record.seqNum() != 0
                && record.seqNum() < table.getNextSeqNum(record.sessionId())
                && record.reportIndex() <= rows.getValue(record.sessionId(), NUMBERED_REPORT_INDEX);
    }

    private boolean isConsistent(SequenceRecordDecoder record) {
        return record.reportIndex() >= 0
                && record.reportIndex() <= streams.getLastReportIndex(record.sessionId())
                && (record.seqNum() == 0 || record.seqNum() == computeSeqNumAfter(record));
    }

    private long computeSeqNumAfter(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        return table.getNextSeqNum(sessionId)
                + Math.max(0, record.reportIndex() - rows.getValue(sessionId, NUMBERED_REPORT_INDEX));
    }

    private void advanceFrontier(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (record.pendingStatus() != NO_PENDING_STATUS) {
            numberReports(sessionId, record.reportIndex() - 1);
        }
        numberReports(sessionId, record.reportIndex(), record.pendingStatus());
        if (record.seqNum() != 0) {
            rows.addValue(sessionId, NEXT_SEQ_NUM, 1);
            listener.onLocalMessage(sessionId);
            record.wrapBody(body);
            if (body.capacity() > 0) {
                runs.addLocalMessage(sessionId, record.seqNum(), body, store);
            }
        }
        long numberedIndex = rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
        rows.raiseValue(sessionId, DELIVERED_REPORT_INDEX, Math.min(record.deliveredReportIndex(), numberedIndex));
        if (table.version.isAtLeast(ClusterVersion.V3)) {
            runs.raiseDeliveredSeqNum(
                    sessionId, Math.min(record.deliveredSeqNum(), table.getNextSeqNum(sessionId) - 1));
        }
    }

    private void freezeFrontier(int clientId, SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        rows.setFlag(sessionId, IS_FROZEN, true);
        rows.setFlag(sessionId, IS_UNTRUSTED, true);
        listener.onSequenceViolation(
                sessionId,
                "client " + clientId + " sent seqNum=" + record.seqNum() + " after reportIndex=" + record.reportIndex()
                        + ", expected seqNum=" + computeSeqNumAfter(record) + " with lastReportIndex="
                        + streams.getLastReportIndex(sessionId));
        notifyIfLogoutRequired(sessionId);
    }

    private void notifyIfLogoutRequired(int sessionId) {
        if (table.isLogoutRequired(sessionId)) {
            listener.onLogoutRequired(sessionId, table.getOwnerClientId(sessionId));
        }
    }

    private void numberReports(int sessionId, long lastReportIndex) {
        numberReports(sessionId, lastReportIndex, NO_PENDING_STATUS);
    }

    private void numberReports(int sessionId, long lastReportIndex, byte pendingStatus) {
        numberRun(
                sessionId,
                Math.min(lastReportIndex, rows.getValue(sessionId, POSS_RESEND_REPORT_INDEX)),
                true,
                pendingStatus);
        numberRun(sessionId, lastReportIndex, false, pendingStatus);
    }

    private void numberRun(int sessionId, long lastReportIndex, boolean isPossResend, byte pendingStatus) {
        long numberedIndex = rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
        if (lastReportIndex > numberedIndex) {
            long count = lastReportIndex - numberedIndex;
            runs.addReports(
                    sessionId, table.getNextSeqNum(sessionId), numberedIndex + 1, count, isPossResend, pendingStatus);
            rows.setValue(sessionId, NUMBERED_REPORT_INDEX, lastReportIndex);
            rows.addValue(sessionId, NEXT_SEQ_NUM, count);
        }
    }
}
