package io.holdfast.engine.session;

import io.holdfast.engine.memory.LongListPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.Locator;

/**
 * The older part of each session's report index, from cluster version 5. A <em>leaf</em> stands for up to 128 consecutive reports of one trading
 * day, whose locators are in one record of the report store. Only the elements that a purge may change stay <em>resident</em>.
 */
final class IndexLeaves {
    static final int LEAF_BYTES = IndexLeaves.FIELD_COUNT * Long.BYTES;

    private static final int END_REPORT_INDEX = 0;
    /** 0 if every element is resident. */
    private static final int RECORD_LOCATOR = 1;

    private static final int FIRST_LOCATOR = 2;
    private static final int LAST_LOCATOR = 3;
    /** Above the index of the leaf's first resident element, the low byte has the number of its reports. */
    private static final int RESIDENT_INDEX_AND_COUNT = 4;
    /** Two fields, with one bit for each report. */
    private static final int RESIDENT_MASK = 5;

    private static final int FIELD_COUNT = 7;

    private final LongListPool fields;
    private final LongListPool residentElements;

    /** The last result of {@link #findLeaf}, which changes no later result. */
    private long lastFoundLeaf;

    IndexLeaves(StateMemory memory) {
        fields = new LongListPool(memory, "history.report-leaves");
        residentElements = new LongListPool(memory, "history.resident-reports");
    }

    boolean isEmpty(int sessionId) {
        return getStartLeaf(sessionId) == getEndLeaf(sessionId);
    }

    long getStartLeaf(int sessionId) {
        return fields.getStartIndex(sessionId) / FIELD_COUNT;
    }

    long getMemoryBytes(int sessionId) {
        return (getEndLeaf(sessionId) - getStartLeaf(sessionId)) * LEAF_BYTES
                + (residentElements.getEndIndex(sessionId) - residentElements.getStartIndex(sessionId)) * Long.BYTES;
    }

    /** {@code reportIndex} must lie in a leaf. */
    long findLeaf(int sessionId, long reportIndex) {
        long low = getStartLeaf(sessionId);
        long high = getEndLeaf(sessionId) - 1;
        if (lastFoundLeaf < low
                || lastFoundLeaf > high
                || reportIndex < getFirstReportIndex(sessionId, lastFoundLeaf)
                || reportIndex >= getField(sessionId, lastFoundLeaf, END_REPORT_INDEX)) {
            while (low < high) {
                long middle = (low + high) >>> 1;
                if (getField(sessionId, middle, END_REPORT_INDEX) <= reportIndex) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            lastFoundLeaf = low;
        }
        return lastFoundLeaf;
    }

    long getFirstReportIndex(int sessionId, long leaf) {
        return getField(sessionId, leaf, END_REPORT_INDEX)
                - Byte.toUnsignedInt((byte) getField(sessionId, leaf, RESIDENT_INDEX_AND_COUNT));
    }

    long getRecordLocator(int sessionId, long leaf) {
        return getField(sessionId, leaf, RECORD_LOCATOR);
    }

    long getFirstLocator(int sessionId, long leaf) {
        return getField(sessionId, leaf, FIRST_LOCATOR);
    }

    long getLastPosition(int sessionId, long leaf) {
        return Locator.getPosition(getField(sessionId, leaf, LAST_LOCATOR));
    }

    /** Returns the index of a report that is not resident among the locators of its leaf's record. */
    int getRecordSlot(int sessionId, long leaf, long reportIndex) {
        int offset = (int) (reportIndex - getFirstReportIndex(sessionId, leaf));
        return offset - countResidentElements(sessionId, leaf, offset);
    }

    /** Returns 0 unless the report is resident. */
    long getElement(int sessionId, long reportIndex) {
        long residentIndex = findResidentIndex(sessionId, reportIndex);
        return residentIndex < 0 ? 0 : residentElements.getElement(sessionId, residentIndex);
    }

    /** The report must be resident. */
    void setElement(int sessionId, long reportIndex, long element) {
        residentElements.setElement(sessionId, findResidentIndex(sessionId, reportIndex), element);
    }

    /** Appends a leaf for the reports before {@code endReportIndex}. Those of {@code elements} that have a flag stay resident. */
    void addLeaf(int sessionId, long endReportIndex, long recordLocator, long[] elements, int elementCount) {
        fields.appendElement(sessionId, endReportIndex);
        fields.appendElement(sessionId, recordLocator);
        fields.appendElement(sessionId, ReportStreams.toLocator(elements[0]));
        fields.appendElement(sessionId, ReportStreams.toLocator(elements[elementCount - 1]));
        fields.appendElement(sessionId, residentElements.getEndIndex(sessionId) << Byte.SIZE | elementCount);
        for (int start = 0; start < LeafFormat.MAX_LOCATOR_COUNT; start += Long.SIZE) {
            long mask = 0;
            for (int index = start; index < Math.min(elementCount, start + Long.SIZE); index++) {
                if (ReportStreams.hasFlag(elements[index])) {
                    mask |= 1L << (index - start);
                    residentElements.appendElement(sessionId, elements[index]);
                }
            }
            fields.appendElement(sessionId, mask);
        }
    }

    /** Removes the leaves that end by {@code reportIndex}. */
    void trimLeaves(int sessionId, long reportIndex) {
        long leaf = getStartLeaf(sessionId);
        while (leaf < getEndLeaf(sessionId) && getField(sessionId, leaf, END_REPORT_INDEX) <= reportIndex) {
            leaf++;
        }
        if (leaf > getStartLeaf(sessionId)) {
            residentElements.trimList(
                    sessionId,
                    leaf == getEndLeaf(sessionId)
                            ? residentElements.getEndIndex(sessionId)
                            : getFirstResidentIndex(sessionId, leaf));
            fields.trimList(sessionId, leaf * FIELD_COUNT);
        }
    }

    /** Returns -1 unless the report is resident. */
    private long findResidentIndex(int sessionId, long reportIndex) {
        long leaf = findLeaf(sessionId, reportIndex);
        int offset = (int) (reportIndex - getFirstReportIndex(sessionId, leaf));
        boolean isResident =
                (getField(sessionId, leaf, RESIDENT_MASK + offset / Long.SIZE) >>> (offset % Long.SIZE) & 1) != 0;
        return isResident
                ? getFirstResidentIndex(sessionId, leaf) + countResidentElements(sessionId, leaf, offset)
                : -1;
    }

    /** Counts those among the leaf's first {@code reportCount} reports. */
    private int countResidentElements(int sessionId, long leaf, int reportCount) {
        long partialMask = getField(sessionId, leaf, RESIDENT_MASK + reportCount / Long.SIZE);
        return Long.bitCount(partialMask & ((1L << (reportCount % Long.SIZE)) - 1))
                + (reportCount < Long.SIZE ? 0 : Long.bitCount(getField(sessionId, leaf, RESIDENT_MASK)));
    }

    private long getFirstResidentIndex(int sessionId, long leaf) {
        return getField(sessionId, leaf, RESIDENT_INDEX_AND_COUNT) >>> Byte.SIZE;
    }

    private long getEndLeaf(int sessionId) {
        return fields.getEndIndex(sessionId) / FIELD_COUNT;
    }

    private long getField(int sessionId, long leaf, int field) {
        return fields.getElement(sessionId, leaf * FIELD_COUNT + field);
    }
}
