package io.holdfast.engine.store;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lists the records that the state refers to in the swept segments, for one window of segments at a time. A scan visits every
 * session, so the window is as large as a bounded heap allows.
 */
final class RetainedLocators {
    /** A window holds at most one locator for this many bytes of one segment: 4 million in production. */
    private static final int SEGMENT_BYTES_PER_LOCATOR = 16;

    private final RetainedRecords.Factory scanFactory;
    private final int segmentSize;
    private final long[] segmentIndexes;
    private final NavigableMap<Long, LongHashSet> locatorsBySegment = new TreeMap<>();
    private @Nullable RetainedRecords scan;
    private int finishedCount;
    private int windowSegmentCount;

    private int locatorCount;

    /** {@code segmentIndexes} rise, and no record between those segments is retained. */
    RetainedLocators(RetainedRecords.Factory scanFactory, int segmentSize, long[] segmentIndexes) {
        this.scanFactory = scanFactory;
        this.segmentSize = segmentSize;
        this.segmentIndexes = segmentIndexes;
        windowSegmentCount = segmentIndexes.length;
    }

    boolean hasNextWindow() {
        return finishedCount < segmentIndexes.length;
    }

    /** Does a bounded step, and returns true once {@link #pollSegment} has the next window's segments. */
    boolean scanWindow() {
        int endCount = Math.min(segmentIndexes.length, finishedCount + windowSegmentCount);
        if (scan == null) {
            scan = scanFactory.createScan(new PositionRange(
                    segmentIndexes[finishedCount] * segmentSize, (segmentIndexes[endCount - 1] + 1) * segmentSize));
            locatorCount = 0;
        }
        if (scan.scanLocators(this::addLocator)) {
            scan = null;
            finishedCount = endCount;
            return true;
        }
        if (locatorCount > segmentSize / SEGMENT_BYTES_PER_LOCATOR && windowSegmentCount > 1) {
            windowSegmentCount /= 2;
            scan = null;
            locatorsBySegment.clear();
        }
        return false;
    }

    /** Returns the index and the locators of the window's next segment that has any, or null. */
    Map.@Nullable Entry<Long, LongHashSet> pollSegment() {
        return locatorsBySegment.pollFirstEntry();
    }

    private void addLocator(long locator) {
        LongHashSet locators =
                locatorsBySegment.computeIfAbsent(Locator.getPosition(locator) / segmentSize, _ -> new LongHashSet());
        locatorCount += locators.add(locator) ? 1 : 0;
    }
}
