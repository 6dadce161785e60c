package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.PurgedRecords;
import io.holdfast.engine.store.SegmentTable;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.util.stream.IntStream;
import org.agrona.collections.LongLongConsumer;

/**
 * Marks the delivered status answers and refusals of one disabled firm as purged. Its steps are driven by the log, and each
 * replica's next snapshots drop the records from its files.
 */
public final class ReportPurger implements PurgedRecords {
    private static final int FIRM_ID = 0;
    private static final int START_POSITION = 1;
    private static final int SESSION_ID = 2;
    private static final int REPORT_INDEX = 3;
    private static final int COLUMN_COUNT = 4;

    private static final int VISITS_PER_STEP = 4096;

    private final LongTable cursor;
    private final SessionDirectory directory;
    private final SessionTable table;
    private final ReportStreams streams;
    private final SequenceRuns runs;
    private final SegmentTable segments;
    private final LongTable purgedSessionFlags;

    public ReportPurger(
            StateMemory memory,
            SessionDirectory directory,
            SessionTable table,
            ReportStreams streams,
            SequenceRuns runs,
            SegmentTable segments) {
        this.cursor = new LongTable(memory, "purge.cursor", COLUMN_COUNT);
        this.purgedSessionFlags = new LongTable(memory, "purge.sessions", 1);
        this.directory = directory;
        this.table = table;
        this.streams = streams;
        this.runs = runs;
        this.segments = segments;
    }

    public boolean isRunning() {
        return segments.isPurging();
    }

    public boolean hasPurgedReports(int sessionId) {
        return purgedSessionFlags.getFlag(sessionId, 0);
    }

    /** Starts to purge the reports from the store position {@code startPosition} on. */
    public CommandOutcome startPurge(String firm, long startPosition) {
        int firmId = directory.findFirmId(firm);
        if (firmId == SessionDirectory.NOT_FOUND) {
            return CommandOutcome.NOT_FOUND;
        }
        if (isRunning()
                || IntStream.range(0, directory.getSessionCount())
                        .anyMatch(id -> directory.getFirmId(id) == firmId && directory.isEnabled(id))) {
            return CommandOutcome.CONFLICT;
        }
        cursor.setValue(0, FIRM_ID, firmId);
        cursor.setValue(0, START_POSITION, startPosition);
        moveToSession(0);
        segments.setPurging(true);
        return CommandOutcome.OK;
    }

    public void stopPurge() {
        segments.setPurging(false);
    }

    /** Returns true if this step finished the purge. */
    public boolean runStep() {
        int sessionId = (int) cursor.getValue(0, SESSION_ID);
        while (directory.hasSession(sessionId)
                && (directory.getFirmId(sessionId) != cursor.getValue(0, FIRM_ID) || directory.isEnabled(sessionId))) {
            moveToSession(++sessionId);
        }
        if (!directory.hasSession(sessionId)) {
            stopPurge();
            return true;
        }
        long firstIndex = Math.max(
                cursor.getValue(0, REPORT_INDEX),
                streams.findReportIndex(sessionId, cursor.getValue(0, START_POSITION)));
        long endIndex = Math.min(firstIndex + VISITS_PER_STEP, table.getDeliveredReportIndex(sessionId) + 1);
        for (long reportIndex = firstIndex; reportIndex < endIndex; reportIndex++) {
            if (streams.tryPurgeReport(sessionId, reportIndex, cursor.getValue(0, START_POSITION))) {
                segments.addPurgedRecord(streams.getLocator(sessionId, reportIndex));
                // A purged report cannot be repeated, and an earlier one that is unconfirmed must be.
                if (reportIndex > table.getWaivableReportIndex(sessionId) + 1) {
                    runs.onReportPurged(sessionId, reportIndex);
                } else {
                    table.confirmations.waiveReports(sessionId, reportIndex);
                }
            }
        }
        purgedSessionFlags.setFlag(sessionId, 0, true);
        cursor.setValue(0, REPORT_INDEX, endIndex);
        if (endIndex > table.getDeliveredReportIndex(sessionId)) {
            moveToSession(sessionId + 1);
        }
        return false;
    }

    @Override
    public void forEachRecord(PositionRange range, LongLongConsumer consumer) {
        for (int sessionId = 0; sessionId < directory.getSessionCount(); sessionId++) {
            if (hasPurgedReports(sessionId)) {
                long lastIndex = streams.getLastReportIndex(sessionId);
                for (long index = streams.findReportIndex(sessionId, range.getFirstRecordPosition());
                        index <= lastIndex && streams.getMinPosition(sessionId, index) < range.end();
                        index++) {
                    long locator = streams.getLocator(sessionId, index);
                    if (streams.isPurged(sessionId, index) && range.overlapsRecord(locator)) {
                        consumer.accept(locator, sessionId);
                    }
                }
            }
        }
    }

    private void moveToSession(int sessionId) {
        cursor.setValue(0, SESSION_ID, sessionId);
        cursor.setValue(0, REPORT_INDEX, 0);
    }
}
