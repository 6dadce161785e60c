package io.holdfast.engine.session;

import static io.holdfast.engine.session.SessionColumns.CLOSED;
import static io.holdfast.engine.session.SessionColumns.CONNECTION;
import static io.holdfast.engine.session.SessionColumns.IS_FROZEN;
import static io.holdfast.engine.session.SessionColumns.POSS_RESEND_REPORT_INDEX;

/** What the entries that a forced recovery has given up mean for the sessions. */
public final class LostHistory {
    private LostHistory() {}

    /** For a loss that an earlier cluster version has recorded. A session that is not closed counts as uncertain anyway. */
    public static void markPossibleRepeats(int sessionId, SessionTable table, ReportStreams streams) {
        if (table.rows.getValue(sessionId, CONNECTION) == CLOSED) {
            table.rows.raiseValue(sessionId, POSS_RESEND_REPORT_INDEX, streams.getLastReportIndex(sessionId));
        }
    }

    /** They may have delivered any report, and a gateway's journal may number reports whose indexes now go to others. */
    public static void distrustDelivery(
            int sessionId, SessionTable table, SessionNumbering numbering, ReportStreams streams) {
        numbering.finalizeLogon(sessionId);
        numbering.onDataLost(sessionId);
        table.rows.raiseValue(sessionId, POSS_RESEND_REPORT_INDEX, streams.getLastReportIndex(sessionId));
        if (table.rows.getValue(sessionId, CONNECTION) != CLOSED) {
            table.rows.setFlag(sessionId, IS_FROZEN, true);
        }
    }
}
