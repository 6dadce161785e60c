package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.CLOSED;
import static io.holdfast.engine.session.SessionColumns.CONNECTION;
import static io.holdfast.engine.session.SessionColumns.EPOCH;
import static io.holdfast.engine.session.SessionColumns.IS_FROZEN;
import static io.holdfast.engine.session.SessionColumns.IS_HANDOVER_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_JOURNAL_REPLAYED;
import static io.holdfast.engine.session.SessionColumns.IS_REPLY_PRESET;
import static io.holdfast.engine.session.SessionColumns.IS_RESET_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_UNTRUSTED;
import static io.holdfast.engine.session.SessionColumns.LOGON_ID;
import static io.holdfast.engine.session.SessionColumns.LOGON_SENDING_TIME_NS;
import static io.holdfast.engine.session.SessionColumns.NEXT_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.OPEN;
import static io.holdfast.engine.session.SessionColumns.OWNER_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_CLIENT_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_LOGON_ID;
import static io.holdfast.engine.session.SessionColumns.REFUSED_OUTCOME;
import static io.holdfast.engine.session.SessionColumns.REFUSED_SEQ_NUM;
import static io.holdfast.engine.session.SessionColumns.WAS_DELIVERY_UNCERTAIN;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonSeriesDecoder;
import io.holdfast.protocol.sbe.LogonStep;
import io.holdfast.protocol.sbe.ResolveLogonDecoder;

/**
 * Applies the steps of a Logon. The check changes nothing. The opening starts a provisional epoch, whose reset and end of
 * a move take effect only once the reply is released. See docs/sequence-numbers.md.
 */
public final class LogonApplier {
    private final SessionDirectory directory;
    private final SessionTable table;
    private final LongTable rows;
    private final LogonRules rules;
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
        this.rules = new LogonRules(directory, table);
        this.numbering = numbering;
        this.movingSessions = movingSessions;
        this.listener = listener;
    }

    public void applyLogon(int clientId, LogonDecoder logon, long sequenceLease, long timestampNs) {
        int sessionId = logon.sessionId();
        if (!directory.hasSession(sessionId)) {
            return;
        }
        if (rules.getStep(logon) == LogonStep.CHECK) {
            table.brokerClocks.detectClockStep(sessionId, logon.sendingTimeNs(), timestampNs);
            revokeUnansweredReset(logon);
        }
        long replySeqNum = rules.computeReplySeqNum(clientId, logon, sequenceLease);
        LogonOutcome outcome = rules.decideLogon(clientId, logon, replySeqNum, timestampNs);
        if (outcome == LogonOutcome.ACCEPTED) {
            acceptLogon(clientId, logon, replySeqNum, timestampNs);
            return;
        }
        long outcomeSeqNum = replySeqNum;
        if (outcome == LogonOutcome.HANDOVER_PENDING || outcome == LogonOutcome.REFUSAL_PENDING) {
            requestHandover(clientId, logon, outcome);
        } else if (outcome == LogonOutcome.REFUSED_INVALID || outcome == LogonOutcome.REFUSED_RESET_DUE) {
            numbering.withdrawHandoverRequest(clientId, sessionId);
            outcomeSeqNum = numberLogout(clientId, logon, replySeqNum);
        }
        if ((outcome == LogonOutcome.REFUSED_INVALID || outcome == LogonOutcome.REFUSAL_PENDING)
                && logon.invalid() != Flag.TRUE
                && rules.getStep(logon) != LogonStep.SINGLE) {
            // Its numbers are wrong, so they prove no reset.
            table.failedLogons.discardSeries(sessionId, logon.sendingTimeNs());
        }
        recordOutcome(sessionId, clientId, logon.logonId(), outcome, outcomeSeqNum);
    }

    public void applySeries(LogonSeriesDecoder series) {
        if (table.version.isAtLeast(ClusterVersion.V4) && directory.hasSession(series.sessionId())) {
            table.failedLogons.addSeries(series);
        }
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
                && rows.getValue(sessionId, LOGON_ID) == logonId;
    }

    /** The gateway of that reset may be lost, and so never abandon it. */
    private void revokeUnansweredReset(LogonDecoder nextLogon) {
        int sessionId = nextLogon.sessionId();
        if (table.provisionalLogons.isResetRevocable(sessionId) && !rules.precedesAcceptedLogon(nextLogon)) {
            abandonLogon(table.getOwnerClientId(sessionId), sessionId, rows.getValue(sessionId, LOGON_ID));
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
        if (wasReset && rows.getFlag(sessionId, WAS_DELIVERY_UNCERTAIN) && !rows.getFlag(sessionId, IS_UNTRUSTED)) {
            // A closed session has a number for every report that may have been written.
            numbering.numberAllReports(sessionId);
        }
        numbering.endConnection(sessionId, CLOSED);
    }

    private void requestHandover(int clientId, LogonDecoder logon, LogonOutcome outcome) {
        if (table.version.isAtLeast(ClusterVersion.V4)) {
            table.handoverRequests.setRequest(clientId, logon, rules.isReset(logon));
        }
        if (outcome == LogonOutcome.REFUSAL_PENDING) {
            table.handoverRequests.markRefused(logon.sessionId());
        }
        rows.setFlag(logon.sessionId(), IS_HANDOVER_DUE, true);
        numbering.notifyIfLogoutRequired(logon.sessionId());
    }

    /** The owner has committed a Heartbeat just before. The Logout takes that number, which no report can then have. */
    private void declineHandover(int sessionId, long logonId) {
        if (table.isHandoverRequired(sessionId) && table.handoverRequests.getLogonId(sessionId) == logonId) {
            int clientId = table.handoverRequests.getClientId(sessionId);
            numbering.withdrawHandoverRequest(clientId, sessionId);
            table.outOfSequenceLogouts.addLogout(sessionId, table.handoverRequests.getSendingTimeNs(sessionId));
            countLogoutBeforeReset(sessionId);
            long logoutSeqNum = table.getNextSeqNum(sessionId) - 1;
            recordOutcome(sessionId, clientId, logonId, LogonOutcome.REFUSED_INVALID, logoutSeqNum);
        }
    }

    /** Returns the Logout's number. The broker's engine counts the Logout, so no other message may take that number. */
    private long numberLogout(int clientId, LogonDecoder logon, long replySeqNum) {
        int sessionId = logon.sessionId();
        boolean isVersion4 = table.version.isAtLeast(ClusterVersion.V4);
        long logoutSeqNum = replySeqNum;
        if (rules.continuesExactly(clientId, logon)) {
            if (!table.isLoggedOn(sessionId)) {
                numbering.finalizeLogon(sessionId);
                if (isVersion4) {
                    numbering.numberPossiblySentReports(sessionId);
                    // No connection has sent the other reports, so they can follow the Logout.
                    logoutSeqNum -= table.countUnnumberedReports(sessionId);
                    if (!isClosed(sessionId)) {
                        table.outOfSequenceLogouts.addLogout(sessionId, logon.sendingTimeNs());
                    }
                } else {
                    numbering.numberAllReports(sessionId);
                }
                rows.setValue(sessionId, NEXT_SEQ_NUM, logoutSeqNum + 1);
                if (!rows.getFlag(sessionId, IS_RESET_DUE)) {
                    numbering.clearLogoutCount(sessionId);
                }
            }
        } else if (isVersion4 && logon.reset() != Flag.TRUE) {
            if (rows.getFlag(sessionId, IS_RESET_DUE) ? rules.isReset(logon) : rules.skipsLease(clientId, logon)) {
                table.logoutCounts.addValue(sessionId, 0, 1);
                if (table.hasLogoutAboveLease(sessionId)) {
                    table.outOfSequenceLogouts.addLogout(sessionId, logon.sendingTimeNs());
                }
            } else if (rows.getFlag(sessionId, IS_REPLY_PRESET)) {
                // The engine may count the Logout instead of a report at the operator's number, so those reports
                // repeat.
                numbering.restartNumbering(sessionId, logoutSeqNum + 1);
            } else if (rules.skipsLease(clientId, logon)) {
                // While a reset is due, logoutCounts has only the Logouts of the new numbering.
                logoutSeqNum += table.earlyLogoutCounts.getTotalCount(sessionId);
            }
        }
        if (isVersion4) {
            countLogoutBeforeReset(sessionId);
        }
        return logoutSeqNum;
    }

    private void countLogoutBeforeReset(int sessionId) {
        if (directory.resetsAtEndOfDay(sessionId)) {
            table.earlyLogoutCounts.addLogout(sessionId, rows.getFlag(sessionId, IS_RESET_DUE));
        }
    }

    private boolean isClosed(int sessionId) {
        return rows.getValue(sessionId, CONNECTION) == CLOSED;
    }

    private void recordOutcome(int sessionId, int clientId, long logonId, LogonOutcome outcome, long replySeqNum) {
        rows.setValue(sessionId, REFUSED_SEQ_NUM, replySeqNum);
        rows.setValue(sessionId, REFUSED_OUTCOME, outcome.value());
        rows.setValue(sessionId, REFUSED_CLIENT_ID, clientId);
        rows.setValue(sessionId, REFUSED_LOGON_ID, logonId);
        listener.onLogonApplied(sessionId, clientId, SessionListener.NO_CLIENT);
    }

    private void acceptLogon(int clientId, LogonDecoder logon, long replySeqNum, long timestampNs) {
        int sessionId = logon.sessionId();
        int previousOwnerClientId = table.getOwnerClientId(sessionId);
        // The end of the previous epoch can lower the inbound number, on which these depend.
        boolean isReset = rules.isReset(logon);
        boolean isExact = rules.continuesExactly(clientId, logon);
        boolean skipsLease = rules.skipsLease(clientId, logon);
        numbering.endEpoch(sessionId);
        numbering.saveFencedFrontier(sessionId, clientId, isExact);
        if (rules.getStep(logon) == LogonStep.OPEN) {
            table.provisionalLogons.saveRow(sessionId, isReset, rules.mayLackRecords(clientId, sessionId));
            table.brokerClocks.onLogonAccepted(sessionId, logon.sendingTimeNs(), timestampNs);
        }
        boolean followsLogout = !isReset && table.outOfSequenceLogouts.hasLogout(sessionId);
        if (isReset) {
            numbering.startReset(sessionId);
        } else if (isExact) {
            if (followsLogout && (isClosed(sessionId) || table.hasLogoutAboveLease(sessionId))) {
                numbering.numberPossiblySentReports(sessionId);
            } else {
                numbering.numberAllReports(sessionId);
            }
            numbering.clearLogoutCount(sessionId);
        } else if (skipsLease) {
            numbering.skipLease(sessionId);
        }
        if (followsLogout) {
            // No report may repeat at the same gateway with an intact disk.
            if (previousOwnerClientId != clientId || skipsLease) {
                numbering.restartNumbering(sessionId, replySeqNum);
            }
            table.outOfSequenceLogouts.clearLogouts(sessionId);
        }
        numbering.numberReply(sessionId, replySeqNum);
        openConnection(clientId, logon);
        listener.onLogonApplied(sessionId, clientId, previousOwnerClientId);
    }

    private void openConnection(int clientId, LogonDecoder logon) {
        int sessionId = logon.sessionId();
        rows.setFlag(sessionId, SessionColumns.WAS_MOVING, movingSessions.isMoving(sessionId));
        if (!table.provisionalLogons.isProvisional(sessionId)) {
            movingSessions.finishMove(sessionId);
        }
        numbering.endConnection(sessionId, OPEN);
        table.outagePhases.clearPhase(sessionId);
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
}
