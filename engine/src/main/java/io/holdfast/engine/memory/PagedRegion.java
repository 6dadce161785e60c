package io.holdfast.engine.memory;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A contiguous byte range with long addresses. It reads as zero until written, so it needs no sizing. It lies in a
 * {@link Reservation} if the allocator has one, and otherwise in a growing array. A primitive must not cross a multiple
 * of {@link #PAGE_SIZE}; a byte range may.
 */
public final class PagedRegion {
    /** The unit of copy-on-write, and the smallest chunk size. */
    public static final int PAGE_SIZE = 1024;

    private static final int MAX_CHUNK_SIZE = 256 * 1024;
    private static final int MAX_ARRAY_SIZE = Integer.MAX_VALUE - MAX_CHUNK_SIZE + 1;
    private static final byte[] EMPTY_ARRAY = {};

    // An access below its limit is one comparison and one instruction. In an array both limits are 0.
    private long base;
    private long directReadLimit;

    /** Every page below it is allocated, and no capture still needs it. */
    private long directWriteLimit;

    private final int chunkShift;
    private final BitSet allocatedChunks = new BitSet();
    private final UnsafeBuffer view = new UnsafeBuffer(EMPTY_ARRAY);
    private @Nullable Reservation reservation;
    private byte[] array = EMPTY_ARRAY;
    private long allocatedPrefixSize;
    private @Nullable CapturedRegion capture;

    PagedRegion(ChunkAllocator allocator, String name) {
        chunkShift = Integer.numberOfTrailingZeros(Math.min(allocator.getChunkSize(), MAX_CHUNK_SIZE));
        reservation = allocator.reserveAddressRange();
        if (reservation != null) {
            base = reservation.getBaseAddress(name.hashCode());
            directReadLimit = Reservation.CAPACITY;
        }
    }

    public byte getByte(long address) {
        return (byte) readValue(address, Byte.BYTES);
    }

    public void putByte(long address, byte value) {
        writeValue(address, Byte.BYTES, value);
    }

    public int getInt(long address) {
        return isBelow(address, directReadLimit)
                ? UnsafeApi.getInt(base + address)
                : (int) readValue(address, Integer.BYTES);
    }

    public void putInt(long address, int value) {
        if (isBelow(address, directWriteLimit)) {
            UnsafeApi.putInt(base + address, value);
        } else {
            writeValue(address, Integer.BYTES, value);
        }
    }

    public long getLong(long address) {
        return isBelow(address, directReadLimit) ? UnsafeApi.getLong(base + address) : readValue(address, Long.BYTES);
    }

    public void putLong(long address, long value) {
        if (isBelow(address, directWriteLimit)) {
            UnsafeApi.putLong(base + address, value);
        } else {
            writeValue(address, Long.BYTES, value);
        }
    }

    /** Adds {@code delta} to the long at {@code address} and returns the sum. */
    public long addLong(long address, long delta) {
        long sum = getLong(address) + delta;
        putLong(address, sum);
        return sum;
    }

    public void getBytes(long address, MutableDirectBuffer target, int targetOffset, int length) {
        target.putBytes(targetOffset, wrapRange(address, length), 0, length);
    }

    public void putBytes(long address, DirectBuffer source, int sourceOffset, int length) {
        prepareWrite(address, length);
        wrapRange(address, length).putBytes(0, source, sourceOffset, length);
    }

    public boolean equalsBytes(long address, DirectBuffer other, int otherOffset, int length) {
        return wrapRange(address, length).equals(new UnsafeBuffer(other, otherOffset, length));
    }

    /** Queues the cache line at {@code address}. Does nothing if that is out of range or in an array. */
    public void prefetchLine(long address, PrefetchQueue queue) {
        if (isBelow(address, directReadLimit)) {
            queue.addNativeAddress(base + address);
        }
    }

    /** Zeroes the whole region and frees its memory. No capture may be running. */
    public void clear() {
        if (reservation != null) {
            reservation.release();
        }
        reservation = null;
        array = EMPTY_ARRAY;
        allocatedChunks.clear();
        allocatedPrefixSize = 0;
        directReadLimit = 0;
        directWriteLimit = 0;
    }

    public void clear(long address, int length) {
        prepareWrite(address, length);
        wrapRange(address, length).setMemory(0, length, (byte) 0);
    }

    public long getAllocatedBytes() {
        return (long) allocatedChunks.cardinality() << chunkShift;
    }

    /** Returns the address from which all bytes are zero. */
    long getEndAddress() {
        return (long) allocatedChunks.length() << chunkShift;
    }

    /** Must be called again whenever the scan of {@code capture} advances, and with null when it ends. */
    void setCapture(@Nullable CapturedRegion capture) {
        this.capture = capture;
        long limit = Math.min(directReadLimit, allocatedPrefixSize);
        directWriteLimit = capture == null ? limit : Math.min(limit, capture.getScanAddress());
    }

    /** Returns a view that is valid until the next call of a method of this region. */
    UnsafeBuffer wrapRange(long address, int length) {
        ensureCapacity(address, length);
        if (reservation != null) {
            view.wrap(base + address, length);
        } else {
            view.wrap(array, (int) address, length);
        }
        return view;
    }

    private static boolean isBelow(long address, long limit) {
        return Long.compareUnsigned(address, limit) < 0;
    }

    private long readValue(long address, int size) {
        if (address >= Math.max(directReadLimit, array.length)) {
            return 0;
        }
        DirectBuffer bytes = wrapRange(address, size);
        return size == Long.BYTES ? bytes.getLong(0) : size == Integer.BYTES ? bytes.getInt(0) : bytes.getByte(0);
    }

    private void writeValue(long address, int size, long value) {
        prepareWrite(address, size);
        UnsafeBuffer bytes = wrapRange(address, size);
        switch (size) {
            case Long.BYTES -> bytes.putLong(0, value);
            case Integer.BYTES -> bytes.putInt(0, (int) value);
            default -> bytes.putByte(0, (byte) value);
        }
    }

    private void prepareWrite(long address, int length) {
        if (capture != null) {
            capture.copyPages(address, length);
        }
        if (address + length > allocatedPrefixSize) {
            allocateChunks(address, length);
        }
    }

    private void allocateChunks(long address, int length) {
        ensureCapacity(address, length);
        allocatedChunks.set((int) (address >> chunkShift), (int) ((address + length - 1) >> chunkShift) + 1);
        allocatedPrefixSize = (long) allocatedChunks.nextClearBit(0) << chunkShift;
        setCapture(capture);
        if (reservation != null) {
            reservation.touchAhead(getEndAddress());
        }
    }

    private void ensureCapacity(long address, int length) {
        long capacity = reservation != null ? Reservation.CAPACITY : MAX_ARRAY_SIZE;
        Objects.checkFromIndexSize(address, length, capacity);
        if (reservation == null && address + length > array.length) {
            long alignedEnd = BitUtil.align(address + length, 1L << chunkShift);
            array = Arrays.copyOf(array, (int) Math.min(capacity, Math.max(alignedEnd, 2L * array.length)));
        }
    }
}
