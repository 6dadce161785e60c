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

    /** Reads the lines from {@code firstPointer} to {@code lastPointer} at once. */
    void readRange(long firstPointer, long lastPointer) {
        int sum = 0;
        for (int offset = 0, length = (int) (lastPointer - firstPointer);
                offset <= length;
                offset += BitUtil.CACHE_LINE_LENGTH) {
            sum += UnsafeApi.getByte(firstPointer + offset);
        }
        checksum += sum;
    }
}
