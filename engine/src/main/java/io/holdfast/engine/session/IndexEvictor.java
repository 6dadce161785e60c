package io.holdfast.engine.session;

import io.holdfast.engine.store.Locator;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.SegmentTable;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Moves a session's oldest locators from the state to {@link IndexLeaves} as its stream grows. It takes only reports whose delivery is final, and
 * ends a leaf at each close. So a reclaim pass drops whole leaves, and no step of the log needs a stored locator.
 */
public final class IndexEvictor {
    /** More than one, so that a backlog shrinks, such as the index of an earlier cluster version. */
    private static final int MAX_LEAVES_PER_STEP = 4;

    /** Gives the small segments of a simulation short leaves. */
    private static final int SEGMENT_BYTES_PER_LEAF_REPORT = 2048;

    private final ReportStreams streams;
    private final SessionTable table;
    private final ReportRetention retention;
    private final ReportStore store;
    private final SegmentTable segments;
    private final int leafLength;
    private final long[] elements = new long[LeafFormat.MAX_LOCATOR_COUNT];
    private final long[] storedLocators = new long[LeafFormat.MAX_LOCATOR_COUNT];
    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);

    public IndexEvictor(ReportStreams streams, SessionTable table, ReportRetention retention, ReportStore store) {
        this.streams = streams;
        this.table = table;
        this.retention = retention;
        this.store = store;
        segments = store.getSegments();
        leafLength = Integer.highestOneBit(
                Math.clamp(segments.getSegmentSize() / SEGMENT_BYTES_PER_LEAF_REPORT, 1, LeafFormat.MAX_LOCATOR_COUNT));
    }

    /** Must follow each append to a stream. */
    void onReportAppended(int sessionId, long reportIndex) {
        if ((reportIndex & (leafLength - 1)) == 0 && table.version.isAtLeast(ClusterVersion.V5)) {
            int leafCount = 0;
            while (leafCount < MAX_LEAVES_PER_STEP && tryEvictLeaf(sessionId)) {
                leafCount++;
            }
        }
    }

    private boolean tryEvictLeaf(int sessionId) {
        long firstIndex = streams.getFirstRecentIndex(sessionId);
        if (firstIndex + leafLength - 1 > table.confirmations.getFinalReportIndex(sessionId)) {
            return false;
        }
        long firstPosition = streams.getMinPosition(sessionId, firstIndex);
        // A repair finds out from the index which records it needs, except in the dense part of the store.
        if (!segments.isDenseFrom(firstPosition)) {
            return false;
        }
        long dayEndPosition = retention.findDayEndPosition(firstPosition);
        int elementCount = 0;
        int storedCount = 0;
        for (; elementCount < leafLength; elementCount++) {
            long element = streams.getElement(sessionId, firstIndex + elementCount);
            if (Locator.getPosition(ReportStreams.toLocator(element)) >= dayEndPosition) {
                break;
            }
            elements[elementCount] = element;
            if (!ReportStreams.hasFlag(element)) {
                storedLocators[storedCount++] = element;
            }
        }
        long recordLocator = storedCount == 0
                ? 0
                : store.appendMessage(message, 0, LeafFormat.encodeLocators(storedLocators, storedCount, message));
        streams.moveToLeaf(sessionId, recordLocator, elements, elementCount);
        return true;
    }
}
