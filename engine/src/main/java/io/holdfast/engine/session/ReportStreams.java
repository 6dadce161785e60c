package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * Maps each session's report indexes, from 1, to store locators. Positions rise along a stream. Its recent part is in the
 * state, and the rest in {@link IndexLeaves}.
 */
public final class ReportStreams {
    /** Stands for a locator that only the record of its leaf has. */
    public static final long STORED_LOCATOR = 0;

    private static final int MIN_SAMPLE_COUNT = 4;
    private static final int MAX_SAMPLE_COUNT = 64;
    private static final int REPORTS_PER_SAMPLE = 2000;

    // The flags above an element's locator, from cluster version 3.
    private static final long PURGEABLE_FLAG = 1L << 61;
    private static final long PURGED_FLAG = 1L << 62;

    private final ActiveVersion version;
    private final LongListPool locators;
    private final IndexLeaves leaves;
    private @Nullable IndexEvictor evictor;

    public ReportStreams(StateMemory memory) {
        this.version = new ActiveVersion(memory);
        this.locators = new LongListPool(memory, "report-streams");
        this.leaves = new IndexLeaves(memory);
    }

    static long toLocator(long element) {
        return element & (PURGEABLE_FLAG - 1);
    }

    static boolean hasFlag(long element) {
        return element >= PURGEABLE_FLAG;
    }

    public void setEvictor(IndexEvictor evictor) {
        this.evictor = evictor;
    }

    /** Returns the lowest index that is not reclaimed. */
    public long getFirstReportIndex(int sessionId) {
        return leaves.isEmpty(sessionId)
                ? getFirstRecentIndex(sessionId)
                : leaves.getFirstReportIndex(sessionId, leaves.getStartLeaf(sessionId));
    }

    /** Returns the index after the last leaf. */
    public long getFirstRecentIndex(int sessionId) {
        return locators.getStartIndex(sessionId) + 1;
    }

    public long getLastReportIndex(int sessionId) {
        return locators.getEndIndex(sessionId);
    }

    public long countReports(int sessionId) {
        return getLastReportIndex(sessionId) + 1 - getFirstReportIndex(sessionId);
    }

    public long getMemoryBytes(int sessionId) {
        return Long.BYTES * (locators.getEndIndex(sessionId) - locators.getStartIndex(sessionId))
                + leaves.getMemoryBytes(sessionId);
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
            long locator = getLocator(sessionId, reportIndex);
            if (locator == STORED_LOCATOR) {
                locator = leaves.getFirstLocator(sessionId, leaves.findLeaf(sessionId, reportIndex));
            }
            sampleBytes += isPurged(sessionId, reportIndex) ? 0 : Locator.getMessageLength(locator);
        }
        return sampleBytes * reportCount / sampleCount;
    }

    /** Returns {@link #STORED_LOCATOR} if it must be read from the record at {@link #getLeafLocator}. */
    public long getLocator(int sessionId, long reportIndex) {
        return toLocator(getElement(sessionId, reportIndex));
    }

    public long getLeafLocator(int sessionId, long reportIndex) {
        return leaves.getRecordLocator(sessionId, leaves.findLeaf(sessionId, reportIndex));
    }

    /** Returns the report's index among the {@linkplain LeafFormat#decodeLocators locators} of its leaf's record. */
    public int getLeafSlot(int sessionId, long reportIndex) {
        return leaves.getRecordSlot(sessionId, leaves.findLeaf(sessionId, reportIndex), reportIndex);
    }

    /** Returns the report's position, or the first one of its leaf. No close lies between the two. */
    long getMinPosition(int sessionId, long reportIndex) {
        return Locator.getPosition(
                reportIndex < getFirstRecentIndex(sessionId)
                        ? leaves.getFirstLocator(sessionId, leaves.findLeaf(sessionId, reportIndex))
                        : getLocator(sessionId, reportIndex));
    }

    /** Tells whether the report's record may be gone. A purged report keeps its index and its locator. */
    public boolean isPurged(int sessionId, long reportIndex) {
        return (getElement(sessionId, reportIndex) & PURGED_FLAG) != 0;
    }

    /** Like {@link #appendReport}, for a status answer or refusal that no other stream has. */
    public long appendPurgeableReport(int sessionId, long locator) {
        return appendReport(sessionId, version.isAtLeast(ClusterVersion.V3) ? locator | PURGEABLE_FLAG : locator);
    }

    /** Leaves a report below {@code minPosition} as it is. */
    boolean tryPurgeReport(int sessionId, long reportIndex, long minPosition) {
        long element = getElement(sessionId, reportIndex);
        if ((element & PURGEABLE_FLAG) == 0 || Locator.getPosition(toLocator(element)) < minPosition) {
            return false;
        }
        long purgedElement = element - PURGEABLE_FLAG + PURGED_FLAG;
        if (reportIndex < getFirstRecentIndex(sessionId)) {
            leaves.setElement(sessionId, reportIndex, purgedElement);
        } else {
            locators.setElement(sessionId, reportIndex - 1, purgedElement);
        }
        return true;
    }

    /** Returns the report's index. */
    public long appendReport(int sessionId, long locator) {
        long reportIndex = locators.appendElement(sessionId, locator);
        if (evictor != null) {
            evictor.onReportAppended(sessionId, reportIndex);
        }
        return reportIndex;
    }

    public void prefetchStreams(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        locators.prefetchLists(sessionIds, sessionCount, queue);
    }

    public void prefetchStreamEnds(int[] sessionIds, int sessionCount, PrefetchQueue queue) {
        locators.prefetchListEnds(sessionIds, sessionCount, queue);
    }

    /**
     * Returns the first retained report at or after {@code position}, or the index after the last report. Unless {@code position} is that of a
     * close, it may be the first one of that report's leaf.
     */
    long findReportIndex(int sessionId, long position) {
        long low = getFirstReportIndex(sessionId);
        long high = getLastReportIndex(sessionId) + 1;
        while (low < high) {
            long middle = (low + high) >>> 1;
            if (getMaxPosition(sessionId, middle) < position) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }

    /** Keeps the whole leaf in which {@code firstReportIndex} lies. */
    void trimStream(int sessionId, long firstReportIndex) {
        leaves.trimLeaves(sessionId, firstReportIndex);
        locators.trimList(sessionId, firstReportIndex - 1);
    }

    /** Returns a locator with its flags, or {@link #STORED_LOCATOR}. */
    long getElement(int sessionId, long reportIndex) {
        return reportIndex < getFirstRecentIndex(sessionId)
                ? leaves.getElement(sessionId, reportIndex)
                : locators.getElement(sessionId, reportIndex - 1);
    }

    /** {@code elements} are the first recent ones. The record at {@code recordLocator} has those without a flag. */
    void moveToLeaf(int sessionId, long recordLocator, long[] elements, int elementCount) {
        long endReportIndex = getFirstRecentIndex(sessionId) + elementCount;
        leaves.addLeaf(sessionId, endReportIndex, recordLocator, elements, elementCount);
        locators.trimList(sessionId, endReportIndex - 1);
    }

    private long getMaxPosition(int sessionId, long reportIndex) {
        return reportIndex < getFirstRecentIndex(sessionId)
                ? leaves.getLastPosition(sessionId, leaves.findLeaf(sessionId, reportIndex))
                : Locator.getPosition(getLocator(sessionId, reportIndex));
    }
}
