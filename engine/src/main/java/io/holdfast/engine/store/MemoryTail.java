package io.holdfast.engine.store;

import io.holdfast.engine.memory.Chunk;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.PrefetchQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The newest bytes of the store. It keeps every unwritten byte, even when that takes it past its target size. */
final class MemoryTail {
    /** Under a backlog the tail grows to only this fraction of its target, because page faults would limit a replay. */
    private static final int BACKLOG_SIZE_DIVISOR = 4;

    private final ChunkAllocator allocator;
    private final int chunkSize;
    private final int targetChunkCount;
    private final List<Chunk> chunks = new ArrayList<>();
    private final Consumer<Chunk> onChunkAdded;
    private final UnsafeBuffer lastChunk = new UnsafeBuffer();
    private long lastChunkEndPosition;
    private long firstChunkPosition;
    private long startPosition;
    private long endPosition;
    private long writtenPosition;
    private long lastPrefetchPosition;
    private boolean hasBacklog;

    /** {@code startPosition} is block-aligned, and all that precedes it is on disk. */
    MemoryTail(ChunkAllocator allocator, int targetSize, long startPosition, Consumer<Chunk> onChunkAdded) {
        this.onChunkAdded = onChunkAdded;
        this.allocator = allocator;
        this.chunkSize = allocator.getChunkSize();
        this.targetChunkCount = Math.max(1, targetSize / chunkSize);
        this.firstChunkPosition = startPosition - startPosition % chunkSize;
        this.startPosition = startPosition;
        this.endPosition = startPosition;
        this.writtenPosition = startPosition;
    }

    long getStartPosition() {
        return startPosition;
    }

    long getEndPosition() {
        return endPosition;
    }

    /** Returns the block-aligned position below which the disk has every byte. */
    long getWrittenPosition() {
        return writtenPosition;
    }

    void setWrittenPosition(long position) {
        if (position < writtenPosition || position > endPosition) {
            throw new IllegalStateException(
                    "writtenPosition " + position + " is outside " + writtenPosition + " to " + endPosition);
        }
        writtenPosition = position;
    }

    void setBacklog(boolean hasBacklog) {
        this.hasBacklog = hasBacklog;
    }

    Chunk getChunk(long position) {
        return chunks.get(toChunkIndex(position));
    }

    int toChunkOffset(long position) {
        return (int) position & (chunkSize - 1);
    }

    int getBytesToChunkEnd(long position) {
        return chunkSize - toChunkOffset(position);
    }

    void appendBytes(DirectBuffer source, int offset, int length) {
        for (int done = 0; done < length; ) {
            if (toChunkIndex(endPosition) == chunks.size()) {
                addChunk();
            }
            int count = Math.min(length - done, getBytesToChunkEnd(endPosition));
            getChunk(endPosition).getBuffer().putBytes(toChunkOffset(endPosition), source, offset + done, count);
            endPosition += count;
            done += count;
        }
    }

    /** Tells whether the last chunk has room for {@code length} bytes. */
    boolean fitsLastChunk(int length) {
        return endPosition + length <= lastChunkEndPosition;
    }

    /** Leaves {@code gapLength} bytes unwritten, and appends after them. Requires {@link #fitsLastChunk} for the sum. */
    void appendAfterGap(int gapLength, DirectBuffer source, int offset, int length) {
        lastChunk.putBytes(toChunkOffset(endPosition) + gapLength, source, offset, length);
        endPosition += gapLength + length;
    }

    /** Queues the memory after the end: {@code minLength} bytes, or up to twice that if more were appended since the last call. */
    void prefetchEnd(int minLength, PrefetchQueue queue) {
        long appendedLength = endPosition - lastPrefetchPosition;
        lastPrefetchPosition = endPosition;
        if (fitsLastChunk(1)) {
            chunks.getLast()
                    .prefetchRange(
                            toChunkOffset(endPosition), Math.clamp(appendedLength, minLength, 2 * minLength), queue);
        }
    }

    void getBytes(long position, MutableDirectBuffer target, int offset, int length) {
        for (int done = 0; done < length; ) {
            long from = position + done;
            int count = Math.min(length - done, getBytesToChunkEnd(from));
            target.putBytes(offset + done, getChunk(from).getBuffer(), toChunkOffset(from), count);
            done += count;
        }
    }

    /** Overwrites bytes within one chunk. */
    void putBytes(long position, byte[] source, int offset, int length) {
        getChunk(position).getBuffer().putBytes(toChunkOffset(position), source, offset, length);
    }

    void free() {
        chunks.forEach(allocator::freeChunk);
        chunks.clear();
    }

    private void addChunk() {
        while (canEvictChunk(targetChunkCount + 1)) {
            allocator.freeChunk(evictChunk());
        }
        int maxChunkCount = hasBacklog ? targetChunkCount / BACKLOG_SIZE_DIVISOR : targetChunkCount;
        Chunk chunk = canEvictChunk(maxChunkCount) ? evictChunk() : allocator.allocateChunk();
        chunks.add(chunk);
        lastChunk.wrap(chunk.getBuffer());
        lastChunkEndPosition = firstChunkPosition + (long) chunks.size() * chunkSize;
        onChunkAdded.accept(chunk);
    }

    /** The chunk's last record may end in the next chunk, and must be on disk whole. */
    private boolean canEvictChunk(int minChunkCount) {
        return chunks.size() >= minChunkCount
                && firstChunkPosition + chunkSize + RecordFormat.MAX_SIZE <= writtenPosition;
    }

    private Chunk evictChunk() {
        firstChunkPosition += chunkSize;
        startPosition = firstChunkPosition;
        return chunks.removeFirst();
    }

    private int toChunkIndex(long position) {
        return (int) ((position - firstChunkPosition) >> Integer.numberOfTrailingZeros(chunkSize));
    }
}
