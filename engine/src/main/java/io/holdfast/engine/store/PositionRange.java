package io.holdfast.engine.store;

/** The store positions from {@code start} and below {@code end}. */
public record PositionRange(long start, long end) {
    /** Returns the lowest position at which a record that overlaps the range can start. */
    public long getFirstRecordPosition() {
        return Math.max(0, start - RecordFormat.MAX_SIZE + 1);
    }

    public boolean overlapsRecord(long locator) {
        return Locator.getPosition(locator) < end && RecordFormat.getEndPosition(locator) > start;
    }
}
