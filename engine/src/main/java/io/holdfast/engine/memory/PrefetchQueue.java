package io.holdfast.engine.memory;

import org.agrona.BitUtil;
import org.agrona.UnsafeApi;

/**
 * Cache lines to bring into the CPU cache. Java has no prefetch instruction, so they are read in a loop that is short
 * enough for the processor to overlap the cache misses.
 */
public final class PrefetchQueue {
    private final long[] addresses;
    private int count;

    /** Keeps the compiler from removing the reads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    public PrefetchQueue(int capacity) {
        addresses = new long[capacity];
    }

    /** Reads and removes every line, and tells whether there was any. */
    public boolean readLines() {
        int lineCount = count;
        int sum = 0;
        for (int index = 0; index < lineCount; index++) {
            sum += UnsafeApi.getByte(addresses[index]);
        }
        checksum += sum;
        count = 0;
        return lineCount != 0;
    }

    /** Does nothing if the queue is full. {@code pointer} must stay valid until {@link #readLines}. */
    public void addPointer(long pointer) {
        if (count < addresses.length) {
            addresses[count++] = pointer;
        }
    }

    /** Adds the line at {@code base} plus each of the first {@code indexCount} indexes times {@code stride}, but at most {@code maxOffset}. */
    void addElements(long base, long maxOffset, int[] indexes, int indexCount, long stride) {
        int start = count;
        int addedCount = Math.min(indexCount, addresses.length - start);
        for (int position = 0; position < addedCount; position++) {
            addresses[start + position] = base + Math.min(indexes[position] * stride & Long.MAX_VALUE, maxOffset);
        }
        count = start + addedCount;
    }

    /** Adds the lines from {@code firstPointer} to {@code lastPointer}. */
    void addRange(long firstPointer, long lastPointer) {
        int lineCount =
                (int) Math.min((lastPointer - firstPointer) / BitUtil.CACHE_LINE_LENGTH + 1, addresses.length - count);
        for (int index = 0; index < lineCount; index++) {
            addresses[count++] = firstPointer + (long) index * BitUtil.CACHE_LINE_LENGTH;
        }
    }
}
