package io.holdfast.engine.session;

import io.holdfast.engine.session.LogonDecision.Numbering;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonStep;

/**
 * The Logon rules before cluster version 5, which {@link LogonRules} replaces. They run in a replay and until an upgrade is
 * complete, and their results must not change.
 */
final class LegacyLogonRules {
    private final SessionDirectory directory;
    private final SessionTable table;
    private final SessionRows rows;
    private final LegacyRefusals refusals;
    private final SessionNumbering numbering;

    LegacyLogonRules(SessionDirectory directory, SessionTable table, SessionNumbering numbering) {
        this.directory = directory;
        this.table = table;
        this.rows = table.rows;
        this.refusals = table.legacyRefusals;
        this.numbering = numbering;
    }

    /** Also numbers and counts the Logout of a refusal. */
    LogonDecision decideLogon(int clientId, LogonDecoder logon, long sequenceLease, long timestampNs) {
        long seqNum = computeReplySeqNum(clientId, logon, sequenceLease);
        LogonOutcome outcome = decideOutcome(clientId, logon, seqNum, timestampNs);
        LogonDecision decision = new LogonDecision(outcome, selectNumbering(clientId, logon), seqNum);
        if (decision.isRefusedWithCause()) {
            decision = new LogonDecision(outcome, decision.numbering(), numberLogout(clientId, logon, seqNum));
        }
        if ((outcome == LogonOutcome.REFUSED_INVALID || outcome == LogonOutcome.REFUSAL_PENDING)
                && logon.invalid() != Flag.TRUE
                && getStep(logon) != LogonStep.SINGLE) {
            // Its numbers are wrong, so they prove no reset.
            refusals.failedLogons.discardSeries(logon.sessionId(), logon.sendingTimeNs());
        }
        return decision;
    }

    /** Moves the frontier to the reply of an accepted Logon that is no reset. */
    void continueNumbering(int clientId, int sessionId, LogonDecision decision) {
        boolean followsLogout = refusals.outOfSequenceLogouts.hasLogout(sessionId);
        if (decision.numbering() == Numbering.EXACT) {
            if (followsLogout && (rows.isClosed(sessionId) || refusals.hasLogoutAboveLease(sessionId))) {
                numberPossiblySentReports(sessionId);
            } else {
                numbering.numberAllReports(sessionId);
            }
            refusals.clearLogoutCount(sessionId);
        } else if (decision.numbering() == Numbering.TAKEOVER) {
            numbering.markReportsPossiblySent(sessionId);
            refusals.clearLogoutCount(sessionId);
        }
        if (followsLogout) {
            // No report may repeat at the same gateway with an intact disk.
            if (rows.getOwnerClientId(sessionId) != clientId || decision.numbering() == Numbering.TAKEOVER) {
                numbering.restartNumbering(sessionId, decision.seqNum());
            }
            refusals.outOfSequenceLogouts.clearLogouts(sessionId);
        }
    }

    /** Returns the number of the Heartbeat that the owner has committed just before it declined the handover. */
    long numberDeclinedLogout(int sessionId) {
        refusals.outOfSequenceLogouts.addLogout(sessionId, table.handoverRequests.getSendingTimeNs(sessionId));
        countLogoutBeforeReset(sessionId);
        return rows.getNextSeqNum(sessionId) - 1;
    }

    private LogonOutcome decideOutcome(int clientId, LogonDecoder logon, long replySeqNum, long timestampNs) {
        int sessionId = logon.sessionId();
        if (!directory.isEnabled(sessionId)) {
            return LogonOutcome.REFUSED_DISABLED;
        }
        LogonStep step = getStep(logon);
        if (step != LogonStep.SINGLE && logon.directoryVersion() < directory.getVersion(sessionId)) {
            // The gateway authenticates the Logon again once it has the committed definition.
            return LogonOutcome.RESUBMIT;
        }
        if (isStale(clientId, logon, timestampNs)) {
            return LogonOutcome.REFUSED_STALE;
        }
        if (!table.version.isAtLeast(ClusterVersion.V2)) {
            return LogonOutcome.ACCEPTED;
        }
        if (logon.invalid() == Flag.TRUE || isNumberedTooLow(logon) || logon.nextExpectedSeqNum() > replySeqNum) {
            if (!canOwnerNumberLogout(clientId, logon)) {
                return LogonOutcome.REFUSED_INVALID;
            }
            return step == LogonStep.CHECK ? LogonOutcome.RESUBMIT : LogonOutcome.REFUSAL_PENDING;
        }
        if (rows.isResetDue(sessionId) && !isReset(logon)) {
            return LogonOutcome.REFUSED_RESET_DUE;
        }
        if (step == LogonStep.CHECK) {
            return LogonOutcome.RESUBMIT;
        }
        return canOwnerAvoidSkip(clientId, logon)
                        || (table.mayHaveHeldRequests(sessionId) && logon.awaitsHeldRequests() == Flag.TRUE)
                ? LogonOutcome.HANDOVER_PENDING
                : LogonOutcome.ACCEPTED;
    }

    private LogonStep getStep(LogonDecoder logon) {
        return table.getLogonStep(logon);
    }

    private Numbering selectNumbering(int clientId, LogonDecoder logon) {
        if (!continuesNumbering(logon)) {
            return isReset(logon) ? Numbering.RESET : Numbering.PRESET;
        }
        return skipsLease(clientId, logon) ? Numbering.TAKEOVER : Numbering.EXACT;
    }

    private long computeReplySeqNum(int clientId, LogonDecoder logon, long sequenceLease) {
        long logoutCount = refusals.logoutCounts.getValue(logon.sessionId(), 0);
        if (isReset(logon)) {
            long earlyCount =
                    refusals.earlyLogoutCounts.countLogoutsSinceReset(logon.sessionId(), logon.inboundSeqNum());
            return logon.reset() == Flag.TRUE ? 1 : 1 + earlyCount + logoutCount;
        }
        boolean hasLogoutAboveLease = refusals.hasLogoutAboveLease(logon.sessionId());
        return table.getNextOutboundSeqNum(logon.sessionId())
                + (hasLogoutAboveLease || skipsLease(clientId, logon) ? sequenceLease + logoutCount : 0);
    }

    private boolean isReset(LogonDecoder logon) {
        return logon.reset() == Flag.TRUE || (rows.isResetDue(logon.sessionId()) && !hasMissedReset(logon));
    }

    /** Tells whether the reply follows the session's last message or report directly. */
    private boolean continuesExactly(int clientId, LogonDecoder logon) {
        return continuesNumbering(logon) && !skipsLease(clientId, logon);
    }

    /** Tells whether the reply must lie above numbers that the last owner may have used without a commit. */
    private boolean skipsLease(int clientId, LogonDecoder logon) {
        return continuesNumbering(logon) && rows.mayLackRecords(logon.sessionId(), clientId);
    }

    private boolean canOwnerAvoidSkip(int clientId, LogonDecoder logon) {
        return logon.awaitsHandover() == Flag.TRUE
                && skipsLease(clientId, logon)
                && !rows.isUntrusted(logon.sessionId());
    }

    private boolean canOwnerNumberLogout(int clientId, LogonDecoder logon) {
        return getStep(logon) != LogonStep.SINGLE
                && canOwnerAvoidSkip(clientId, logon)
                && table.isServed(logon.sessionId())
                && !refusals.hasLogoutAboveLease(logon.sessionId());
    }

    /** A broker that has reset may be above 1 too, after attempts that failed. */
    private boolean hasMissedReset(LogonDecoder logon) {
        long nextInboundSeqNum = rows.getNextInboundSeqNum(logon.sessionId());
        long firstSeqNum = refusals.failedLogons.findFirstSeqNum(logon);
        return getStep(logon) != LogonStep.SINGLE && nextInboundSeqNum > 1 && firstSeqNum >= nextInboundSeqNum;
    }

    private boolean continuesNumbering(LogonDecoder logon) {
        return !isReset(logon) && !rows.isReplyPreset(logon.sessionId());
    }

    private boolean isNumberedTooLow(LogonDecoder logon) {
        return !isReset(logon) && logon.inboundSeqNum() < rows.getNextInboundSeqNum(logon.sessionId());
    }

    private boolean isStale(int clientId, LogonDecoder logon, long timestampNs) {
        int sessionId = logon.sessionId();
        boolean isOlder = table.brokerClocks.isOlder(clientId, logon, getStep(logon), timestampNs);
        // A reset drops the numbering of the later connection, whether or not that is still open.
        if (isOlder && logon.reset() == Flag.TRUE) {
            return true;
        }
        return table.isLoggedOn(sessionId)
                && table.getOwnerClientId(sessionId) != clientId
                && (isOlder || (isNumberedTooLow(logon) && getStep(logon) == LogonStep.SINGLE));
    }

    /** Returns the Logout's number. The broker's engine counts the Logout, so no other message may take that number. */
    private long numberLogout(int clientId, LogonDecoder logon, long replySeqNum) {
        int sessionId = logon.sessionId();
        boolean isVersion4 = table.version.isAtLeast(ClusterVersion.V4);
        long logoutSeqNum = replySeqNum;
        if (continuesExactly(clientId, logon)) {
            if (!table.isLoggedOn(sessionId)) {
                numbering.finalizeLogon(sessionId);
                if (isVersion4) {
                    numberPossiblySentReports(sessionId);
                    // No connection has sent the other reports, so they can follow the Logout.
                    logoutSeqNum -= table.countUnnumberedReports(sessionId);
                    if (!rows.isClosed(sessionId)) {
                        refusals.outOfSequenceLogouts.addLogout(sessionId, logon.sendingTimeNs());
                    }
                } else {
                    numbering.numberAllReports(sessionId);
                }
                rows.takeSeqNums(sessionId, logoutSeqNum + 1 - rows.getNextSeqNum(sessionId));
                if (!rows.isResetDue(sessionId)) {
                    refusals.clearLogoutCount(sessionId);
                }
            }
        } else if (isVersion4 && logon.reset() != Flag.TRUE) {
            if (rows.isResetDue(sessionId) ? isReset(logon) : skipsLease(clientId, logon)) {
                refusals.logoutCounts.addValue(sessionId, 0, 1);
                if (refusals.hasLogoutAboveLease(sessionId)) {
                    refusals.outOfSequenceLogouts.addLogout(sessionId, logon.sendingTimeNs());
                }
            } else if (rows.isReplyPreset(sessionId)) {
                // The engine may count the Logout instead of a report at the operator's number, so those reports
                // repeat.
                numbering.restartNumbering(sessionId, logoutSeqNum + 1);
            } else if (skipsLease(clientId, logon)) {
                // While a reset is due, logoutCounts has only the Logouts of the new numbering.
                logoutSeqNum += refusals.earlyLogoutCounts.getTotalCount(sessionId);
            }
        }
        if (isVersion4) {
            countLogoutBeforeReset(sessionId);
        }
        return logoutSeqNum;
    }

    private void countLogoutBeforeReset(int sessionId) {
        if (directory.resetsAtEndOfDay(sessionId)) {
            refusals.earlyLogoutCounts.addLogout(sessionId, rows.isResetDue(sessionId));
        }
    }

    /** Numbers the reports that the last connection of a trusted session may have sent without a record. */
    private void numberPossiblySentReports(int sessionId) {
        if (rows.isOrphaned(sessionId) && refusals.restartReportIndexes.getFlag(sessionId, 0)) {
            numbering.numberReports(sessionId, refusals.restartReportIndexes.getValue(sessionId, 0) - 1);
        } else if (!rows.isClosed(sessionId)) {
            numbering.numberAllReports(sessionId);
        }
    }
}
