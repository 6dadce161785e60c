package io.holdfast.engine.matching.table;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * An array of fixed-size records, all zero until written. A field is addressed by its byte offset from the start of a
 * record, and may lie in a later record.
 */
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
        return UnsafeApi.getInt(getRecordReadPointer(record) + offset);
    }

    public final void putInt(int record, int offset, int value) {
        UnsafeApi.putInt(getWritePointer(toAddress(record) + offset), value);
    }

    /** Adds {@code delta} to a field and returns the sum. */
    public final int addInt(int record, int offset, int delta) {
        long pointer = getWritePointer(toAddress(record) + offset);
        int sum = UnsafeApi.getInt(pointer) + delta;
        UnsafeApi.putInt(pointer, sum);
        return sum;
    }

    public final long getLong(int record, int offset) {
        return UnsafeApi.getLong(getRecordReadPointer(record) + offset);
    }

    public final void putLong(int record, int offset, long value) {
        UnsafeApi.putLong(getWritePointer(toAddress(record) + offset), value);
    }

    /** See {@link #getReadPointer}. */
    public final long getRecordReadPointer(int record) {
        return getReadPointer(toAddress(record));
    }

    /** Lets the caller write one record after one check; see {@link #getWritePointer(long)}. */
    public final long getRecordWritePointer(int record) {
        return getWritePointer(toAddress(record));
    }

    /** {@code record} may be negative. */
    public final void prefetchRecord(int record, PrefetchQueue queue) {
        prefetchLine(toAddress(record), queue);
    }

    public final void prefetchRecords(int[] records, int recordCount, PrefetchQueue queue) {
        prefetchLines(records, recordCount, toAddress(1), queue);
    }

    final void clearRecord(int record) {
        long pointer = getRecordWritePointer(record);
        for (int offset = 0; offset < 1 << recordShift; offset += Long.BYTES) {
            UnsafeApi.putLong(pointer + offset, 0);
        }
    }

    private long toAddress(int record) {
        return (long) record << recordShift;
    }
}
