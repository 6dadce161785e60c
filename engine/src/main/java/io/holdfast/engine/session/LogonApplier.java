package io.holdfast.engine.session;

import io.holdfast.engine.session.LogonDecision.Numbering;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.ResolveLogonDecoder;

/**
 * Applies the steps of a Logon. The check changes nothing. The opening starts a provisional epoch, whose reset and end of
 * a move take effect only once the reply is released. See docs/sequence-numbers.md.
 */
public final class LogonApplier {
    private final SessionDirectory directory;
    private final SessionTable table;
    private final SessionRows rows;
    private final LegacyLogonRules legacyRules;
    private final SessionNumbering numbering;
    private final MovingSessions movingSessions;
    private final SessionListener listener;

    public LogonApplier(
            SessionDirectory directory,
            SessionTable table,
            SessionNumbering numbering,
            MovingSessions movingSessions,
            SessionListener listener) {
        this.directory = directory;
        this.table = table;
        this.rows = table.rows;
        this.legacyRules = new LegacyLogonRules(directory, table, numbering);
        this.numbering = numbering;
        this.movingSessions = movingSessions;
        this.listener = listener;
    }

    public void applyLogon(int clientId, LogonDecoder logon, long sequenceLease, long timestampNs) {
        int sessionId = logon.sessionId();
        if (!directory.hasSession(sessionId)) {
            return;
        }
        if (table.getLogonStep(logon) == LogonStep.CHECK) {
            table.brokerClocks.detectClockStep(sessionId, logon.sendingTimeNs(), timestampNs);
            revokeUnansweredReset(logon);
        }
        LogonDecision decision = table.repeatsAfterRefusal()
                ? decideLogon(clientId, logon, sequenceLease, timestampNs)
                : legacyRules.decideLogon(clientId, logon, sequenceLease, timestampNs);
        LogonOutcome outcome = decision.outcome();
        if (outcome == LogonOutcome.ACCEPTED) {
            acceptLogon(clientId, logon, decision, timestampNs);
            return;
        }
        if (outcome == LogonOutcome.HANDOVER_PENDING || outcome == LogonOutcome.REFUSAL_PENDING) {
            requestHandover(clientId, logon, decision);
        } else if (decision.isRefusedWithCause()) {
            numbering.withdrawHandoverRequest(clientId, sessionId);
            if (table.repeatsAfterRefusal() && decision.seqNum() != LogonDecision.NO_LOGOUT) {
                table.logonHistory.addLogouts(sessionId, /* logoutCount= */ 1, decision.seqNum());
            }
        }
        recordOutcome(sessionId, clientId, logon.logonId(), outcome, decision.seqNum());
    }

    /** A repeat from a journal replay changes nothing. */
    public void resolveLogon(int clientId, ResolveLogonDecoder message) {
        int sessionId = message.sessionId();
        if (!table.version.isAtLeast(ClusterVersion.V4) || !directory.hasSession(sessionId)) {
            return;
        }
        switch (message.resolution()) {
            case REPLYING -> allowReply(clientId, sessionId, message.logonId());
            case ANSWERED -> confirmLogon(sessionId, message.logonId());
            case ABANDONED -> abandonLogon(clientId, sessionId, message.logonId());
            case DECLINED -> declineHandover(sessionId, message.logonId());
            case NULL_VAL, SBE_UNKNOWN -> {}
        }
    }

    /** Makes the Logon final if it is provisional. A copy of one of its connection's requests proves the reply too. */
    public void confirmLogon(int sessionId, long logonId) {
        if (isProvisional(sessionId, logonId)) {
            numbering.finalizeLogon(sessionId);
            if (movingSessions.finishMove(sessionId)) {
                numbering.cancelOrdersIfDisconnected(sessionId);
            }
        }
    }

    private boolean isProvisional(int sessionId, long logonId) {
        return directory.hasSession(sessionId)
                && table.provisionalLogons.isProvisional(sessionId)
                && rows.getLogonId(sessionId) == logonId;
    }

    /** The gateway of that reset may be lost, and so never abandon it. */
    private void revokeUnansweredReset(LogonDecoder nextLogon) {
        int sessionId = nextLogon.sessionId();
        if (table.provisionalLogons.isResetRevocable(sessionId)
                && !table.brokerClocks.precedesAcceptedLogon(nextLogon)) {
            abandonLogon(table.getOwnerClientId(sessionId), sessionId, rows.getLogonId(sessionId));
        }
    }

    private void allowReply(int clientId, int sessionId, long logonId) {
        if (isProvisional(sessionId, logonId) && table.isLoggedOn(sessionId)) {
            table.provisionalLogons.allowReply(sessionId);
            listener.onLogonApplied(sessionId, clientId, SessionListener.NO_CLIENT);
        }
    }

    private void abandonLogon(int clientId, int sessionId, long logonId) {
        numbering.withdrawHandoverRequest(clientId, sessionId);
        if (!isProvisional(sessionId, logonId)) {
            return;
        }
        boolean wasReset = table.isResetDeferred(sessionId);
        table.provisionalLogons.restoreRow(sessionId);
        if (wasReset && rows.wasDeliveryUncertain(sessionId) && !rows.isUntrusted(sessionId)) {
            // A closed session has a number for every report that may have been written.
            numbering.numberAllReports(sessionId);
        }
        if (wasReset && table.repeatsAfterRefusal()) {
            table.logonHistory.onResetAbandoned(sessionId);
        }
        numbering.closeConnection(sessionId);
    }

    private void requestHandover(int clientId, LogonDecoder logon, LogonDecision decision) {
        if (table.version.isAtLeast(ClusterVersion.V4)) {
            table.handoverRequests.setRequest(clientId, logon, decision.numbering() == Numbering.RESET);
        }
        if (decision.outcome() == LogonOutcome.REFUSAL_PENDING) {
            table.handoverRequests.markRefused(logon.sessionId());
        }
        rows.requestHandover(logon.sessionId());
        numbering.notifyIfLogoutRequired(logon.sessionId());
    }

    /** The waiting Logon contradicts the exact numbers of the owner, which keeps its connection. */
    private void declineHandover(int sessionId, long logonId) {
        if (table.isHandoverRequired(sessionId) && table.handoverRequests.getLogonId(sessionId) == logonId) {
            int clientId = table.handoverRequests.getClientId(sessionId);
            numbering.withdrawHandoverRequest(clientId, sessionId);
            long logoutSeqNum =
                    table.repeatsAfterRefusal() ? LogonDecision.NO_LOGOUT : legacyRules.numberDeclinedLogout(sessionId);
            recordOutcome(sessionId, clientId, logonId, LogonOutcome.REFUSED_INVALID, logoutSeqNum);
        }
    }

    private void recordOutcome(int sessionId, int clientId, long logonId, LogonOutcome outcome, long seqNum) {
        rows.recordOutcome(sessionId, clientId, logonId, outcome, seqNum);
        listener.onLogonApplied(sessionId, clientId, SessionListener.NO_CLIENT);
    }

    private LogonDecision decideLogon(int clientId, LogonDecoder logon, long sequenceLease, long timestampNs) {
        int sessionId = logon.sessionId();
        table.legacyRefusals.migrateLogouts(
                sessionId, table.logonHistory, table.getNextOutboundSeqNum(sessionId) + sequenceLease);
        LogonStep step = table.getLogonStep(logon);
        LogonRules.Attempt attempt = new LogonRules.Attempt(
                step,
                logon.inboundSeqNum(),
                logon.nextExpectedSeqNum(),
                logon.nextExpectedSeqNum() == 1 && table.version.isAtLeast(ClusterVersion.V6),
                logon.reset() == Flag.TRUE,
                logon.invalid() == Flag.TRUE,
                table.brokerClocks.isOlder(clientId, logon, step, timestampNs),
                step != LogonStep.SINGLE && logon.directoryVersion() < directory.getVersion(sessionId));
        return LogonRules.decideLogon(attempt, readSession(clientId, logon, sequenceLease));
    }

    private LogonRules.Session readSession(int clientId, LogonDecoder logon, long sequenceLease) {
        int sessionId = logon.sessionId();
        Numbering usualNumbering = Numbering.PRESET;
        if (!rows.isReplyPreset(sessionId)) {
            usualNumbering = rows.mayLackRecords(sessionId, clientId) ? Numbering.TAKEOVER : Numbering.EXACT;
        }
        boolean isTakeover = usualNumbering == Numbering.TAKEOVER;
        long skippedCount = isTakeover ? sequenceLease : 0;
        boolean canOwnerAvoidSkip =
                isTakeover && !rows.isUntrusted(sessionId) && logon.reset() != Flag.TRUE && !rows.isResetDue(sessionId);
        return new LogonRules.Session(
                directory.isEnabled(sessionId),
                rows.isOpen(sessionId) && rows.getOwnerClientId(sessionId) != clientId,
                table.isServed(sessionId),
                (canOwnerAvoidSkip && logon.awaitsHandover() == Flag.TRUE)
                        || (table.mayHaveHeldRequests(sessionId) && logon.awaitsHeldRequests() == Flag.TRUE),
                rows.isResetDue(sessionId),
                rows.getNextInboundSeqNum(sessionId),
                usualNumbering,
                table.getNextOutboundSeqNum(sessionId) + skippedCount,
                table.getUnwrittenSeqNum(sessionId) + skippedCount,
                table.logonHistory.getLastLogoutSeqNum(sessionId),
                table.logonHistory.getLogoutCount(sessionId),
                table.confirmations.mayHaveExpiredMessage(sessionId, logon.sendingTimeNs()));
    }

    private void acceptLogon(int clientId, LogonDecoder logon, LogonDecision decision, long timestampNs) {
        int sessionId = logon.sessionId();
        int previousOwnerClientId = rows.getOwnerClientId(sessionId);
        boolean isReset = decision.numbering() == Numbering.RESET;
        numbering.endEpoch(sessionId);
        numbering.saveFencedFrontier(sessionId, clientId, decision.numbering() == Numbering.EXACT);
        if (table.getLogonStep(logon) == LogonStep.OPEN) {
            table.provisionalLogons.saveRow(sessionId, isReset, rows.mayLackRecords(sessionId, clientId));
            table.brokerClocks.onLogonAccepted(sessionId, logon.sendingTimeNs(), timestampNs);
        }
        if (table.repeatsAfterRefusal()) {
            table.logonHistory.onLogonAccepted(sessionId);
            if (isReset) {
                table.logonHistory.setResetLogonSeqNum(
                        sessionId, logon.reset() == Flag.TRUE ? 0 : logon.inboundSeqNum());
            }
        }
        long replySeqNum = moveFrontierToReply(clientId, sessionId, decision);
        // An abandoned reset leaves the unconfirmed messages with their numbers.
        if (table.waivesOnlyConfirmed() && !isReset) {
            table.confirmations.setUnconfirmedSinceNs(sessionId, timestampNs);
        }
        boolean wasMoving = movingSessions.isMoving(sessionId);
        if (!table.provisionalLogons.isProvisional(sessionId)) {
            movingSessions.finishMove(sessionId);
        }
        numbering.cancelOrdersOfConnection(sessionId);
        table.outagePhases.clearPhase(sessionId);
        rows.openConnection(clientId, logon, replySeqNum, table.epochFloor.getValue(0, 0), wasMoving);
        listener.onLogonApplied(sessionId, clientId, previousOwnerClientId);
    }

    /** Returns the number of the reply. */
    private long moveFrontierToReply(int clientId, int sessionId, LogonDecision decision) {
        if (decision.numbering() != Numbering.RESET && !table.repeatsAfterRefusal()) {
            legacyRules.continueNumbering(clientId, sessionId, decision);
            return decision.seqNum();
        }
        switch (decision.numbering()) {
            case RESET -> numbering.startReset(sessionId, decision.seqNum());
            case REPEAT -> numbering.repeatUnconfirmedMessages(sessionId, decision.seqNum());
            case PRESET -> {}
            case EXACT -> numbering.numberAllReports(sessionId);
            case TAKEOVER -> numbering.markReportsPossiblySent(sessionId);
        }
        return Math.max(decision.seqNum(), rows.getNextSeqNum(sessionId));
    }
}
