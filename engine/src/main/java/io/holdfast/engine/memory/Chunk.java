package io.holdfast.engine.memory;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.concurrent.UnsafeBuffer;

/** One unit of allocation, zero-filled when it is taken from a {@link ChunkAllocator}. */
public final class Chunk {
    private final ByteBuffer byteBuffer;
    private final ByteBuffer cursor;
    final UnsafeBuffer buffer;

    Chunk(ByteBuffer byteBuffer) {
        this.byteBuffer = byteBuffer;
        this.cursor = byteBuffer.duplicate().order(ByteOrder.nativeOrder());
        this.buffer = new UnsafeBuffer(byteBuffer);
    }

    public UnsafeBuffer getBuffer() {
        return buffer;
    }

    /** Returns a view whose position and limit one thread at a time may change. */
    public ByteBuffer getCursor() {
        return cursor;
    }

    /** Queues the cache lines of a range, up to the chunk's end. Does nothing for a heap chunk. */
    public void prefetchRange(int offset, int length, PrefetchQueue queue) {
        if (byteBuffer.isDirect()) {
            queue.addRange(
                    buffer.addressOffset() + offset,
                    buffer.addressOffset() + Math.min(offset + length, buffer.capacity() - 1));
        }
    }

    /** Returns a view for disk I/O. It is block-aligned if the chunk is off-heap and {@code offset} is aligned. */
    public ByteBuffer slice(int offset, int length) {
        return byteBuffer.slice(offset, length);
    }
}
