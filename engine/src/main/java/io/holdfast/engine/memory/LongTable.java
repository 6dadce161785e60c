package io.holdfast.engine.memory;

import java.util.Objects;
import org.agrona.UnsafeApi;

/** Rows of long columns in one region. Every cell starts as zero. */
public class LongTable extends RegionView {

    private final long rowSize;

    /** A row must not be larger than a page. */
    public LongTable(StateMemory memory, String name, int columnCount) {
        super(memory, name);
        this.rowSize = Objects.checkIndex(columnCount * Long.BYTES, PagedRegion.PAGE_SIZE + 1);
    }

    public final long getValue(long row, int column) {
        return UnsafeApi.getLong(getReadPointer(row * rowSize) + ((column * Long.BYTES) & (PagedRegion.PAGE_SIZE - 1)));
    }

    public final void setValue(long row, int column, long value) {
        putLong(toAddress(row, column), value);
    }

    public final boolean getFlag(long row, int column) {
        return getValue(row, column) != 0;
    }

    public final void setFlag(long row, int column, boolean value) {
        setValue(row, column, value ? 1 : 0);
    }

    /** Like {@link #getFlag}, without a cache miss for a part of the table that was never written. */
    public final boolean getSparseFlag(long row, int column) {
        return isChunkAllocated(toAddress(row, column)) && getFlag(row, column);
    }

    /** Returns the sum. */
    public final long addValue(long row, int column, long delta) {
        return addLong(toAddress(row, column), delta);
    }

    /** Sets the cell to the maximum of its value and {@code value}. */
    public final void raiseValue(long row, int column, long value) {
        if (value > getValue(row, column)) {
            setValue(row, column, value);
        }
    }

    /** Queues the cache line of the row's first column. */
    public final void prefetchRow(long row, PrefetchQueue queue) {
        prefetchLine(toAddress(row, 0), queue);
    }

    /** Queues what {@link #getSparseFlag} reads. */
    public final void prefetchSparseRow(long row, PrefetchQueue queue) {
        if (isChunkAllocated(toAddress(row, 0))) {
            prefetchRow(row, queue);
        }
    }

    public void prefetchRows(int[] rows, int rowCount, PrefetchQueue queue) {
        prefetchLines(rows, rowCount, rowSize, queue);
    }

    public final void prefetchCell(long row, int column, PrefetchQueue queue) {
        prefetchLine(toAddress(row, column), queue);
    }

    private long toAddress(long row, int column) {
        return row * rowSize + (long) column * Long.BYTES;
    }
}
