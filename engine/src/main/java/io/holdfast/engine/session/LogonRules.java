package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.IS_REPLY_PRESET;
import static io.holdfast.engine.session.SessionColumns.IS_RESET_DUE;
import static io.holdfast.engine.session.SessionColumns.IS_UNTRUSTED;
import static io.holdfast.engine.session.SessionColumns.LOGON_SENDING_TIME_NS;
import static io.holdfast.engine.session.SessionColumns.NEXT_INBOUND_SEQ_NUM;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.LogonStep;

/** Decides a Logon and the number of its reply. It changes no state. */
final class LogonRules {
    private final SessionDirectory directory;
    private final SessionTable table;
    private final LongTable rows;

    LogonRules(SessionDirectory directory, SessionTable table) {
        this.directory = directory;
        this.table = table;
        this.rows = table.rows;
    }

    LogonOutcome decideLogon(int clientId, LogonDecoder logon, long replySeqNum, long timestampNs) {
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
        if (rows.getFlag(sessionId, IS_RESET_DUE) && !isReset(logon)) {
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

    /** {@link LogonStep#SINGLE} selects the rules from before cluster version 4. */
    LogonStep getStep(LogonDecoder logon) {
        return table.version.isAtLeast(ClusterVersion.V4) && logon.step() != LogonStep.NULL_VAL
                ? logon.step()
                : LogonStep.SINGLE;
    }

    long computeReplySeqNum(int clientId, LogonDecoder logon, long sequenceLease) {
        long logoutCount = table.logoutCounts.getValue(logon.sessionId(), 0);
        if (isReset(logon)) {
            long earlyCount = table.earlyLogoutCounts.countLogoutsSinceReset(logon.sessionId(), logon.inboundSeqNum());
            return logon.reset() == Flag.TRUE ? 1 : 1 + earlyCount + logoutCount;
        }
        boolean hasLogoutAboveLease = table.hasLogoutAboveLease(logon.sessionId());
        return table.getNextOutboundSeqNum(logon.sessionId())
                + (hasLogoutAboveLease || skipsLease(clientId, logon) ? sequenceLease + logoutCount : 0);
    }

    boolean isReset(LogonDecoder logon) {
        return logon.reset() == Flag.TRUE || (rows.getFlag(logon.sessionId(), IS_RESET_DUE) && !hasMissedReset(logon));
    }

    /** Tells whether the reply follows the session's last message or report directly. */
    boolean continuesExactly(int clientId, LogonDecoder logon) {
        return continuesNumbering(logon) && !skipsLease(clientId, logon);
    }

    /** Tells whether the reply must lie above numbers that the last owner may have used without a commit. */
    boolean skipsLease(int clientId, LogonDecoder logon) {
        return continuesNumbering(logon) && mayLackRecords(clientId, logon.sessionId());
    }

    /** Tells whether the last owner may have used numbers whose records are not committed before a Logon of {@code clientId}. */
    boolean mayLackRecords(int clientId, int sessionId) {
        return rows.getFlag(sessionId, IS_UNTRUSTED)
                || (table.mayHaveUncommittedRecords(sessionId) && table.getOwnerClientId(sessionId) != clientId);
    }

    boolean precedesAcceptedLogon(LogonDecoder logon) {
        return BrokerClocks.getLatestInstantNs(logon.sendingTimeNs())
                < rows.getValue(logon.sessionId(), LOGON_SENDING_TIME_NS);
    }

    private boolean canOwnerAvoidSkip(int clientId, LogonDecoder logon) {
        return logon.awaitsHandover() == Flag.TRUE
                && skipsLease(clientId, logon)
                && !rows.getFlag(logon.sessionId(), IS_UNTRUSTED);
    }

    private boolean canOwnerNumberLogout(int clientId, LogonDecoder logon) {
        return getStep(logon) != LogonStep.SINGLE
                && canOwnerAvoidSkip(clientId, logon)
                && table.isServed(logon.sessionId())
                && !table.hasLogoutAboveLease(logon.sessionId());
    }

    /** A broker that has reset may be above 1 too, after attempts that failed. */
    private boolean hasMissedReset(LogonDecoder logon) {
        long nextInboundSeqNum = rows.getValue(logon.sessionId(), NEXT_INBOUND_SEQ_NUM);
        long firstSeqNum = table.failedLogons.findFirstSeqNum(logon);
        return getStep(logon) != LogonStep.SINGLE && nextInboundSeqNum > 1 && firstSeqNum >= nextInboundSeqNum;
    }

    private boolean continuesNumbering(LogonDecoder logon) {
        return !isReset(logon) && !rows.getFlag(logon.sessionId(), IS_REPLY_PRESET);
    }

    private boolean isNumberedTooLow(LogonDecoder logon) {
        return !isReset(logon) && logon.inboundSeqNum() < rows.getValue(logon.sessionId(), NEXT_INBOUND_SEQ_NUM);
    }

    private boolean isStale(int clientId, LogonDecoder logon, long timestampNs) {
        int sessionId = logon.sessionId();
        boolean isOlder = precedesAcceptedLogon(logon)
                || (getStep(logon) == LogonStep.CHECK
                        && table.getOwnerClientId(sessionId) != clientId
                        && table.brokerClocks.isDelayedDuplicate(sessionId, logon.sendingTimeNs(), timestampNs));
        // A reset drops the numbering of the later connection, whether or not that is still open.
        if (isOlder && logon.reset() == Flag.TRUE) {
            return true;
        }
        return table.isLoggedOn(sessionId)
                && table.getOwnerClientId(sessionId) != clientId
                && (isOlder || (isNumberedTooLow(logon) && getStep(logon) == LogonStep.SINGLE));
    }
}
