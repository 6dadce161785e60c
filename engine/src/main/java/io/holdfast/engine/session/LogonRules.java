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

/** Decides a Logon and the number of its reply. It changes no state. */
final class LogonRules {
    private static final long SECOND_NS = 1_000_000_000L;

    private final SessionDirectory directory;
    private final SessionTable table;
    private final LongTable rows;

    LogonRules(SessionDirectory directory, SessionTable table) {
        this.directory = directory;
        this.table = table;
        this.rows = table.rows;
    }

    LogonOutcome decideLogon(int clientId, LogonDecoder logon, long replySeqNum) {
        int sessionId = logon.sessionId();
        if (!directory.isEnabled(sessionId)) {
            return LogonOutcome.REFUSED_DISABLED;
        }
        if (isStale(clientId, logon)) {
            return LogonOutcome.REFUSED_STALE;
        }
        if (!table.version.isAtLeast(ClusterVersion.V2)) {
            return LogonOutcome.ACCEPTED;
        }
        if (logon.invalid() == Flag.TRUE || isNumberedTooLow(logon) || logon.nextExpectedSeqNum() > replySeqNum) {
            return LogonOutcome.REFUSED_INVALID;
        }
        boolean canAvoidSkip = skipsLease(clientId, logon) && !rows.getFlag(sessionId, IS_UNTRUSTED);
        return (canAvoidSkip && logon.awaitsHandover() == Flag.TRUE)
                        || (table.mayHaveHeldRequests(sessionId) && logon.awaitsHeldRequests() == Flag.TRUE)
                ? LogonOutcome.HANDOVER_PENDING
                : LogonOutcome.ACCEPTED;
    }

    long computeReplySeqNum(int clientId, LogonDecoder logon, long sequenceLease) {
        if (isReset(logon)) {
            return 1;
        }
        return table.getNextOutboundSeqNum(logon.sessionId()) + (skipsLease(clientId, logon) ? sequenceLease : 0);
    }

    boolean isReset(LogonDecoder logon) {
        return logon.reset() == Flag.TRUE || rows.getFlag(logon.sessionId(), IS_RESET_DUE);
    }

    /** Tells whether the reply follows the session's last message or report directly. */
    boolean continuesExactly(int clientId, LogonDecoder logon) {
        return continuesNumbering(logon) && !skipsLease(clientId, logon);
    }

    /** Tells whether the reply must lie above numbers that the last owner may have used without a commit. */
    boolean skipsLease(int clientId, LogonDecoder logon) {
        int sessionId = logon.sessionId();
        return continuesNumbering(logon)
                && (rows.getFlag(sessionId, IS_UNTRUSTED)
                        || (table.mayHaveUncommittedRecords(sessionId)
                                && table.getOwnerClientId(sessionId) != clientId));
    }

    private boolean continuesNumbering(LogonDecoder logon) {
        return !isReset(logon) && !rows.getFlag(logon.sessionId(), IS_REPLY_PRESET);
    }

    private boolean isNumberedTooLow(LogonDecoder logon) {
        return !isReset(logon) && logon.inboundSeqNum() < rows.getValue(logon.sessionId(), NEXT_INBOUND_SEQ_NUM);
    }

    private boolean isStale(int clientId, LogonDecoder logon) {
        int sessionId = logon.sessionId();
        boolean isOlder = getLatestSendingTimeNs(logon) < rows.getValue(sessionId, LOGON_SENDING_TIME_NS);
        // A reset drops the numbering of the later connection, whether or not that is still open.
        if (isOlder && logon.reset() == Flag.TRUE) {
            return true;
        }
        return table.isLoggedOn(sessionId)
                && table.getOwnerClientId(sessionId) != clientId
                && (isOlder || isNumberedTooLow(logon));
    }

    /** A SendingTime in whole seconds stands for any instant of that second. */
    private static long getLatestSendingTimeNs(LogonDecoder logon) {
        long timeNs = logon.sendingTimeNs();
        return timeNs > 0 && timeNs % SECOND_NS == 0 ? timeNs + SECOND_NS - 1 : timeNs;
    }
}
