package io.holdfast.engine.store;

import java.util.Arrays;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongLongConsumer;

/** The records above the reclaim position that the state no longer needs, and that any replica's files may lack. */
public interface PurgedRecords {
    /** Passes the locator and the session ID of each one that overlaps {@code range}, in no particular order. */
    void forEachRecord(PositionRange range, LongLongConsumer consumer);

    default long[] listLocators(PositionRange range) {
        LongArrayList locators = new LongArrayList();
        forEachRecord(range, (locator, _) -> locators.addLong(locator));
        return locators.longStream().sorted().toArray();
    }

    /** Returns the first position from {@code position} on that none of the records covers. */
    static long skipRecords(long[] sortedLocators, long position) {
        long nextPosition = position;
        // No record is empty, so the search finds an insertion point.
        int firstIndex = Math.max(0, -Arrays.binarySearch(sortedLocators, Locator.packLocator(position, 0)) - 2);
        for (int index = firstIndex;
                index < sortedLocators.length && Locator.getPosition(sortedLocators[index]) <= nextPosition;
                index++) {
            nextPosition = Math.max(nextPosition, RecordFormat.getEndPosition(sortedLocators[index]));
        }
        return nextPosition;
    }
}
