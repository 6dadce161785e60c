package io.holdfast.engine.memory;

import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A contiguous byte range with long addresses. It reads as zero until written, so it needs no sizing. It lies in a
 * {@link Reservation} if the allocator has one, and otherwise in a growing direct buffer. A primitive must not cross a multiple
 * of {@link #PAGE_SIZE}; a byte range may. Hot paths use a {@link RegionView}.
 */
public final class PagedRegion {
    /** The unit of copy-on-write, and the smallest chunk size. */
    public static final int PAGE_SIZE = 1024;

    private static final int MAX_CHUNK_SIZE = 256 * 1024;
    private static final int MAX_BUFFER_SIZE = Integer.MAX_VALUE - MAX_CHUNK_SIZE + 1;

    private static final long ZERO_PAGE_POINTER =
            Arena.global().allocate(PAGE_SIZE, Long.BYTES).address();

    /** The native address of address 0. */
    private long base = ZERO_PAGE_POINTER;
    /** How many bytes from {@link #base} may be written. A page of zeros follows, which serves the reads beyond. */
    private long mappedSize;

    private final List<RegionView> views = new ArrayList<>();
    private final int chunkShift;
    private final BitSet allocatedChunks = new BitSet();
    private final UnsafeBuffer range = new UnsafeBuffer(0, 0);
    private @Nullable Reservation reservation;
    private @Nullable ByteBuffer buffer;
    private long allocatedPrefixSize;

    /** The event loop also reads it for a region that a worker grows. */
    private volatile long allocatedBytes;

    private long endAddress;
    private @Nullable CapturedRegion capture;
    private boolean isClearPending;
    private boolean hasCapturePriority;

    PagedRegion(ChunkAllocator allocator, String name) {
        chunkShift = Integer.numberOfTrailingZeros(Math.min(allocator.getChunkSize(), MAX_CHUNK_SIZE));
        reservation = allocator.reserveAddressRange();
        if (reservation != null) {
            base = reservation.getBaseAddress(name.hashCode());
            mappedSize = reservation.getCapacity();
        }
    }

    public byte getByte(long address) {
        return (byte) readValue(address, Byte.BYTES);
    }

    public void putByte(long address, byte value) {
        writeValue(address, Byte.BYTES, value);
    }

    public int getInt(long address) {
        return (int) readValue(address, Integer.BYTES);
    }

    public void putInt(long address, int value) {
        writeValue(address, Integer.BYTES, value);
    }

    public long getLong(long address) {
        return readValue(address, Long.BYTES);
    }

    public void putLong(long address, long value) {
        writeValue(address, Long.BYTES, value);
    }

    public void getBytes(long address, MutableDirectBuffer target, int targetOffset, int length) {
        target.putBytes(targetOffset, wrapRange(address, length), 0, length);
    }

    public void putBytes(long address, DirectBuffer source, int sourceOffset, int length) {
        prepareWrite(address, length);
        wrapRange(address, length).putBytes(0, source, sourceOffset, length);
    }

    /** Zeroes the whole region and frees its memory. No capture may be running. */
    public void clear() {
        if (reservation != null) {
            reservation.release();
        }
        reservation = null;
        base = ZERO_PAGE_POINTER;
        mappedSize = 0;
        endAddress = 0;
        buffer = null;
        allocatedChunks.clear();
        allocatedBytes = 0;
        allocatedPrefixSize = 0;
        updateViews();
    }

    /** Frees the memory of a region that is no longer used, once no capture needs it. */
    public void clearAfterCapture() {
        isClearPending = capture != null;
        if (!isClearPending) {
            clear();
        }
    }

    public void clear(long address, int length) {
        prepareWrite(address, length);
        wrapRange(address, length).setMemory(0, length, (byte) 0);
    }

    public long getAllocatedBytes() {
        return allocatedBytes;
    }

    boolean isChunkAllocated(long address) {
        return allocatedChunks.get(getChunkIndex(address));
    }

    int getChunkIndex(long address) {
        return Math.toIntExact(address >> chunkShift);
    }

    /** Returns the native address of address 0, or 0 if the region moves when it grows. */
    long getFixedBaseAddress() {
        return reservation == null ? 0 : base;
    }

    boolean isBeingCaptured() {
        return capture != null;
    }

    void prioritizeCapture() {
        hasCapturePriority = true;
    }

    boolean hasCapturePriority() {
        return hasCapturePriority;
    }

    void addView(RegionView view) {
        views.add(view);
        updateViews();
    }

    /** Returns the address from which all bytes are zero. */
    long getEndAddress() {
        return endAddress;
    }

    /** Must be called again whenever the scan of {@code capture} advances, and with null when it ends. */
    void setCapture(@Nullable CapturedRegion capture) {
        this.capture = capture;
        if (isClearPending) {
            clearAfterCapture();
        }
        updateViews();
    }

    /** Returns a buffer that is valid until the next call of a method of this region. */
    private UnsafeBuffer wrapRange(long address, int length) {
        ensureCapacity(address, length);
        range.wrap(base + address, length);
        return range;
    }

    /** A view may write directly to the allocated pages that no capture still needs. */
    private void updateViews() {
        long scanAddress = capture == null ? Long.MAX_VALUE : capture.getScanAddress();
        for (int index = 0; index < views.size(); index++) {
            views.get(index).setRange(base, mappedSize, Math.min(allocatedPrefixSize, scanAddress));
        }
    }

    private long readValue(long address, int size) {
        if (address >= endAddress) {
            return 0;
        }
        long offset = base + Objects.checkFromIndexSize(address, size, endAddress);
        return switch (size) {
            case Long.BYTES -> UnsafeApi.getLong(offset);
            case Integer.BYTES -> UnsafeApi.getInt(offset);
            default -> UnsafeApi.getByte(offset);
        };
    }

    private void writeValue(long address, int size, long value) {
        prepareWrite(address, size);
        switch (size) {
            case Long.BYTES -> UnsafeApi.putLong(base + address, value);
            case Integer.BYTES -> UnsafeApi.putInt(base + address, (int) value);
            default -> UnsafeApi.putByte(base + address, (byte) value);
        }
    }

    /** Throws if the range is out of bounds. */
    void prepareWrite(long address, int length) {
        if (address < 0 || address > allocatedPrefixSize - length) {
            allocateChunks(address, length);
        }
        if (capture != null) {
            capture.copyPages(address, length);
        }
    }

    private void allocateChunks(long address, int length) {
        ensureCapacity(address, length);
        allocatedChunks.set((int) (address >> chunkShift), (int) ((address + length - 1) >> chunkShift) + 1);
        allocatedBytes = (long) allocatedChunks.cardinality() << chunkShift;
        allocatedPrefixSize = (long) allocatedChunks.nextClearBit(0) << chunkShift;
        endAddress = (long) allocatedChunks.length() << chunkShift;
        updateViews();
        if (reservation != null) {
            reservation.touchAhead(
                    address >> chunkShift << chunkShift, BitUtil.align(address + length, 1L << chunkShift));
        }
    }

    private void ensureCapacity(long address, int length) {
        long capacity = reservation != null ? reservation.getCapacity() : MAX_BUFFER_SIZE;
        Objects.checkFromIndexSize(address, length, capacity);
        if (address + length > mappedSize) {
            long alignedEnd = BitUtil.align(address + length, 1L << chunkShift);
            growBuffer((int) Math.min(capacity, Math.max(alignedEnd, 2 * mappedSize)));
        }
    }

    private void growBuffer(int size) {
        ByteBuffer larger = ByteBuffer.allocateDirect(size + PAGE_SIZE);
        if (buffer != null) {
            larger.put(0, buffer, 0, buffer.capacity());
        }
        buffer = larger;
        base = BufferUtil.address(larger);
        mappedSize = size;
        updateViews();
    }
}
