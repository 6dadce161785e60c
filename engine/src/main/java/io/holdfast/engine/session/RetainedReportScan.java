package io.holdfast.engine.session;

import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.RetainedRecords;
import io.holdfast.engine.store.SegmentTable;
import java.util.function.LongConsumer;

/** Lists the reports that the last reclaim pass has kept. It changes no state, and is void once another pass starts. */
public final class RetainedReportScan implements RetainedRecords {
    private static final int VISITS_PER_STEP = 512;

    private final SessionDirectory directory;
    private final ReportStreams streams;
    private final SegmentTable segments;
    private int sessionId;
    private long reportIndex;

    public RetainedReportScan(SessionDirectory directory, ReportStreams streams, SegmentTable segments) {
        this.directory = directory;
        this.streams = streams;
        this.segments = segments;
    }

    @Override
    public boolean scanLocators(LongConsumer consumer) {
        for (int count = 0; count < VISITS_PER_STEP && directory.hasSession(sessionId); count++) {
            reportIndex = Math.max(reportIndex, streams.getFirstReportIndex(sessionId));
            if (isBelowReclaimPosition()) {
                consumer.accept(streams.getLocator(sessionId, reportIndex++));
            } else {
                sessionId++;
                reportIndex = 0;
            }
        }
        return !directory.hasSession(sessionId);
    }

    private boolean isBelowReclaimPosition() {
        return reportIndex <= streams.getLastReportIndex(sessionId)
                && Locator.getPosition(streams.getLocator(sessionId, reportIndex)) < segments.getReclaimPosition();
    }
}
