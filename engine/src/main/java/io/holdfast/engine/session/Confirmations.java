package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;

/**
 * What each session's broker has shown that it has read. It lags behind what is delivered, which was only written to the socket.
 * There is none before cluster version 5.
 */
final class Confirmations {
    /** Without it, all that is delivered counts as confirmed. */
    private static final int IS_TRACKED = 0;

    private static final int REPORT_INDEX = 1;
    private static final int SEQ_NUM = 2;
    private static final int COLUMN_COUNT = 3;

    private final LongTable rows;
    private final SessionRows sessionRows;
    private final SequenceRuns runs;
    private final ReportStreams streams;

    Confirmations(StateMemory memory, SessionRows sessionRows, SequenceRuns runs, ReportStreams streams) {
        this.rows = new LongTable(memory, "sessions.confirmations", COLUMN_COUNT);
        this.sessionRows = sessionRows;
        this.runs = runs;
        this.streams = streams;
    }

    /** Must precede the delivery that {@code record} reports. */
    void applyRecord(SequenceRecordDecoder record) {
        int sessionId = record.sessionId();
        if (!rows.getFlag(sessionId, IS_TRACKED)) {
            rows.setFlag(sessionId, IS_TRACKED, true);
            rows.setValue(sessionId, REPORT_INDEX, sessionRows.getDeliveredReportIndex(sessionId));
            rows.setValue(sessionId, SEQ_NUM, runs.getDeliveredSeqNum(sessionId));
        }
        rows.raiseValue(sessionId, REPORT_INDEX, record.confirmedReportIndex());
        rows.raiseValue(sessionId, SEQ_NUM, record.confirmedSeqNum());
    }

    /** No report through {@code reportIndex} will be repeated. */
    void waiveReports(int sessionId, long reportIndex) {
        if (rows.getFlag(sessionId, IS_TRACKED)) {
            rows.raiseValue(sessionId, REPORT_INDEX, reportIndex);
        }
    }

    void waiveDeliveredMessages(int sessionId) {
        if (rows.getFlag(sessionId, IS_TRACKED)) {
            rows.setFlag(sessionId, IS_TRACKED, false);
        }
    }

    /** Makes the unconfirmed messages undelivered, as far as they are retained. */
    void revokeUnconfirmedDelivery(int sessionId) {
        if (rows.getFlag(sessionId, IS_TRACKED)) {
            sessionRows.revokeDelivery(
                    sessionId,
                    Math.max(rows.getValue(sessionId, REPORT_INDEX), streams.getFirstReportIndex(sessionId) - 1));
            runs.lowerDeliveredSeqNum(sessionId, rows.getValue(sessionId, SEQ_NUM));
            waiveDeliveredMessages(sessionId);
        }
    }
}
