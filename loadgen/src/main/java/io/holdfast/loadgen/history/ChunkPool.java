package io.holdfast.loadgen.history;

import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.agrona.concurrent.UnsafeBuffer;

/** Hands out zeroed chunks of event storage to the histories of one thread. Chunks are never returned. */
public final class ChunkPool {
    static final int EVENTS_PER_CHUNK = 64;
    static final int CHUNK_LENGTH = EVENTS_PER_CHUNK * Event.LENGTH;

    private static final int CACHE_LINE_LENGTH = 64;

    /** One slab is smaller than a huge page, so only a block of many can get them. */
    private static final int SLABS_PER_RESERVATION = 32;

    private final IntFunction<UnsafeBuffer> allocator;
    private final int slabShift;
    private final List<UnsafeBuffer> slabs = new ArrayList<>();
    private int chunkCount;

    private ChunkPool(IntFunction<UnsafeBuffer> allocator, int slabShift) {
        this.allocator = allocator;
        this.slabShift = slabShift;
    }

    /** Returns a pool of small heap slabs, for simulations. */
    public static ChunkPool createOnHeap() {
        return new ChunkPool(length -> new UnsafeBuffer(new byte[length]), 2);
    }

    /** Returns a pool that is valid until {@code arena} is closed. Growing it by one slab takes under 1 ms. */
    public static ChunkPool createOffHeap(Arena arena) {
        return new ChunkPool(
                length -> new UnsafeBuffer(
                        arena.allocate(length, CACHE_LINE_LENGTH).address(), length),
                8);
    }

    /** Allocates and prefaults storage for {@code eventCount} events in {@code sessionCount} histories. */
    public void reserveEvents(long eventCount, int sessionCount) {
        long reservedChunkCount = eventCount / EVENTS_PER_CHUNK + sessionCount;
        while ((long) slabs.size() << slabShift < reservedChunkCount) {
            addSlabs(SLABS_PER_RESERVATION);
        }
    }

    int allocateChunk() {
        if (chunkCount >> slabShift == slabs.size()) {
            addSlabs(1);
        }
        return chunkCount++;
    }

    UnsafeBuffer getSlab(int chunk) {
        return slabs.get(chunk >> slabShift);
    }

    int getOffset(int chunk) {
        return (chunk & ((1 << slabShift) - 1)) * CHUNK_LENGTH;
    }

    private void addSlabs(int slabCount) {
        int slabLength = CHUNK_LENGTH << slabShift;
        UnsafeBuffer block = allocator.apply(slabCount * slabLength);
        for (int index = 0; index < slabCount; index++) {
            slabs.add(new UnsafeBuffer(block, index * slabLength, slabLength));
        }
    }
}
