package io.holdfast.engine.store;

import java.util.function.LongConsumer;

/** A scan over the records in a range of positions that the state still refers to. */
public interface RetainedRecords {
    /** Starts scans over one state. */
    interface Factory {
        RetainedRecords createScan(PositionRange range);
    }

    /** Passes on a bounded number of locators, in any order and with repeats. Returns true at the end. */
    boolean scanLocators(LongConsumer consumer);

    /** Tells whether the scanned record at {@code position} is one that a close under cluster version 4 may have reclaimed by mistake. */
    default boolean mayBeReclaimed(long position) {
        return false;
    }
}
