package io.holdfast.engine.session;

/** What the entries that a forced recovery has given up mean for the sessions. */
public final class LostHistory {
    private LostHistory() {}

    /** For a loss that an earlier cluster version has recorded. A session that is not closed counts as uncertain anyway. */
    public static void markPossibleRepeats(int sessionId, SessionTable table, ReportStreams streams) {
        if (table.rows.isClosed(sessionId)) {
            table.rows.markPossiblySent(sessionId, streams.getLastReportIndex(sessionId));
        }
    }

    /** They may have delivered any report, and a gateway's journal may number reports whose indexes now go to others. */
    public static void distrustDelivery(
            int sessionId, SessionTable table, SessionNumbering numbering, ReportStreams streams) {
        numbering.finalizeLogon(sessionId);
        numbering.onDataLost(sessionId);
        table.rows.markPossiblySent(sessionId, streams.getLastReportIndex(sessionId));
        if (!table.rows.isClosed(sessionId)) {
            table.rows.freezeFrontier(sessionId);
        }
    }
}
