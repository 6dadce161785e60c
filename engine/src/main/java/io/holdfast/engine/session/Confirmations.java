package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import io.holdfast.protocol.sbe.SessionStateEncoder;

/**
 * What each session's broker has shown that it has read. It lags behind what is delivered, which was only written to the socket.
 * There is none before cluster version 5.
 */
final class Confirmations {
    /** Without it, all that is delivered counts as confirmed. */
    private static final int IS_TRACKED = 0;

    private static final int REPORT_INDEX = 1;
    private static final int SEQ_NUM = 2;

    // The old numbers of the messages that were last repeated, with an exclusive end.
    private static final int REPEATED_BEGIN_SEQ_NUM = 3;
    private static final int REPEATED_END_SEQ_NUM = 4;

    private static final int COLUMN_COUNT = 5;

    /** The default MaxLatency of stock engines, less the precision of a SendingTime in whole seconds. */
    private static final long MAX_ACCEPTED_AGE_NS = 119_000_000_000L;

    private final LongTable rows;

    /** From cluster version 6: a lower bound on the SendingTime of the last connection's unconfirmed messages, or 0. */
    private final LongTable unconfirmedTimes;

    private final SessionRows sessionRows;
    private final SequenceRuns runs;
    private final ReportStreams streams;

    Confirmations(StateMemory memory, SessionRows sessionRows, SequenceRuns runs, ReportStreams streams) {
        this.rows = new LongTable(memory, "sessions.confirmations", COLUMN_COUNT);
        this.unconfirmedTimes = new LongTable(memory, "sessions.unconfirmed-times", 1);
        this.sessionRows = sessionRows;
        this.runs = runs;
        this.streams = streams;
    }

    void prefetchForRecord(int sessionId, PrefetchQueue queue) {
        rows.prefetchRow(sessionId, queue);
        rows.prefetchCell(sessionId, SEQ_NUM, queue);
        unconfirmedTimes.prefetchRow(sessionId, queue);
    }

    void setUnconfirmedSinceNs(int sessionId, long timeNs) {
        unconfirmedTimes.setValue(sessionId, 0, timeNs);
    }

    /** Tells whether the last connection may have had an unconfirmed message that was too old for a stock engine at {@code brokerTimeNs}. */
    boolean mayHaveExpiredMessage(int sessionId, long brokerTimeNs) {
        long sinceNs = unconfirmedTimes.getValue(sessionId, 0);
        if (sinceNs <= 0 || brokerTimeNs < sinceNs + MAX_ACCEPTED_AGE_NS) {
            return false;
        }
        return runs.findNextStoredSeqNum(sessionId, getFinalSeqNum(sessionId) + 1) != Long.MAX_VALUE
                || (sessionRows.isDeliveryUncertain(sessionId)
                        && streams.getLastReportIndex(sessionId) > sessionRows.getNumberedReportIndex(sessionId));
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

    /** The earlier cluster versions kept no confirmations, so all that they numbered since the last reset is in doubt. */
    void trackEarlierDelivery(int sessionId) {
        rows.setFlag(sessionId, IS_TRACKED, true);
        rows.setValue(
                sessionId,
                REPORT_INDEX,
                Math.min(sessionRows.getDeliveredReportIndex(sessionId), runs.findFirstReportIndex(sessionId) - 1));
    }

    /** Returns the index through which the reports stay delivered. */
    long getFinalReportIndex(int sessionId) {
        long deliveredIndex = sessionRows.getDeliveredReportIndex(sessionId);
        return rows.getFlag(sessionId, IS_TRACKED)
                ? Math.min(deliveredIndex, rows.getValue(sessionId, REPORT_INDEX))
                : deliveredIndex;
    }

    /** Returns the MsgSeqNum through which the stored messages stay delivered. */
    long getFinalSeqNum(int sessionId) {
        long deliveredSeqNum = runs.getDeliveredSeqNum(sessionId);
        return rows.getFlag(sessionId, IS_TRACKED)
                ? Math.min(deliveredSeqNum, rows.getValue(sessionId, SEQ_NUM))
                : deliveredSeqNum;
    }

    /** The broker has handled every message below {@code endSeqNum}. */
    void confirmMessagesBelow(int sessionId, long endSeqNum) {
        long reportIndex =
                runs.findReportIndexBelow(sessionId, endSeqNum, sessionRows.getNumberedReportIndex(sessionId));
        sessionRows.markDelivered(sessionId, reportIndex);
        runs.raiseDeliveredSeqNum(sessionId, endSeqNum - 1);
        rows.raiseValue(sessionId, REPORT_INDEX, reportIndex);
        rows.raiseValue(sessionId, SEQ_NUM, endSeqNum - 1);
    }

    /** No report through {@code reportIndex} will be repeated. */
    void waiveReports(int sessionId, long reportIndex) {
        if (rows.getFlag(sessionId, IS_TRACKED)) {
            rows.raiseValue(sessionId, REPORT_INDEX, reportIndex);
        }
    }

    /** Waives the delivered messages. */
    void onRunsDropped(int sessionId) {
        if (rows.getFlag(sessionId, IS_TRACKED) || rows.getFlag(sessionId, REPEATED_END_SEQ_NUM)) {
            rows.setFlag(sessionId, IS_TRACKED, false);
            rows.setValue(sessionId, REPEATED_END_SEQ_NUM, 0);
        }
    }

    /** Extends the previous range unless the broker has confirmed a later message. Must precede the delivery of the new range. */
    void addRepeatedRange(int sessionId, long endSeqNum) {
        if (runs.getDeliveredSeqNum(sessionId) >= rows.getValue(sessionId, REPEATED_END_SEQ_NUM)) {
            long reportIndex = sessionRows.getDeliveredReportIndex(sessionId);
            long beginSeqNum = runs.findFirstRepeatedSeqNum(
                    sessionId, runs.findUndeliveredRuns(sessionId, reportIndex), reportIndex);
            rows.setValue(sessionId, REPEATED_BEGIN_SEQ_NUM, Math.min(beginSeqNum, endSeqNum));
        }
        rows.setValue(sessionId, REPEATED_END_SEQ_NUM, endSeqNum);
    }

    boolean hasRepeatedRange(int sessionId) {
        return rows.getFlag(sessionId, REPEATED_END_SEQ_NUM);
    }

    void encodeRepeatedRange(int sessionId, SessionStateEncoder state) {
        state.repeatedBeginSeqNum(rows.getValue(sessionId, REPEATED_BEGIN_SEQ_NUM))
                .repeatedEndSeqNum(rows.getValue(sessionId, REPEATED_END_SEQ_NUM));
    }

    /** Makes the unconfirmed messages undelivered, as far as they are retained. */
    void revokeUnconfirmedDelivery(int sessionId) {
        if (rows.getFlag(sessionId, IS_TRACKED)) {
            sessionRows.revokeDelivery(
                    sessionId,
                    Math.max(rows.getValue(sessionId, REPORT_INDEX), streams.getFirstReportIndex(sessionId) - 1));
            runs.lowerDeliveredSeqNum(sessionId, rows.getValue(sessionId, SEQ_NUM));
            rows.setFlag(sessionId, IS_TRACKED, false);
        }
    }
}
