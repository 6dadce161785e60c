package io.holdfast.engine.memory;

import org.agrona.UnsafeApi;

/**
 * Fast access to a {@link PagedRegion}: a read has no slow path, and a write has one only above a limit that the region
 * sets. The hottest tables extend this class, because each further reference costs a load and a GC barrier.
 */
public class RegionView {
    private static final int ALLOCATION_STEP_SIZE = 1 << 30;

    private final PagedRegion region;
    private long base;
    private long readLimit;
    private long writeLimit;

    @SuppressWarnings("this-escape") // The region calls only setRange, which is final.
    public RegionView(StateMemory memory, String name) {
        region = memory.getRegion(name);
        region.addView(this);
    }

    public final int getInt(long address) {
        return UnsafeApi.getInt(getReadPointer(address));
    }

    public final void putInt(long address, int value) {
        UnsafeApi.putInt(getWritePointer(address), value);
    }

    public final long getLong(long address) {
        return UnsafeApi.getLong(getReadPointer(address));
    }

    public final void putLong(long address, long value) {
        UnsafeApi.putLong(getWritePointer(address), value);
    }

    /** Adds {@code delta} to the long at {@code address} and returns the sum. */
    public final long addLong(long address, long delta) {
        long pointer = getWritePointer(address);
        long sum = UnsafeApi.getLong(pointer) + delta;
        UnsafeApi.putLong(pointer, sum);
        return sum;
    }

    /**
     * Returns the native address of {@code address}, from which {@link PagedRegion#PAGE_SIZE} bytes may be read. Like every
     * pointer, it is valid until the next write to the region other than through a pointer, because that may move the region.
     */
    public final long getReadPointer(long address) {
        if (address < 0) {
            throw createBoundsException(address);
        }
        return base + Math.min(address, readLimit);
    }

    /** Returns a pointer through which the rest of the page of {@code address} may be read and written. It counts as a write. */
    public final long getWritePointer(long address) {
        if (Long.compareUnsigned(address, writeLimit) >= 0) {
            region.prepareWrite(address, 1);
        }
        return base + address;
    }

    /** Like {@link #getWritePointer(long)}, for {@code length} bytes that may cross pages. */
    public final long getWritePointer(long address, int length) {
        if ((address | (writeLimit - length - address)) < 0) {
            region.prepareWrite(address, length);
        }
        return base + address;
    }

    /** Allocates the first {@code size} bytes. Outside a capture, a write to them then changes no field, so any thread may do it. */
    public final void allocatePrefix(long size) {
        for (long address = 0; address < size; address += ALLOCATION_STEP_SIZE) {
            getWritePointer(address, (int) Math.min(size - address, ALLOCATION_STEP_SIZE));
        }
    }

    /** Queues the cache line at {@code address}, which may be out of range. */
    public final void prefetchLine(long address, PrefetchQueue queue) {
        queue.addPointer(base + Math.min(address & Long.MAX_VALUE, readLimit));
    }

    /** Queues the line at each of the first {@code count} indexes times {@code stride}. */
    protected final void prefetchLines(int[] indexes, int count, long stride, PrefetchQueue queue) {
        queue.addElements(base, readLimit, indexes, count, stride);
    }

    public final void prefetchRange(long address, int length, PrefetchQueue queue) {
        queue.addRange(getReadPointer(address), getReadPointer(address + length));
    }

    /** Tells whether a write may have to copy a page for a snapshot. */
    public final boolean isBeingCaptured() {
        return region.isBeingCaptured();
    }

    /** Makes each capture scan this region before the other large ones. */
    public final void prioritizeCapture() {
        region.prioritizeCapture();
    }

    final boolean isChunkAllocated(long address) {
        return region.isChunkAllocated(address);
    }

    final void clearRange(long address, int length) {
        region.clear(address, length);
    }

    final void setRange(long base, long readLimit, long writeLimit) {
        this.base = base;
        this.readLimit = readLimit;
        this.writeLimit = writeLimit;
    }

    private static IndexOutOfBoundsException createBoundsException(long address) {
        return new IndexOutOfBoundsException("address is negative: " + address);
    }
}
