package io.holdfast.engine.memory;

import io.holdfast.platform.DiskFile;
import java.lang.foreign.MemorySegment;
import java.util.ArrayDeque;
import org.agrona.BufferUtil;
import org.jspecify.annotations.Nullable;

/**
 * Off-heap memory for a small throwaway state, which then runs the same code as production does. A region holds 16 MiB,
 * and the few pages that it touches are never returned.
 */
public final class SmallPageAllocator implements ChunkAllocator {
    public static final int CHUNK_SIZE = 64 * 1024;

    private static final long REGION_CAPACITY = 16 << 20;

    @Override
    public int getChunkSize() {
        return CHUNK_SIZE;
    }

    @Override
    public boolean isOffHeap() {
        return true;
    }

    @Override
    public Chunk allocateChunk() {
        return new Chunk(BufferUtil.allocateDirectAligned(CHUNK_SIZE, DiskFile.BLOCK_SIZE));
    }

    @Override
    public void freeChunk(Chunk chunk) {}

    @Override
    public @Nullable Reservation reserveAddressRange() {
        MemorySegment segment =
                VirtualMemory.reserveSparse(Reservation.getSegmentSize(REGION_CAPACITY), DiskFile.BLOCK_SIZE);
        return segment == null ? null : new Reservation(segment, _ -> {}, new ArrayDeque<>());
    }
}
