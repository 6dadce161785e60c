package io.holdfast.engine.memory;

import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Source of zero-filled chunks of one size. Any thread may allocate and free. */
public interface ChunkAllocator {
    int getChunkSize();

    boolean isOffHeap();

    Chunk allocateChunk();

    void freeChunk(Chunk chunk);

    /** Returns the address range for a new region, or null if the region must use a growing buffer. */
    default @Nullable Reservation reserveAddressRange() {
        return null;
    }

    /** Opens a file for I/O from chunks. Only off-heap chunks have the alignment that direct I/O needs. */
    default DiskFile openFile(Disk disk, String path) {
        return isOffHeap() ? disk.openDirectFile(path) : disk.openFile(path);
    }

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
