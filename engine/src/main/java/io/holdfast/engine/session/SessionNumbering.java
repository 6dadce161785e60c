package io.holdfast.engine.session;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.ResponseBlocks;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.RepeatMessagesDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Applies records, registrations and commands to the sessions, and keeps the runs and the audit trail in step with {@link SessionRows}. */
public final class SessionNumbering {
    /** Far above any real number, and low enough that no sum of numbers overflows. */
    public static final long MAX_SEQ_NUM = 1L << 48;

    private static final byte NO_PENDING_STATUS = 0;

    private final SessionDirectory directory;
    private final SessionTable table;
    private final SessionRows rows;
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
    private long entryTimeNs;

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
        rows.initializeRow(sessionId);
    }

    /** Returns whether an order request is of the current epoch and not a repeat, and if so uses up its number. */
    public boolean admitRequest(int clientId, int sessionId, int epoch, long inboundSeqNum) {
        if (!rows.isCurrentOwner(sessionId, clientId, epoch)
                || inboundSeqNum < rows.getNextInboundSeqNum(sessionId)
                || inboundSeqNum > MAX_SEQ_NUM
                || isEndedByDataLoss(sessionId)) {
            return false;
        }
        rows.settleInboundNumbers(sessionId, inboundSeqNum + 1);
        return true;
    }

    /** A closing record overtakes queued orders, so an order may be applied after its session's disconnection. */
    public void cancelOrdersIfDisconnected(int sessionId) {
        if (!table.isLoggedOn(sessionId)) {
            movingSessions.cancelUnlessMoving(sessionId);
        }
    }

    /** Queues the rows of the small tables that {@link #applyRecord} reads for every record. */
    public void prefetchForRecord(int sessionId, PrefetchQueue queue) {
        table.confirmations.prefetchForRecord(sessionId, queue);
        table.legacyRefusals.outOfSequenceLogouts.prefetchForRecord(sessionId, queue);
        table.outagePhases.prefetchForRecord(sessionId, queue);
        heldRequests.prefetchForRecord(sessionId, queue);
        movingSessions.prefetchForRecord(sessionId, queue);
    }

    public void applyRecord(int clientId, SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (record.closesSession() == Flag.TRUE && directory.hasSession(sessionId)) {
            heldRequests.onEpochClosed(sessionId, record.sessionEpoch());
        }
        if (!rows.isCurrentOwner(sessionId, clientId, record.sessionEpoch())
                || rows.isClosed(sessionId)
                || isEndedByDataLoss(sessionId)) {
            if (directory.hasSession(sessionId)) {
                fencedEpochs.applyRecord(clientId, record);
            }
            return;
        }
        completeDeferredReset(sessionId);
        if (!rows.isFrozen(sessionId)) {
            if (isRepeat(record)) {
                return;
            }
            if (isConsistent(record)) {
                advanceFrontier(record);
                heldRequests.onRequestsRefused(sessionId, record.firstRefusedSeqNum(), record.refusedBits());
            } else {
                freezeFrontier(clientId, record);
            }
        }
        rows.settleInboundNumbers(sessionId, Math.min(record.nextInboundSeqNum(), MAX_SEQ_NUM));
        heldRequests.onInboundRecorded(sessionId, record.nextInboundSeqNum());
        startMoveIfRequested(record);
        if (record.closesSession() == Flag.TRUE) {
            unsentNumbers.onConnectionClosed(record, table.getNextSeqNum(sessionId));
            closeConnection(sessionId);
        }
    }

    /** Makes the next Logon repeat the unconfirmed messages, as it does after a refused one. */
    public void scheduleRepeat(int clientId, RepeatMessagesDecoder request) {
        int sessionId = request.sessionId();
        if (table.waivesOnlyConfirmed()
                && rows.isCurrentOwner(sessionId, clientId, request.sessionEpoch())
                && !rows.isReplyPreset(sessionId)
                && request.firstSeqNum() >= 1
                && request.firstSeqNum() < table.getNextSeqNum(sessionId)) {
            table.confirmations.confirmMessagesBelow(sessionId, request.firstSeqNum());
            table.logonHistory.addLogouts(sessionId, /* logoutCount= */ 0, request.firstSeqNum());
        }
    }

    /** Handles the new registration of a client, whose connections all ended with its previous process. */
    public void orphanSessions(int clientId, boolean isJournalTrusted) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            withdrawHandoverRequest(clientId, sessionId);
            if (table.getOwnerClientId(sessionId) == clientId && !rows.isClosed(sessionId)) {
                if (table.isLoggedOn(sessionId)) {
                    table.legacyRefusals.onConnectionOrphaned(sessionId, streams.getLastReportIndex(sessionId));
                }
                cancelOrdersOfConnection(sessionId);
                rows.orphanConnection(sessionId);
                if (!isJournalTrusted) {
                    if (!rows.isUntrusted(sessionId) && table.version.isAtLeast(ClusterVersion.V4)) {
                        amendments.storeAmendment(
                                sessionId, encodeUnclosedEpoch(sessionId, MAX_SEQ_NUM, /* awaitsRecords= */ false));
                    }
                    rows.distrustOwner(sessionId);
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
            if (table.getOwnerClientId(sessionId) == clientId && rows.isOrphaned(sessionId)) {
                rows.markJournalReplayed(sessionId);
                if (!rows.isUntrusted(sessionId)) {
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
                if (!rows.isResetDue(sessionId)) {
                    table.legacyRefusals.clearLogoutCount(sessionId);
                }
                rows.scheduleReset(sessionId);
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
        if (rows.isResetDue(sessionId)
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
            rows.restartInboundNumbers(sessionId, nextInboundSeqNum);
            table.legacyRefusals.failedLogons.discardRecordedSeries(sessionId);
            if (table.repeatsAfterRefusal()) {
                table.logonHistory.setResetLogonSeqNum(sessionId, 0);
            }
        }
        if (nextOutboundSeqNum != 0) {
            presetReply(sessionId, nextOutboundSeqNum);
        }
        return CommandOutcome.OK;
    }

    /** Tells whether no connection can have written {@code seqNum} of the run {@code runIndex}, although a resend still may. */
    public boolean isUnsent(int sessionId, int runIndex, long seqNum) {
        return runIndex >= runs.getFirstRun(sessionId)
                && !rows.isDeliveryUncertain(sessionId)
                && unsentNumbers.containsSeqNum(sessionId, seqNum);
    }

    /** A Logon that is still provisional may have been answered, so its numbering stands. */
    void endEpoch(int sessionId) {
        finalizeLogon(sessionId);
        if (rows.isDeliveryUncertain(sessionId)) {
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
        if (!table.version.isAtLeast(ClusterVersion.V4) || rows.isClosed(sessionId)) {
            return;
        }
        boolean isUntrusted = rows.isUntrusted(sessionId);
        boolean mayHaveRecords = table.mayHaveUncommittedRecords(sessionId);
        boolean awaitsRecords = !isUntrusted && mayHaveRecords && table.getOwnerClientId(sessionId) != nextClientId;
        long reportCount = table.countUnnumberedReports(sessionId);
        if (isUntrusted || awaitsRecords) {
            amendments.storeAmendment(sessionId, encodeUnclosedEpoch(sessionId, MAX_SEQ_NUM, awaitsRecords));
        } else if (!isExact
                && reportCount > 0
                && rows.isOrphaned(sessionId)
                && !table.outagePhases.mayJournalBeIncomplete(sessionId)) {
            long endSeqNum = table.getNextSeqNum(sessionId) + reportCount;
            amendments.storeAmendment(sessionId, encodeUnclosedEpoch(sessionId, endSeqNum, /* awaitsRecords= */ false));
        }
        if (mayHaveRecords && !rows.isFrozen(sessionId)) {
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
            table.legacyRefusals.onLogonFinalized(sessionId);
        }
    }

    void withdrawHandoverRequest(int clientId, int sessionId) {
        if (rows.isHandoverDue(sessionId) && table.handoverRequests.getClientId(sessionId) == clientId) {
            rows.withdrawHandover(sessionId);
            notifyIfLogoutRequired(sessionId);
        }
    }

    /** For a provisional Logon this drops no run. If it is abandoned, the unconfirmed messages stay undelivered. */
    void startReset(int sessionId, long replySeqNum) {
        if (table.waivesOnlyConfirmed()) {
            long firstSeqNum = table.confirmations.getFinalSeqNum(sessionId) + 1;
            long endSeqNum = runs.getDeliveredSeqNum(sessionId) + 1;
            table.confirmations.revokeUnconfirmedDelivery(sessionId);
            table.keptRuns.setRuns(
                    sessionId,
                    replySeqNum == 1
                                    && table.isResetDeferred(sessionId)
                                    && !table.confirmations.hasRepeatedRange(sessionId)
                            ? runs.findKeptRuns(sessionId, table.getDeliveredReportIndex(sessionId))
                            : UndeliveredRuns.NONE);
            if (!table.keptRuns.hasRuns(sessionId)) {
                storeWrittenRange(sessionId, firstSeqNum, endSeqNum);
            }
        }
        restartNumbering(sessionId, 1);
        rows.restartInboundNumbers(sessionId, 1);
        if (!table.isResetDeferred(sessionId)) {
            completeReset(sessionId, table.getEpoch(sessionId));
        }
    }

    void markReportsPossiblySent(int sessionId) {
        rows.markPossiblySent(sessionId, streams.getLastReportIndex(sessionId));
    }

    /**
     * Numbers the unconfirmed messages again, from {@code firstSeqNum}. An engine that counts every Logout, such as QuickFIX C++,
     * has skipped one of their numbers for each refused Logon.
     */
    void repeatUnconfirmedMessages(int sessionId, long firstSeqNum) {
        revokeUnconfirmedDelivery(sessionId);
        table.confirmations.addRepeatedRange(sessionId, firstSeqNum);
        renumberUndeliveredMessages(sessionId, firstSeqNum);
        runs.raiseDeliveredSeqNum(sessionId, firstSeqNum - 1);
    }

    private void revokeUnconfirmedDelivery(int sessionId) {
        storeWrittenRange(
                sessionId, table.confirmations.getFinalSeqNum(sessionId) + 1, runs.getDeliveredSeqNum(sessionId) + 1);
        table.confirmations.revokeUnconfirmedDelivery(sessionId);
    }

    private void storeWrittenRange(int sessionId, long firstSeqNum, long endSeqNum) {
        if (table.waivesOnlyConfirmed() && runs.findNextStoredSeqNum(sessionId, firstSeqNum) < endSeqNum) {
            unsentNumbers.storeWrittenRange(
                    sessionId, firstSeqNum, endSeqNum, runs.getFirstRun(sessionId), runs.getEndRun(sessionId));
        }
    }

    private void presetReply(int sessionId, long nextSeqNum) {
        if (table.logonHistory.getLastLogoutSeqNum(sessionId) > 0) {
            revokeUnconfirmedDelivery(sessionId);
            table.confirmations.addRepeatedRange(sessionId, nextSeqNum);
            table.logonHistory.clearLogouts(sessionId);
        } else if (table.waivesOnlyConfirmed() && nextSeqNum < table.getNextSeqNum(sessionId)) {
            revokeUnconfirmedDelivery(sessionId);
        }
        table.legacyRefusals.clearLogouts(sessionId);
        renumberUndeliveredMessages(sessionId, nextSeqNum);
        rows.presetReply(sessionId);
    }

    /** Numbers the local messages and the reports among them. The later reports are left to follow the reply. */
    private void renumberUndeliveredMessages(int sessionId, long firstSeqNum) {
        UndeliveredRuns undelivered = runs.findUndeliveredRuns(sessionId, table.getDeliveredReportIndex(sessionId));
        restartNumbering(sessionId, firstSeqNum);
        // Only the runs of cluster version 4 are marked as local messages, so earlier versions number nothing here.
        renumberRuns(sessionId, undelivered);
    }

    void numberAllReports(int sessionId) {
        long firstSeqNum = table.getNextSeqNum(sessionId);
        numberReports(sessionId, streams.getLastReportIndex(sessionId));
        if (!rows.isDeliveryUncertain(sessionId)) {
            unsentNumbers.addRange(sessionId, firstSeqNum, table.getNextSeqNum(sessionId));
        }
    }

    /** A journal that ends in an outage may be an image, after which the gateway sent further local messages. */
    private void skipUnrecordedNumbers(int sessionId, long sequenceLease) {
        if (table.outagePhases.isInOutage(sessionId)) {
            table.outagePhases.markLeaseSkipped(sessionId);
            rows.takeSeqNums(sessionId, table.countUnnumberedReports(sessionId) + sequenceLease);
            table.legacyRefusals.onLeaseSkipped(sessionId);
        }
    }

    private void completeDeferredReset(int sessionId) {
        if (table.isResetDeferred(sessionId)) {
            UndeliveredRuns undelivered = table.findRunsToRenumber(sessionId);
            if (table.keptRuns.hasRuns(sessionId)) {
                unsentNumbers.discardRanges(sessionId);
                rows.numberReports(sessionId, rows.getNumberedReportIndex(sessionId) + undelivered.reportCount());
                rows.takeSeqNums(sessionId, undelivered.localMessageCount());
            } else {
                dropRuns(sessionId);
                renumberRuns(sessionId, undelivered);
            }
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
                count -> rows.takeSeqNums(sessionId, count));
        if (table.waivesOnlyConfirmed()) {
            numberReports(sessionId, table.getDeliveredReportIndex(sessionId) + undelivered.reportCount());
        }
        unsentNumbers.addRange(sessionId, firstSeqNum, table.getNextSeqNum(sessionId));
    }

    /** Must precede each step of an entry. */
    public void setEntryTime(long timestampNs) {
        entryTimeNs = timestampNs;
    }

    private void dropRuns(int sessionId) {
        unsentNumbers.onRunsDropped(sessionId, runs.getFirstRun(sessionId), runs.getEndRun(sessionId));
        runs.dropRuns(sessionId);
        table.confirmations.onRunsDropped(sessionId);
    }

    private void completeReset(int sessionId, int lastEpochBeforeReset) {
        heldRequests.onSequenceReset(sessionId, lastEpochBeforeReset);
        if (table.waivesOnlyConfirmed()) {
            // The broker's clock may be ahead of the venue's SendingTimes.
            table.confirmations.setUnconfirmedSinceNs(
                    sessionId, Math.min(rows.getLogonSendingTimeNs(sessionId), entryTimeNs));
        }
        endSubscriptions(sessionId);
        table.legacyRefusals.clearLogouts(sessionId);
    }

    private void endSubscriptions(int sessionId) {
        if (table.version.isAtLeast(ClusterVersion.V3)) {
            removeSubscriptions.accept(sessionId);
        }
    }

    /** Starts an epoch without a connection or requests, so that a lost owner that returns disconnects the session. */
    private void fenceOwner(int sessionId) {
        closeConnection(sessionId);
        rows.fenceEpoch(sessionId);
        endEpoch(sessionId);
        // The next Logon must still wait for the owner's held requests, and skip its lease.
        rows.orphanConnection(sessionId);
        rows.distrustOwner(sessionId);
        listener.onLogonApplied(sessionId, SessionListener.NO_CLIENT, table.getOwnerClientId(sessionId));
    }

    /** Moves the frontier back to the delivered reports, so that the others get new numbers after the reply. */
    void restartNumbering(int sessionId, long nextSeqNum) {
        long possiblyWrittenIndex = rows.isDeliveryUncertain(sessionId)
                ? streams.getLastReportIndex(sessionId)
                : rows.getNumberedReportIndex(sessionId);
        if (nextSeqNum < table.getNextSeqNum(sessionId) && !table.isResetDeferred(sessionId)) {
            dropRuns(sessionId);
        }
        rows.markPossiblySent(sessionId, possiblyWrittenIndex);
        rows.rewindFrontier(sessionId, nextSeqNum);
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

    void closeConnection(int sessionId) {
        cancelOrdersOfConnection(sessionId);
        rows.closeConnection(sessionId);
    }

    /** Fires cancel-on-disconnect if the session has a connection, which is about to end. */
    void cancelOrdersOfConnection(int sessionId) {
        if (table.isLoggedOn(sessionId)) {
            movingSessions.cancelUnlessMoving(sessionId);
        }
    }

    /** The responses in such an epoch's records are gap-filled, so the broker must resend their requests. */
    private boolean isEndedByDataLoss(int sessionId) {
        return rows.isFrozen(sessionId)
                && table.getEpoch(sessionId) <= table.epochFloor.getValue(0, 0)
                && table.version.isAtLeast(ClusterVersion.V4);
    }

    private boolean isRepeat(SequenceRecordDecoder record) {
        return record.seqNum() != 0
                && record.seqNum() < table.getNextSeqNum(record.sessionId())
                && record.reportIndex() <= rows.getNumberedReportIndex(record.sessionId());
    }

    private boolean isConsistent(SequenceRecordDecoder record) {
        return record.reportIndex() >= 0
                && record.reportIndex() <= streams.getLastReportIndex(record.sessionId())
                && (record.seqNum() == 0 || record.seqNum() == computeSeqNumAfter(record));
    }

    private long computeSeqNumAfter(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        return table.getNextSeqNum(sessionId)
                + Math.max(0, record.reportIndex() - rows.getNumberedReportIndex(sessionId));
    }

    private void advanceFrontier(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (record.pendingStatus() != NO_PENDING_STATUS) {
            numberReports(sessionId, record.reportIndex() - 1);
        }
        numberReports(sessionId, record.reportIndex(), record.pendingStatus());
        if (record.seqNum() != 0) {
            record.wrapBody(body);
            rows.takeSeqNums(sessionId, ResponseBlocks.countMessages(body, 0, body.capacity()));
            listener.onLocalMessage(sessionId);
            if (body.capacity() > 0) {
                runs.addLocalMessage(sessionId, record.seqNum(), body, store);
                if (table.version.isAtLeast(ClusterVersion.V4)) {
                    runs.markLocalMessage(sessionId);
                }
            }
        }
        // After a refused Logon, the owner may be writing to a connection that the broker has left.
        if (!table.legacyRefusals.outOfSequenceLogouts.hasLogout(sessionId)) {
            recordDelivery(record);
        }
        if (table.version.isAtLeast(ClusterVersion.V4)) {
            table.outagePhases.raisePhase(sessionId, record.outagePhase());
        }
    }

    private void recordDelivery(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (table.repeatsAfterRefusal()) {
            table.confirmations.applyRecord(record);
        }
        if (table.waivesOnlyConfirmed() && record.unconfirmedSinceNs() > 0) {
            table.confirmations.setUnconfirmedSinceNs(sessionId, record.unconfirmedSinceNs());
        }
        rows.markDelivered(sessionId, record.deliveredReportIndex());
        if (table.version.isAtLeast(ClusterVersion.V3)) {
            runs.raiseDeliveredSeqNum(
                    sessionId, Math.min(record.deliveredSeqNum(), table.getNextSeqNum(sessionId) - 1));
        }
    }

    private void freezeFrontier(int clientId, SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        rows.freezeFrontier(sessionId);
        rows.distrustOwner(sessionId);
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

    void numberReports(int sessionId, long lastReportIndex) {
        numberReports(sessionId, lastReportIndex, NO_PENDING_STATUS);
    }

    private void numberReports(int sessionId, long lastReportIndex, byte pendingStatus) {
        numberRun(sessionId, Math.min(lastReportIndex, rows.getPossResendReportIndex(sessionId)), true, pendingStatus);
        numberRun(sessionId, lastReportIndex, false, pendingStatus);
    }

    private void numberRun(int sessionId, long lastReportIndex, boolean isPossResend, byte pendingStatus) {
        long numberedIndex = rows.getNumberedReportIndex(sessionId);
        if (lastReportIndex > numberedIndex) {
            long count = lastReportIndex - numberedIndex;
            runs.addReports(
                    sessionId, table.getNextSeqNum(sessionId), numberedIndex + 1, count, isPossResend, pendingStatus);
            rows.numberReports(sessionId, lastReportIndex);
        }
    }
}
