package io.holdfast.engine.memory;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Fast access to a {@link PagedRegion}: below a limit that the region sets, an access is one comparison and one
 * instruction. The hottest tables extend this class, because each further reference costs a load and a GC barrier.
 */
public class RegionView {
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
        if (isBelow(address, readLimit)) {
            return UnsafeApi.getInt(base + address);
        }
        if (address < 0) {
            throw createBoundsException(address);
        }
        return 0;
    }

    public final void putInt(long address, int value) {
        if (isBelow(address, writeLimit)) {
            UnsafeApi.putInt(base + address, value);
        } else {
            region.putInt(address, value);
        }
    }

    public final long getLong(long address) {
        if (isBelow(address, readLimit)) {
            return UnsafeApi.getLong(base + address);
        }
        if (address < 0) {
            throw createBoundsException(address);
        }
        return 0;
    }

    public final void putLong(long address, long value) {
        if (isBelow(address, writeLimit)) {
            UnsafeApi.putLong(base + address, value);
        } else {
            region.putLong(address, value);
        }
    }

    /** Adds {@code delta} to the long at {@code address} and returns the sum. */
    public final long addLong(long address, long delta) {
        long sum = getLong(address) + delta;
        putLong(address, sum);
        return sum;
    }

    /** Queues the cache line at {@code address}. Does nothing if that is out of range. */
    public final void prefetchLine(long address, PrefetchQueue queue) {
        if (isBelow(address, readLimit)) {
            queue.addNativeAddress(base + address);
        }
    }

    public final void prefetchRange(long address, int length, PrefetchQueue queue) {
        for (int offset = 0; offset <= length; offset += BitUtil.CACHE_LINE_LENGTH) {
            prefetchLine(address + offset, queue);
        }
    }

    /** Tells whether a write may have to copy a page for a snapshot. */
    public final boolean isBeingCaptured() {
        return region.isBeingCaptured();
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

    private static boolean isBelow(long address, long limit) {
        return Long.compareUnsigned(address, limit) < 0;
    }
}
