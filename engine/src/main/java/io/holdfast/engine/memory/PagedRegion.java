package io.holdfast.engine.memory;

import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;

/**
 * A sparse byte range with long addresses. It reads as zero until written, and a write allocates its chunk, so it
 * needs no sizing. A primitive or a view must not cross a multiple of {@link #PAGE_SIZE}; a byte range may.
 */
public final class PagedRegion {
    /** The unit of copy-on-write, and the smallest chunk size. */
    public static final int PAGE_SIZE = 1024;

    private static final long SLOW_PATH = 0;

    final int regionIndex;
    private final ChunkAllocator allocator;
    private final Chunk zeroChunk;
    private final boolean isOffHeap;
    private final int chunkShift;
    private final int chunkSize;
    private Chunk[] chunks = {};
    private @Nullable CapturedChunk[] capturedChunks = {};
    private long[] readBases = {};
    /** {@link #SLOW_PATH} for a chunk that is unallocated or captured, so that a write makes one check. */
    private long[] writeBases = {};

    private int allocatedChunkCount;

    PagedRegion(int regionIndex, ChunkAllocator allocator, Chunk zeroChunk) {
        this.regionIndex = regionIndex;
        this.allocator = allocator;
        this.zeroChunk = zeroChunk;
        this.isOffHeap = allocator.isOffHeap();
        this.chunkSize = allocator.getChunkSize();
        this.chunkShift = Integer.numberOfTrailingZeros(chunkSize);
    }

    public byte getByte(long address) {
        int index = toChunkIndex(address);
        if (index >= readBases.length) {
            return 0;
        }
        long location = readBases[index] + toChunkOffset(address, Byte.BYTES);
        return isOffHeap ? UnsafeApi.getByte(location) : UnsafeApi.getByte(getArray(index), location);
    }

    public void putByte(long address, byte value) {
        long location = prepareWrite(address, Byte.BYTES);
        if (isOffHeap) {
            UnsafeApi.putByte(location, value);
        } else {
            UnsafeApi.putByte(getArray(toChunkIndex(address)), location, value);
        }
    }

    public short getShort(long address) {
        int index = toChunkIndex(address);
        if (index >= readBases.length) {
            return 0;
        }
        long location = readBases[index] + toChunkOffset(address, Short.BYTES);
        return isOffHeap ? UnsafeApi.getShort(location) : UnsafeApi.getShort(getArray(index), location);
    }

    public void putShort(long address, short value) {
        long location = prepareWrite(address, Short.BYTES);
        if (isOffHeap) {
            UnsafeApi.putShort(location, value);
        } else {
            UnsafeApi.putShort(getArray(toChunkIndex(address)), location, value);
        }
    }

    public int getInt(long address) {
        int index = toChunkIndex(address);
        if (index >= readBases.length) {
            return 0;
        }
        long location = readBases[index] + toChunkOffset(address, Integer.BYTES);
        return isOffHeap ? UnsafeApi.getInt(location) : UnsafeApi.getInt(getArray(index), location);
    }

    public void putInt(long address, int value) {
        long location = prepareWrite(address, Integer.BYTES);
        if (isOffHeap) {
            UnsafeApi.putInt(location, value);
        } else {
            UnsafeApi.putInt(getArray(toChunkIndex(address)), location, value);
        }
    }

    public long getLong(long address) {
        int index = toChunkIndex(address);
        if (index >= readBases.length) {
            return 0;
        }
        long location = readBases[index] + toChunkOffset(address, Long.BYTES);
        return isOffHeap ? UnsafeApi.getLong(location) : UnsafeApi.getLong(getArray(index), location);
    }

    public void putLong(long address, long value) {
        long location = prepareWrite(address, Long.BYTES);
        if (isOffHeap) {
            UnsafeApi.putLong(location, value);
        } else {
            UnsafeApi.putLong(getArray(toChunkIndex(address)), location, value);
        }
    }

    /** Adds {@code delta} to the long at {@code address} and returns the sum. */
    public long addLong(long address, long delta) {
        long sum = getLong(address) + delta;
        putLong(address, sum);
        return sum;
    }

    public void getBytes(long address, MutableDirectBuffer target, int targetOffset, int length) {
        for (int done = 0; done < length; ) {
            int count = getContiguousLength(address + done, length - done);
            target.putBytes(
                    targetOffset + done, getChunk(address + done).buffer, toChunkOffset(address + done, count), count);
            done += count;
        }
    }

    public void putBytes(long address, DirectBuffer source, int sourceOffset, int length) {
        for (int done = 0; done < length; ) {
            int count = getContiguousLength(address + done, length - done);
            prepareWrite(address + done, count);
            getChunk(address + done)
                    .buffer
                    .putBytes(toChunkOffset(address + done, count), source, sourceOffset + done, count);
            done += count;
        }
    }

    public boolean equalsBytes(long address, DirectBuffer other, int otherOffset, int length) {
        int done = 0;
        if (getContiguousLength(address, length) == length) {
            for (; done + Long.BYTES <= length; done += Long.BYTES) {
                if (getLong(address + done) != other.getLong(otherOffset + done)) {
                    return false;
                }
            }
        }
        for (; done < length; done++) {
            if (getByte(address + done) != other.getByte(otherOffset + done)) {
                return false;
            }
        }
        return true;
    }

    /** Points {@code view} at a record for reading. It is valid until the next write to this region. */
    public void wrapForRead(long address, int length, DirectBuffer view) {
        view.wrap(getChunk(address).buffer, toChunkOffset(address, length), length);
    }

    /** Points {@code view} at a record for writing. It is valid until the next clear or the end of the log entry. */
    public void wrapForWrite(long address, int length, MutableDirectBuffer view) {
        prepareWrite(address, length);
        wrapForRead(address, length, view);
    }

    /** Zeroes the whole region and frees its memory, in time proportional to its chunk count. */
    public void clear() {
        clear(0, (long) chunks.length << chunkShift);
    }

    /** Zeroes a range. The chunks that it covers entirely are freed instead of written. */
    public void clear(long address, long length) {
        long end = Math.min(address + length, (long) chunks.length << chunkShift);
        for (long position = address; position < end; ) {
            int count = getContiguousLength(position, end - position);
            int index = toChunkIndex(position);
            if (chunks[index] != zeroChunk) {
                if (count == chunkSize) {
                    freeChunk(index);
                } else {
                    prepareWrite(position, count);
                    chunks[index].buffer.setMemory(toChunkOffset(position, count), count, (byte) 0);
                }
            }
            position += count;
        }
    }

    public long getAllocatedBytes() {
        return (long) allocatedChunkCount << chunkShift;
    }

    void startCapture(MemoryCapture capture, PageSink sink) {
        for (int index = 0; index < chunks.length; index++) {
            if (chunks[index] != zeroChunk) {
                CapturedChunk captured = new CapturedChunk(this, index, chunks[index], sink);
                capturedChunks[index] = captured;
                writeBases[index] = SLOW_PATH;
                capture.addChunk(captured);
            }
        }
    }

    void endCapture(CapturedChunk captured) {
        int index = captured.chunkIndex;
        if (capturedChunks[index] == captured) {
            capturedChunks[index] = null;
            writeBases[index] = readBases[index];
        } else {
            allocator.freeChunk(captured.chunk);
        }
    }

    private long prepareWrite(long address, int length) {
        int index = toChunkIndex(address);
        int offset = toChunkOffset(address, length);
        long base = index < writeBases.length ? writeBases[index] : SLOW_PATH;
        return (base != SLOW_PATH ? base : prepareSlowWrite(index, offset, length)) + offset;
    }

    private long prepareSlowWrite(int index, int offset, int length) {
        if (index >= chunks.length) {
            growTables(Math.max(index + 1, 2 * chunks.length));
        }
        CapturedChunk captured = capturedChunks[index];
        if (captured != null) {
            captured.copyPages(offset, length);
        } else {
            setChunk(index, allocator.allocateChunk());
            allocatedChunkCount++;
        }
        return readBases[index];
    }

    private void freeChunk(int index) {
        // A capture keeps the chunk, and frees it in endCapture.
        if (capturedChunks[index] == null) {
            allocator.freeChunk(chunks[index]);
        }
        capturedChunks[index] = null;
        setChunk(index, zeroChunk);
        allocatedChunkCount--;
    }

    private void growTables(int chunkCount) {
        int oldCount = chunks.length;
        chunks = Arrays.copyOf(chunks, chunkCount);
        capturedChunks = Arrays.copyOf(capturedChunks, chunkCount);
        readBases = Arrays.copyOf(readBases, chunkCount);
        writeBases = Arrays.copyOf(writeBases, chunkCount);
        for (int index = oldCount; index < chunkCount; index++) {
            setChunk(index, zeroChunk);
        }
    }

    private void setChunk(int index, Chunk chunk) {
        chunks[index] = chunk;
        readBases[index] = chunk.buffer.addressOffset();
        writeBases[index] = chunk == zeroChunk ? SLOW_PATH : readBases[index];
    }

    private Chunk getChunk(long address) {
        int index = toChunkIndex(address);
        return index < chunks.length ? chunks[index] : zeroChunk;
    }

    private byte[] getArray(int index) {
        return chunks[index].buffer.byteArray();
    }

    private int getContiguousLength(long address, long length) {
        return (int) Math.min(length, chunkSize - (address & (chunkSize - 1)));
    }

    private int toChunkIndex(long address) {
        return (int) (address >> chunkShift);
    }

    private int toChunkOffset(long address, int length) {
        int offset = (int) address & (chunkSize - 1);
        assert offset + length <= chunkSize : "access crosses a chunk: address=" + address + ", length=" + length;
        return offset;
    }
}
