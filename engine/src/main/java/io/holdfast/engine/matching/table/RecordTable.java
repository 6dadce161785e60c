package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.BitUtil;

/** An array of fixed-size records, all zero until written. A field is addressed by its byte offset. */
public class RecordTable extends RegionView {

    private final int recordShift;

    /** {@code recordSize} is a power of two up to 64, so that no record crosses a cache line. */
    public RecordTable(StateMemory memory, String name, int recordSize) {
        super(memory, name);
        if (Integer.bitCount(recordSize) != 1 || recordSize > BitUtil.CACHE_LINE_LENGTH) {
            throw new IllegalArgumentException("recordSize must be a power of two up to 64: " + recordSize);
        }

        this.recordShift = Integer.numberOfTrailingZeros(recordSize);
    }

    public final int getInt(int record, int offset) {
        return getInt(toAddress(record, offset));
    }

    public final void putInt(int record, int offset, int value) {
        putInt(toAddress(record, offset), value);
    }

    /** Adds {@code delta} to a field and returns the sum. */
    public final int addInt(int record, int offset, int delta) {
        int sum = getInt(record, offset) + delta;
        putInt(record, offset, sum);
        return sum;
    }

    public final long getLong(int record, int offset) {
        return getLong(toAddress(record, offset));
    }

    public final void putLong(int record, int offset, long value) {
        putLong(toAddress(record, offset), value);
    }

    /** Does nothing if {@code record} is negative. */
    public final void prefetchRecord(int record, PrefetchQueue queue) {
        prefetchLine(toAddress(record, 0), queue);
    }

    final void clearRecord(int record) {
        for (int offset = 0; offset < 1 << recordShift; offset += Long.BYTES) {
            putLong(record, offset, 0);
        }
    }

    private long toAddress(int record, int offset) {
        return ((long) record << recordShift) + offset;
    }
}
