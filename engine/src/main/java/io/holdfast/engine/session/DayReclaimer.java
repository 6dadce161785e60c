package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.SegmentTable;
import io.holdfast.protocol.ClusterVersion;

/**
 * Frees the confirmed reports and local messages of closed days, one session after another, and marks the segments that
 * hold others. Its steps are driven by the log, so every replica reclaims the same.
 */
public final class DayReclaimer {
    private static final int SESSION_ID = 0;
    /** The segments below it are marked for the current session. */
    private static final int MARK_POSITION = 1;

    private static final int COLUMN_COUNT = 2;

    /** A slice takes at most about 10 microseconds. */
    private static final int SLICES_PER_STEP = 32;

    private static final int REPORTS_PER_SLICE = 2048;
    private static final int RUNS_PER_SLICE = 64;

    private final LongTable cursor;
    /** The local messages of the current session's runs below it are marked. */
    private final LongTable runCursor;

    private final SessionDirectory directory;
    private final SessionTable table;
    private final ReportStreams streams;
    private final SequenceRuns runs;
    private final SegmentTable segments;
    private final ReportRetention retention;

    public DayReclaimer(
            StateMemory memory,
            SessionDirectory directory,
            SessionTable table,
            ReportStreams streams,
            SequenceRuns runs,
            SegmentTable segments) {
        this.cursor = new LongTable(memory, "reclaim-cursor", COLUMN_COUNT);
        this.runCursor = new LongTable(memory, "reclaim-cursor.run", 1);
        this.directory = directory;
        this.table = table;
        this.streams = streams;
        this.runs = runs;
        this.segments = segments;
        this.retention = new ReportRetention(memory, segments);
    }

    public ReportRetention getRetention() {
        return retention;
    }

    public boolean isRunning() {
        return segments.isReclaiming();
    }

    /** Starts the pass of a close. Nothing from {@code archivedPosition} on is reclaimed. */
    public void startPass(long timestampNs, long archivedPosition) {
        startPassBelow(Math.min(retention.closeDay(timestampNs), archivedPosition));
    }

    /** Reclaims what the last close kept only because it was not yet archived. */
    public void onArchiveAdvanced(long archivedPosition) {
        long reclaimPosition = Math.min(retention.getExpiredPosition(), archivedPosition);
        if (reclaimPosition > segments.getReclaimPosition()) {
            startPassBelow(reclaimPosition);
        }
    }

    /** Returns true if this step finished a pass. */
    public boolean runStep() {
        for (int slice = 0; slice < SLICES_PER_STEP && isRunning(); slice++) {
            int sessionId = (int) cursor.getValue(0, SESSION_ID);
            if (sessionId == directory.getSessionCount()) {
                segments.finishReclaimPass();
                return true;
            }
            if (trimReports(sessionId)
                    && runs.trimRuns(sessionId, RUNS_PER_SLICE, getReclaimableSeqNum(sessionId)) < RUNS_PER_SLICE
                    && markNextSegment(sessionId)
                    && markLocalMessages(sessionId)) {
                moveToSession(sessionId + 1);
            }
        }
        return false;
    }

    private long getReclaimableSeqNum(int sessionId) {
        return table.waivesOnlyConfirmed()
                ? table.confirmations.getFinalSeqNum(sessionId)
                : runs.getDeliveredSeqNum(sessionId);
    }

    /** Returns true if nothing is left to trim. */
    private boolean trimReports(int sessionId) {
        long firstRecentIndex = streams.findReportIndex(sessionId, segments.getReclaimPosition());
        if (directory.isDropCopy(sessionId) && table.getEpoch(sessionId) == 0) {
            // A drop copy that nobody has ever used would keep every report of its firm.
            table.waiveReports(sessionId, firstRecentIndex - 1);
        }
        long reclaimableIndex = retention.getRetentionNs() == 0
                ? table.getWaivableReportIndex(sessionId)
                : table.confirmations.getFinalReportIndex(sessionId);
        long firstRetainedIndex = Math.min(reclaimableIndex + 1, firstRecentIndex);
        long sliceEndIndex = streams.getFirstReportIndex(sessionId) + REPORTS_PER_SLICE;
        streams.trimStream(sessionId, Math.min(firstRetainedIndex, sliceEndIndex));
        return firstRetainedIndex <= sliceEndIndex;
    }

    /** Returns true if nothing is left to mark. */
    private boolean markNextSegment(int sessionId) {
        long reportIndex = streams.findReportIndex(sessionId, cursor.getValue(0, MARK_POSITION));
        if (reportIndex > streams.getLastReportIndex(sessionId)) {
            return true;
        }
        long position = streams.getMinPosition(sessionId, reportIndex);
        if (position >= segments.getReclaimPosition()) {
            return true;
        }
        cursor.setValue(0, MARK_POSITION, segments.markSegment(position));
        return false;
    }

    /** Returns true if nothing is left to mark. */
    private boolean markLocalMessages(int sessionId) {
        long firstRun = Math.max(runCursor.getValue(0, 0), runs.getFirstRun(sessionId));
        for (long run = firstRun; run < firstRun + RUNS_PER_SLICE; run++) {
            if (!runs.mayHaveLocalMessage(sessionId, run, segments.getReclaimPosition())) {
                return true;
            }
            runs.findLocalMessage(sessionId, run).stream()
                    .map(Locator::getPosition)
                    .filter(position -> position < segments.getReclaimPosition())
                    .forEach(segments::markSegment);
        }
        runCursor.setValue(0, 0, firstRun + RUNS_PER_SLICE);
        return false;
    }

    private void startPassBelow(long reclaimPosition) {
        if (table.version.isAtLeast(ClusterVersion.V3)) {
            runs.keepUndeliveredMessages();
        }
        segments.startReclaimPass(reclaimPosition);
        moveToSession(0);
    }

    private void moveToSession(int sessionId) {
        runCursor.setValue(0, 0, 0);
        cursor.setValue(0, SESSION_ID, sessionId);
        cursor.setValue(0, MARK_POSITION, 0);
    }
}
