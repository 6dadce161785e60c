package io.holdfast.engine.memory;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The named regions that hold all replicated state. A restore fills a new instance and then constructs the state's
 * owners over it, so their constructors must accept both all-zero regions and restored ones.
 */
public final class StateMemory {
    private final ChunkAllocator allocator;

    private final Map<String, PagedRegion> regionsByName = new LinkedHashMap<>();

    public StateMemory(ChunkAllocator allocator) {
        this.allocator = allocator;
    }

    /** Returns a memory of heap chunks that reserves no address range, for tests. */
    public static StateMemory onHeap(int chunkSize) {
        return new StateMemory(ChunkAllocator.onHeap(chunkSize));
    }

    /** Returns the region called {@code name}, which is all zeros unless it was restored or written before. */
    public PagedRegion getRegion(String name) {
        return regionsByName.computeIfAbsent(name, _ -> new PagedRegion(allocator, name));
    }

    /** Returns the names in the order of the region indexes that a {@link PageSink} receives. */
    public List<String> getRegionNames() {
        return List.copyOf(regionsByName.keySet());
    }

    public long getAllocatedBytes() {
        return regionsByName.values().stream()
                .mapToLong(PagedRegion::getAllocatedBytes)
                .sum();
    }

    /** Starts a capture without copying a page. The previous one must be complete or aborted. */
    public MemoryCapture startCapture(PageSink sink) {
        return new MemoryCapture(regionsByName.values(), sink);
    }

    /** Frees every region. The regions must not be used afterwards. */
    public void free() {
        regionsByName.values().forEach(PagedRegion::clear);
    }
}
