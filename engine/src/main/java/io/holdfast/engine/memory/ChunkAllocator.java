package io.holdfast.engine.memory;

import java.nio.ByteBuffer;

/** Source of zero-filled chunks of one size. Any thread may allocate and free. */
public interface ChunkAllocator {
    int getChunkSize();

    boolean isOffHeap();

    Chunk allocateChunk();

    void freeChunk(Chunk chunk);

    /** Starts background allocation or reclamation if any is due. Runs on the event loop. */
    default void doWork() {}

    /** Returns an allocator of heap chunks. {@code chunkSize} is a power of two and at least one page. */
    static ChunkAllocator onHeap(int chunkSize) {
        if (Integer.bitCount(chunkSize) != 1 || chunkSize < PagedRegion.PAGE_SIZE) {
            throw new IllegalArgumentException("chunkSize is not a power of two of at least one page: " + chunkSize);
        }
        return new ChunkAllocator() {
            @Override
            public int getChunkSize() {
                return chunkSize;
            }

            @Override
            public boolean isOffHeap() {
                return false;
            }

            @Override
            public Chunk allocateChunk() {
                return new Chunk(ByteBuffer.allocate(chunkSize));
            }

            @Override
            public void freeChunk(Chunk chunk) {}
        };
    }
}
