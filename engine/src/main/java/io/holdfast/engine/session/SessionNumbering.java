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
import static io.holdfast.engine.session.SessionColumns.NEXT_INBOUND_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NEXT_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.NUMBERED_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.ORPHANED;
import static io.holdfast.engine.session.SessionColumns.OWNER_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.POSS_RESEND_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REPLY_REPORT_INDEX;
import static io.holdfast.engine.session.SessionColumns.REPLY_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.WAS_DELIVERY_UNCERTAIN;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InboundTimeDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The transitions of docs/sequence-numbers.md. {@link LogonApplier} selects those of a Logon. */
public final class SessionNumbering {
    /** Far above any real number, and low enough that no sum of numbers overflows. */
    public static final long MAX_SEQ_NUM = 1L << 48;

    private static final byte NO_PENDING_STATUS = 0;

    private final SessionDirectory directory;
    private final SessionTable table;
    private final LongTable rows;
    private final ReportStreams streams;
    private final SequenceRuns runs;
    private final UnsentNumbers unsentNumbers;
    private final FencedEpochs fencedEpochs;
    private final TrailAmendments amendments;
    private final ReportStore store;
    private final HeldRequestTable heldRequests;
    private final MovingSessions movingSessions;
    private final IntConsumer removeSubscriptions;
    private final SessionListener listener;
    private final DirectBuffer body = new UnsafeBuffer(new byte[0]);

    public SessionNumbering(
            SessionDirectory directory,
            SessionTable table,
            ReportStreams streams,
            SequenceRuns runs,
            UnsentNumbers unsentNumbers,
            FencedEpochs fencedEpochs,
            TrailAmendments amendments,
            ReportStore store,
            HeldRequestTable heldRequests,
            MovingSessions movingSessions,
            IntConsumer removeSubscriptions,
            SessionListener listener) {
        this.directory = directory;
        this.table = table;
        this.rows = table.rows;
        this.streams = streams;
        this.runs = runs;
        this.unsentNumbers = unsentNumbers;
        this.fencedEpochs = fencedEpochs;
        this.amendments = amendments;
        this.store = store;
        this.heldRequests = heldRequests;
        this.movingSessions = movingSessions;
        this.removeSubscriptions = removeSubscriptions;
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
                || inboundSeqNum > MAX_SEQ_NUM
                || isEndedByDataLoss(sessionId)) {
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

    public void applyRecord(int clientId, SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (record.closesSession() == Flag.TRUE && directory.hasSession(sessionId)) {
            heldRequests.onEpochClosed(sessionId, record.sessionEpoch());
        }
        if (!isCurrentOwner(clientId, sessionId, record.sessionEpoch())
                || rows.getValue(sessionId, CONNECTION) == CLOSED
                || isEndedByDataLoss(sessionId)) {
            if (directory.hasSession(sessionId)) {
                fencedEpochs.applyRecord(clientId, record);
            }
            return;
        }
        completeDeferredReset(sessionId);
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
        startMoveIfRequested(record);
        if (record.closesSession() == Flag.TRUE) {
            unsentNumbers.onConnectionClosed(record, table.getNextSeqNum(sessionId));
            endConnection(sessionId, CLOSED);
        }
    }

    /** If the broker has stayed on its connection after the refused Logons, they were those of another engine. */
    public void applyInboundTime(int clientId, InboundTimeDecoder message) {
        int sessionId = message.sessionId();
        if (!isCurrentOwner(clientId, sessionId, message.sessionEpoch())) {
            return;
        }
        if (directory.resetsAtEndOfDay(sessionId) && table.version.isAtLeast(ClusterVersion.V4)) {
            table.failedLogons.discardSeries(sessionId, message.sendingTimeNs());
        }
        if (table.outOfSequenceLogouts.areLogonsBefore(sessionId, message.sendingTimeNs())) {
            table.outOfSequenceLogouts.clearLogouts(sessionId);
            if (table.hasLogoutAboveLease(sessionId)) {
                clearLogoutCount(sessionId);
            }
        }
    }

    /** Handles the new registration of a client, whose connections all ended with its previous process. */
    public void orphanSessions(int clientId, boolean isJournalTrusted) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            withdrawHandoverRequest(clientId, sessionId);
            if (table.getOwnerClientId(sessionId) == clientId && rows.getValue(sessionId, CONNECTION) != CLOSED) {
                if (table.isLoggedOn(sessionId) && table.version.isAtLeast(ClusterVersion.V4)) {
                    table.restartReportIndexes.setValue(sessionId, 0, streams.getLastReportIndex(sessionId) + 1);
                }
                endConnection(sessionId, ORPHANED);
                if (!isJournalTrusted) {
                    if (!rows.getFlag(sessionId, IS_UNTRUSTED) && table.version.isAtLeast(ClusterVersion.V4)) {
                        amendments.storeAmendment(
                                sessionId, encodeUnclosedEpoch(sessionId, MAX_SEQ_NUM, /* awaitsRecords= */ false));
                    }
                    rows.setFlag(sessionId, IS_UNTRUSTED, true);
                }
            }
            if (!isJournalTrusted) {
                fencedEpochs.finishEpochs(sessionId, clientId, /* isJournalComplete= */ false);
            }
        }
    }

    /** Lets the sessions that a restarted client left open continue at any gateway, without repeating a report. */
    public void onJournalReplayed(int clientId, long sequenceLease) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            fencedEpochs.finishEpochs(sessionId, clientId, /* isJournalComplete= */ true);
            if (table.getOwnerClientId(sessionId) == clientId && rows.getValue(sessionId, CONNECTION) == ORPHANED) {
                rows.setFlag(sessionId, IS_JOURNAL_REPLAYED, true);
                if (!rows.getFlag(sessionId, IS_UNTRUSTED)) {
                    skipUnrecordedNumbers(sessionId, sequenceLease);
                }
            }
        }
    }

    /** Fires cancel-on-disconnect for the open sessions of a client, and leaves them open. */
    public void cancelClientOrders(int clientId) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            withdrawHandoverRequest(clientId, sessionId);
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
                if (!rows.getFlag(sessionId, IS_RESET_DUE)) {
                    clearLogoutCount(sessionId);
                }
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
        if (table.isServed(sessionId)) {
            return CommandOutcome.CONFLICT;
        }
        // The command replaces a due reset, and only the operator knows whether the broker has reset the other number.
        if (rows.getFlag(sessionId, IS_RESET_DUE)
                && Math.min(nextInboundSeqNum, nextOutboundSeqNum) == 0
                && table.version.isAtLeast(ClusterVersion.V4)) {
            return CommandOutcome.INVALID;
        }
        endEpoch(sessionId);
        if (table.isLoggedOn(sessionId) || nextOutboundSeqNum != 0) {
            saveFencedFrontier(sessionId, SessionListener.NO_CLIENT, /* isExact= */ false);
        }
        if (table.isLoggedOn(sessionId)) {
            fenceOwner(sessionId);
        }
        if (nextInboundSeqNum != 0) {
            heldRequests.onSequenceReset(sessionId, table.getEpoch(sessionId));
            if (!table.version.isAtLeast(ClusterVersion.V4)) {
                endSubscriptions(sessionId);
            }
            rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, nextInboundSeqNum);
            table.failedLogons.discardRecordedSeries(sessionId);
        }
        if (nextOutboundSeqNum != 0) {
            UndeliveredRuns undelivered = runs.findUndeliveredRuns(sessionId, table.getDeliveredReportIndex(sessionId));
            restartNumbering(sessionId, nextOutboundSeqNum);
            // Only the runs of cluster version 4 are marked as local messages, so earlier versions number nothing here.
            renumberRuns(sessionId, undelivered);
            clearLogoutCount(sessionId);
            table.outOfSequenceLogouts.clearLogouts(sessionId);
            // Closing an orphaned session keeps a later journal replay from moving the new frontier.
            rows.setFlag(sessionId, IS_UNTRUSTED, isDeliveryUncertain(sessionId));
            rows.setValue(sessionId, CONNECTION, CLOSED);
            rows.setFlag(sessionId, IS_REPLY_PRESET, true);
            rows.setFlag(sessionId, IS_RESET_DUE, false);
        }
        return CommandOutcome.OK;
    }

    /** Tells whether no connection can have written {@code seqNum} of the run {@code runIndex}, although a resend still may. */
    public boolean isUnsent(int sessionId, int runIndex, long seqNum) {
        return runIndex >= runs.getFirstRun(sessionId)
                && !isDeliveryUncertain(sessionId)
                && unsentNumbers.containsSeqNum(sessionId, seqNum);
    }

    private boolean isCurrentOwner(int clientId, int sessionId, int epoch) {
        // The row of an undefined session reads as epoch 0.
        return epoch > 0
                && sessionId >= 0
                && (int) rows.getValue(sessionId, EPOCH) == epoch
                && (int) rows.getValue(sessionId, OWNER_CLIENT_ID) == clientId;
    }

    /** A Logon that is still provisional may have been answered, so its numbering stands. */
    void endEpoch(int sessionId) {
        finalizeLogon(sessionId);
        if (isDeliveryUncertain(sessionId)) {
            unsentNumbers.discardRanges(sessionId);
        }
        if (table.version.isAtLeast(ClusterVersion.V2)) {
            heldRequests.endEpoch(sessionId);
        }
    }

    /**
     * Lets the audit trail take the records that the owner of the ending epoch has yet to commit, and name what it may lack.
     *
     * @param isExact whether the next epoch gives each report without a record the number that it may have had
     */
    void saveFencedFrontier(int sessionId, int nextClientId, boolean isExact) {
        if (!table.version.isAtLeast(ClusterVersion.V4) || rows.getValue(sessionId, CONNECTION) == CLOSED) {
            return;
        }
        boolean isUntrusted = rows.getFlag(sessionId, IS_UNTRUSTED);
        boolean mayHaveRecords = table.mayHaveUncommittedRecords(sessionId);
        boolean awaitsRecords = !isUntrusted && mayHaveRecords && table.getOwnerClientId(sessionId) != nextClientId;
        long reportCount = table.countUnnumberedReports(sessionId);
        if (isUntrusted || awaitsRecords) {
            amendments.storeAmendment(sessionId, encodeUnclosedEpoch(sessionId, MAX_SEQ_NUM, awaitsRecords));
        } else if (!isExact
                && reportCount > 0
                && rows.getValue(sessionId, CONNECTION) == ORPHANED
                && !table.outagePhases.mayJournalBeIncomplete(sessionId)) {
            long endSeqNum = table.getNextSeqNum(sessionId) + reportCount;
            amendments.storeAmendment(sessionId, encodeUnclosedEpoch(sessionId, endSeqNum, /* awaitsRecords= */ false));
        }
        if (mayHaveRecords && !rows.getFlag(sessionId, IS_FROZEN)) {
            fencedEpochs.addEpoch(sessionId, table, runs.getEndRun(sessionId), awaitsRecords);
        }
    }

    /** Stores what is undecided about each session's trail, because the day's file cannot change afterwards. */
    public void onDaySealed() {
        for (int sessionId = 0;
                sessionId < directory.getSessionCount() && table.version.isAtLeast(ClusterVersion.V4);
                sessionId++) {
            unsentNumbers.onDaySealed(
                    sessionId,
                    runs.findFirstUndeliveredSeqNum(sessionId),
                    runs.getFirstRun(sessionId),
                    runs.getEndRun(sessionId));
            if (table.isLoggedOn(sessionId) && !table.isServed(sessionId)) {
                amendments.storeUnclosedEpochAtSeal(
                        encodeUnclosedEpoch(sessionId, MAX_SEQ_NUM, /* awaitsRecords= */ true));
            }
        }
    }

    private int encodeUnclosedEpoch(int sessionId, long endSeqNum, boolean awaitsRecords) {
        return amendments.encodeUnclosedEpoch(
                sessionId,
                table.getEpoch(sessionId),
                table.getOwnerClientId(sessionId),
                table.getNextSeqNum(sessionId),
                endSeqNum,
                awaitsRecords);
    }

    /** The lost entries may have resent any number, and a late record may name a lost report. */
    void onDataLost(int sessionId) {
        unsentNumbers.discardRanges(sessionId);
        fencedEpochs.discardEpochs(sessionId);
    }

    void finalizeLogon(int sessionId) {
        if (table.provisionalLogons.isProvisional(sessionId)) {
            completeDeferredReset(sessionId);
            table.provisionalLogons.discardRow(sessionId);
            table.earlyLogoutCounts.clearCount(sessionId);
            table.failedLogons.onLogonFinalized(sessionId);
        }
    }

    void withdrawHandoverRequest(int clientId, int sessionId) {
        if (rows.getFlag(sessionId, IS_HANDOVER_DUE) && table.handoverRequests.getClientId(sessionId) == clientId) {
            rows.setFlag(sessionId, IS_HANDOVER_DUE, false);
            notifyIfLogoutRequired(sessionId);
        }
    }

    /** For a provisional Logon this changes only the session's row. */
    void startReset(int sessionId) {
        restartNumbering(sessionId, 1);
        rows.setValue(sessionId, NEXT_INBOUND_SEQ_NUM, 1);
        if (!table.isResetDeferred(sessionId)) {
            completeReset(sessionId, table.getEpoch(sessionId));
        }
    }

    void skipLease(int sessionId) {
        rows.setValue(sessionId, POSS_RESEND_REPORT_INDEX, streams.getLastReportIndex(sessionId));
        clearLogoutCount(sessionId);
    }

    void numberAllReports(int sessionId) {
        long firstSeqNum = table.getNextSeqNum(sessionId);
        numberReports(sessionId, streams.getLastReportIndex(sessionId));
        if (!isDeliveryUncertain(sessionId)) {
            unsentNumbers.addRange(sessionId, firstSeqNum, table.getNextSeqNum(sessionId));
        }
    }

    /** Numbers the reports that the last connection of a trusted session may have sent without a record. */
    void numberPossiblySentReports(int sessionId) {
        long connection = rows.getValue(sessionId, CONNECTION);
        if (connection == ORPHANED && table.restartReportIndexes.getFlag(sessionId, 0)) {
            numberReports(sessionId, table.restartReportIndexes.getValue(sessionId, 0) - 1);
        } else if (connection != CLOSED) {
            numberAllReports(sessionId);
        }
    }

    void numberReply(int sessionId, long replySeqNum) {
        rows.setFlag(sessionId, WAS_DELIVERY_UNCERTAIN, isDeliveryUncertain(sessionId));
        rows.setValue(sessionId, REPLY_REPORT_INDEX, rows.getValue(sessionId, NUMBERED_REPORT_INDEX));
        rows.setValue(sessionId, REPLY_SEQ_NUM, replySeqNum);
        rows.setValue(sessionId, NEXT_SEQ_NUM, replySeqNum + 1);
    }

    /** A journal that ends in an outage may be an image, after which the gateway sent further local messages. */
    private void skipUnrecordedNumbers(int sessionId, long sequenceLease) {
        if (table.outagePhases.isInOutage(sessionId)) {
            table.outagePhases.markLeaseSkipped(sessionId);
            rows.addValue(sessionId, NEXT_SEQ_NUM, table.countUnnumberedReports(sessionId) + sequenceLease);
            if (table.hasLogoutAboveLease(sessionId)) {
                rows.addValue(sessionId, NEXT_SEQ_NUM, table.logoutCounts.getValue(sessionId, 0));
                clearLogoutCount(sessionId);
            }
        }
    }

    private void completeDeferredReset(int sessionId) {
        if (table.isResetDeferred(sessionId)) {
            UndeliveredRuns undelivered = table.findRunsToRenumber(sessionId);
            dropRuns(sessionId);
            renumberRuns(sessionId, undelivered);
            completeReset(sessionId, table.getEpoch(sessionId) - 1);
            table.provisionalLogons.onResetCompleted(sessionId);
        }
    }

    private void renumberRuns(int sessionId, UndeliveredRuns undelivered) {
        long firstSeqNum = table.getNextSeqNum(sessionId);
        runs.renumberRuns(
                sessionId,
                undelivered,
                reportIndex -> numberReports(sessionId, reportIndex),
                () -> rows.addValue(sessionId, NEXT_SEQ_NUM, 1) - 1);
        unsentNumbers.addRange(sessionId, firstSeqNum, table.getNextSeqNum(sessionId));
    }

    private void dropRuns(int sessionId) {
        unsentNumbers.onRunsDropped(sessionId, runs.getFirstRun(sessionId), runs.getEndRun(sessionId));
        runs.dropRuns(sessionId);
    }

    private void completeReset(int sessionId, int lastEpochBeforeReset) {
        heldRequests.onSequenceReset(sessionId, lastEpochBeforeReset);
        endSubscriptions(sessionId);
        clearLogoutCount(sessionId);
        table.outOfSequenceLogouts.clearLogouts(sessionId);
    }

    private void endSubscriptions(int sessionId) {
        if (table.version.isAtLeast(ClusterVersion.V3)) {
            removeSubscriptions.accept(sessionId);
        }
    }

    void clearLogoutCount(int sessionId) {
        if (table.logoutCounts.getFlag(sessionId, 0)) {
            table.logoutCounts.setValue(sessionId, 0, 0);
        }
    }

    /** Starts an epoch without a connection or requests, so that a lost owner that returns disconnects the session. */
    private void fenceOwner(int sessionId) {
        endConnection(sessionId, CLOSED);
        rows.addValue(sessionId, EPOCH, 1);
        endEpoch(sessionId);
        // The next Logon must still wait for the owner's held requests, and skip its lease.
        rows.setValue(sessionId, CONNECTION, ORPHANED);
        rows.setFlag(sessionId, IS_UNTRUSTED, true);
        listener.onLogonApplied(sessionId, SessionListener.NO_CLIENT, table.getOwnerClientId(sessionId));
    }

    private boolean isDeliveryUncertain(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) != CLOSED || rows.getFlag(sessionId, IS_UNTRUSTED);
    }

    /** Moves the frontier back to the delivered reports, so that the others get new numbers after the reply. */
    void restartNumbering(int sessionId, long nextSeqNum) {
        long possiblyWrittenIndex = isDeliveryUncertain(sessionId)
                ? streams.getLastReportIndex(sessionId)
                : rows.getValue(sessionId, NUMBERED_REPORT_INDEX);
        if (nextSeqNum < table.getNextSeqNum(sessionId) && !table.isResetDeferred(sessionId)) {
            dropRuns(sessionId);
        }
        rows.raiseValue(sessionId, POSS_RESEND_REPORT_INDEX, possiblyWrittenIndex);
        rows.setValue(sessionId, NUMBERED_REPORT_INDEX, table.getDeliveredReportIndex(sessionId));
        rows.setValue(sessionId, NEXT_SEQ_NUM, nextSeqNum);
    }

    private void startMoveIfRequested(SequenceRecordDecoder record) {
        int timeoutS = record.reconnectTimeoutS();
        int sessionId = record.sessionId();
        boolean hasTimeout = timeoutS != 0 && timeoutS != SequenceRecordDecoder.reconnectTimeoutSNullValue();
        boolean isClosing = record.closesSession() == Flag.TRUE;
        boolean isVersion4 = table.version.isAtLeast(ClusterVersion.V4);
        if (!table.isLoggedOn(sessionId)) {
            return;
        }
        // The Logout of an announced move restarts its timeout, and a close without that Logout withdraws it.
        if (isVersion4 && (isClosing ? !hasTimeout && !table.provisionalLogons.isProvisional(sessionId) : hasTimeout)) {
            movingSessions.finishMove(sessionId);
        }
        boolean mayStartMove = isVersion4 ? !movingSessions.isMoving(sessionId) : isClosing;
        if (mayStartMove && hasTimeout && table.version.isAtLeast(ClusterVersion.V3)) {
            movingSessions.startMove(sessionId, timeoutS);
        }
    }

    void endConnection(int sessionId, long nextConnection) {
        if (table.isLoggedOn(sessionId)) {
            movingSessions.cancelUnlessMoving(sessionId);
        }
        rows.setValue(sessionId, CONNECTION, nextConnection);
    }

    /** The responses in such an epoch's records are gap-filled, so the broker must resend their requests. */
    private boolean isEndedByDataLoss(int sessionId) {
        return rows.getFlag(sessionId, IS_FROZEN)
                && table.getEpoch(sessionId) <= table.epochFloor.getValue(0, 0)
                && table.version.isAtLeast(ClusterVersion.V4);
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
                if (table.version.isAtLeast(ClusterVersion.V4)) {
                    runs.markLocalMessage(sessionId);
                }
            }
        }
        // After a refused Logon, the owner may be writing to a connection that the broker has left.
        if (!table.outOfSequenceLogouts.hasLogout(sessionId)) {
            recordDelivery(record);
        }
        if (table.version.isAtLeast(ClusterVersion.V4)) {
            table.outagePhases.raisePhase(sessionId, record.outagePhase());
        }
    }

    private void recordDelivery(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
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

    void notifyIfLogoutRequired(int sessionId) {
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
