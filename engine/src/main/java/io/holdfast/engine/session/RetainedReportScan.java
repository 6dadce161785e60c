package io.holdfast.engine.session;

import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.PositionRange;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.RetainedRecords;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Lists the reports and local messages in a range that a resend or an audit can still read. It leaves out the reports whose locators have left the
 * state, which lie in the dense part of the store. It changes no state.
 */
public final class RetainedReportScan implements RetainedRecords {
    private static final int VISITS_PER_STEP = 256;

    private final SessionDirectory directory;
    private final ReportStreams streams;
    private final SequenceRuns runs;
    private final ReportStore store;
    private final PositionRange range;
    private final Set<Long> expiredRepeatPositions = new HashSet<>();
    private int sessionId;
    private long reportIndex;
    private long run;

    public RetainedReportScan(
            SessionDirectory directory,
            ReportStreams streams,
            SequenceRuns runs,
            ReportStore store,
            PositionRange range) {
        this.directory = directory;
        this.streams = streams;
        this.runs = runs;
        this.store = store;
        this.range = range;
    }

    @Override
    public boolean scanLocators(LongConsumer consumer) {
        for (int count = 0; count < VISITS_PER_STEP && directory.hasSession(sessionId); count++) {
            if (!visitReport(consumer) && !visitRun(consumer)) {
                sessionId++;
                reportIndex = 0;
                run = 0;
            }
        }
        return !directory.hasSession(sessionId);
    }

    @Override
    public boolean mayBeReclaimed(long position) {
        return expiredRepeatPositions.contains(position);
    }

    /** Returns false if the session has no further report in the range. */
    private boolean visitReport(LongConsumer consumer) {
        reportIndex = reportIndex == 0
                ? streams.findReportIndex(sessionId, range.getFirstRecordPosition())
                : Math.max(reportIndex, streams.getFirstReportIndex(sessionId));
        if (reportIndex > streams.getLastReportIndex(sessionId)
                || streams.getMinPosition(sessionId, reportIndex) >= range.end()) {
            return false;
        }
        long locator = streams.getLocator(sessionId, reportIndex);
        if (locator != ReportStreams.STORED_LOCATOR && !streams.isPurged(sessionId, reportIndex)) {
            passIfInRange(locator, consumer);
        }
        reportIndex++;
        return true;
    }

    /** Returns false if the session has no further local message in the range. */
    private boolean visitRun(LongConsumer consumer) {
        run = Math.max(run, runs.getOldestRun(sessionId));
        if (!runs.mayHaveLocalMessage(sessionId, run, range.end())) {
            return false;
        }
        runs.findLocalMessage(sessionId, run).ifPresent(locator -> visitLocalMessage(locator, consumer));
        run++;
        return true;
    }

    private void visitLocalMessage(long locator, LongConsumer consumer) {
        if (range.overlapsRecord(locator) && !store.isReclaimed(locator)) {
            if (runs.isExpiredRepeat(sessionId, run)) {
                expiredRepeatPositions.add(Locator.getPosition(locator));
            }
            consumer.accept(locator);
        }
    }

    private void passIfInRange(long locator, LongConsumer consumer) {
        if (range.overlapsRecord(locator)) {
            consumer.accept(locator);
        }
    }
}
