package io.holdfast.engine.store;

import java.util.function.LongConsumer;

/** A scan over the records that are still referenced below {@link SegmentTable#getReclaimPosition}. */
public interface RetainedRecords {
    /** Passes on a bounded number of locators, in any order and with repeats. Returns true at the end. */
    boolean scanLocators(LongConsumer consumer);
}
