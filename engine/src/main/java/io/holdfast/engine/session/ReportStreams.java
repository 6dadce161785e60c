package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import org.agrona.collections.Hashing;

/** Maps each session's report indexes, from 1, to store locators. Positions rise along a stream. */
public final class ReportStreams {
    private static final int MIN_SAMPLE_COUNT = 4;
    private static final int MAX_SAMPLE_COUNT = 64;
    private static final int REPORTS_PER_SAMPLE = 2000;

    // The flags above an element's locator, from cluster version 3.
    private static final long PURGEABLE_FLAG = 1L << 61;
    private static final long PURGED_FLAG = 1L << 62;

    private final ActiveVersion version;
    private final LongListPool locators;

    public ReportStreams(StateMemory memory) {
        this.version = new ActiveVersion(memory);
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
        int sampleCount = Math.clamp(reportCount / REPORTS_PER_SAMPLE, MIN_SAMPLE_COUNT, MAX_SAMPLE_COUNT);
        long sampleBytes = 0;
        for (int index = 0; index < sampleCount && reportCount > 0; index++) {
            // Equal intervals could always hit the same kind of report in a periodic flow.
            long offset = Math.floorMod(Hashing.hash(Hashing.compoundKey(sessionId, index)), reportCount);
            long reportIndex = getFirstReportIndex(sessionId) + (index * reportCount + offset) / sampleCount;
            sampleBytes +=
                    isPurged(sessionId, reportIndex) ? 0 : Locator.getMessageLength(getLocator(sessionId, reportIndex));
        }
        return sampleBytes * reportCount / sampleCount;
    }

    public long getLocator(int sessionId, long reportIndex) {
        return locators.getElement(sessionId, reportIndex - 1) & (PURGEABLE_FLAG - 1);
    }

    /** Tells whether the report's record may be gone. A purged report keeps its index and its locator. */
    public boolean isPurged(int sessionId, long reportIndex) {
        return (locators.getElement(sessionId, reportIndex - 1) & PURGED_FLAG) != 0;
    }

    /** Like {@link #appendReport}, for a status answer or refusal that no other stream has. */
    public long appendPurgeableReport(int sessionId, long locator) {
        return appendReport(sessionId, version.isAtLeast(ClusterVersion.V3) ? locator | PURGEABLE_FLAG : locator);
    }

    boolean tryPurgeReport(int sessionId, long reportIndex) {
        long element = locators.getElement(sessionId, reportIndex - 1);
        if ((element & PURGEABLE_FLAG) == 0) {
            return false;
        }
        locators.setElement(sessionId, reportIndex - 1, element - PURGEABLE_FLAG + PURGED_FLAG);
        return true;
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
