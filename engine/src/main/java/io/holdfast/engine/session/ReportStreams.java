package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;

/** Maps each session's report indexes, from 1, to store locators. Positions rise along a stream. */
public final class ReportStreams {
    private static final int TYPICAL_REPORT_BYTES = 150;
    private static final int SAMPLE_COUNT = 8;
    private static final int MIN_SAMPLED_REPORT_COUNT = 10_000;

    private final LongListPool locators;

    public ReportStreams(StateMemory memory) {
        this.locators = new LongListPool(memory, "report-streams");
    }

    /** Returns the lowest index that is not reclaimed. */
    public long getFirstReportIndex(int sessionId) {
        return locators.getStartIndex(sessionId) + 1;
    }

    public long getLastReportIndex(int sessionId) {
        return locators.getEndIndex(sessionId);
    }

    public long countReports(int sessionId) {
        return locators.getEndIndex(sessionId) - locators.getStartIndex(sessionId);
    }

    /** Estimates the length of all retained reports from a sample, so that the order path need not add it up. */
    public long estimateReportBytes(int sessionId) {
        long reportCount = countReports(sessionId);
        if (reportCount < MIN_SAMPLED_REPORT_COUNT) {
            return reportCount * TYPICAL_REPORT_BYTES;
        }
        long stride = reportCount / SAMPLE_COUNT;
        long sampleBytes = 0;
        for (int index = 0; index < SAMPLE_COUNT; index++) {
            sampleBytes += Locator.getMessageLength(
                    getLocator(sessionId, getFirstReportIndex(sessionId) + index * stride + stride / 2));
        }
        return sampleBytes * stride;
    }

    public long getLocator(int sessionId, long reportIndex) {
        return locators.getElement(sessionId, reportIndex - 1);
    }

    /** Returns the report's index. */
    public long appendReport(int sessionId, long locator) {
        return locators.appendElement(sessionId, locator);
    }

    public void prefetchStreams(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        locators.prefetchLists(sessionIds, sessionCount, queue);
    }

    public void prefetchStreamEnds(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        locators.prefetchListEnds(sessionIds, sessionCount, queue);
    }

    /** Returns the first retained report at or after {@code position}, or the index after the last report. */
    long findReportIndex(int sessionId, long position) {
        long low = getFirstReportIndex(sessionId);
        long high = getLastReportIndex(sessionId) + 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (Locator.getPosition(getLocator(sessionId, middle)) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    void trimStream(int sessionId, long firstReportIndex) {
        locators.trimList(sessionId, firstReportIndex - 1);
    }
}
