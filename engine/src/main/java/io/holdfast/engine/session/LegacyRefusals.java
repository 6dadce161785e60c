package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.InboundTimeDecoder;
import io.holdfast.protocol.sbe.LogonSeriesDecoder;

/** What {@link LegacyLogonRules} keeps about refused Logons. From cluster version 5, a session's next Logon migrates it. */
public final class LegacyRefusals {
    /** By session: the Logouts of refused Logons that took numbers ahead of a reset or a skipped lease. */
    final LongTable logoutCounts;

    /** By orphaned session: its first report index after its gateway's restart, or 0 if that preceded cluster version 4. */
    final LongTable restartReportIndexes;

    final EarlyLogoutCounts earlyLogoutCounts;
    final OutOfSequenceLogouts outOfSequenceLogouts;
    final FailedLogons failedLogons;

    private final SessionDirectory directory;
    private final SessionRows rows;
    private final ActiveVersion version;

    LegacyRefusals(StateMemory memory, SessionDirectory directory, SessionRows rows) {
        this.directory = directory;
        this.rows = rows;
        version = new ActiveVersion(memory);
        logoutCounts = new LongTable(memory, "sessions.logout-counts", 1);
        restartReportIndexes = new LongTable(memory, "sessions.restart-report-indexes", 1);
        earlyLogoutCounts = new EarlyLogoutCounts(memory);
        outOfSequenceLogouts = new OutOfSequenceLogouts(memory);
        failedLogons = new FailedLogons(memory, rows);
    }

    public void applySeries(LogonSeriesDecoder series) {
        if (isRecording() && directory.hasSession(series.sessionId())) {
            failedLogons.addSeries(series);
        }
    }

    /** If the broker has stayed on its connection after the refused Logons, they were those of another engine. */
    public void applyInboundTime(int clientId, InboundTimeDecoder message) {
        int sessionId = message.sessionId();
        if (!isRecording() || !rows.isCurrentOwner(sessionId, clientId, message.sessionEpoch())) {
            return;
        }
        if (directory.resetsAtEndOfDay(sessionId)) {
            failedLogons.discardSeries(sessionId, message.sendingTimeNs());
        }
        if (outOfSequenceLogouts.areLogonsBefore(sessionId, message.sendingTimeNs())) {
            outOfSequenceLogouts.clearLogouts(sessionId);
            if (hasLogoutAboveLease(sessionId)) {
                clearLogoutCount(sessionId);
            }
        }
    }

    void onConnectionOrphaned(int sessionId, long lastReportIndex) {
        if (isRecording()) {
            restartReportIndexes.setValue(sessionId, 0, lastReportIndex + 1);
        }
    }

    /** Uses up the numbers of the Logouts above the lease, once the frontier has skipped that. */
    void onLeaseSkipped(int sessionId) {
        if (hasLogoutAboveLease(sessionId)) {
            rows.takeSeqNums(sessionId, logoutCounts.getValue(sessionId, 0));
            clearLogoutCount(sessionId);
        }
    }

    void onLogonFinalized(int sessionId) {
        earlyLogoutCounts.clearCount(sessionId);
        failedLogons.onLogonFinalized(sessionId);
    }

    void clearLogouts(int sessionId) {
        clearLogoutCount(sessionId);
        outOfSequenceLogouts.clearLogouts(sessionId);
    }

    /** Moves the session's Logouts to {@code history}. {@code leaseEndSeqNum} is the number that a takeover's reply would have. */
    void migrateLogouts(int sessionId, LogonHistory history, long leaseEndSeqNum) {
        long logoutCount = Math.max(logoutCounts.getValue(sessionId, 0), earlyLogoutCounts.getTotalCount(sessionId));
        if (logoutCount > 0 || outOfSequenceLogouts.hasLogout(sessionId)) {
            long endSeqNum =
                    hasLogoutAboveLease(sessionId) ? leaseEndSeqNum + logoutCount : rows.getNextSeqNum(sessionId);
            history.addLogouts(sessionId, logoutCount, endSeqNum - 1);
            clearLogouts(sessionId);
            earlyLogoutCounts.clearCount(sessionId);
        }
    }

    void clearLogoutCount(int sessionId) {
        if (logoutCounts.getFlag(sessionId, 0)) {
            logoutCounts.setValue(sessionId, 0, 0);
        }
    }

    /** Tells whether the Logout of a refused Logon at another gateway was numbered above the lease. */
    boolean hasLogoutAboveLease(int sessionId) {
        return logoutCounts.getFlag(sessionId, 0) && !rows.isReplyPreset(sessionId) && !rows.isResetDue(sessionId);
    }

    private boolean isRecording() {
        return version.isAtLeast(ClusterVersion.V4) && !version.isAtLeast(ClusterVersion.V5);
    }
}
