package io.holdfast.engine.memory;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The named regions that hold all replicated state. A restore fills a new instance and then constructs the state's
 * owners over it, so their constructors must accept both all-zero regions and restored ones.
 */
public final class StateMemory {
    private static final int FIXED_REGION_BYTES = 128 * 1024;

    private final ChunkAllocator allocator;

    private final Map<String, PagedRegion> regionsByName = new LinkedHashMap<>();
    private final List<LongSupplier> freeByteSources = new ArrayList<>();
    private final List<LongSupplier> growthLimitSources = new ArrayList<>();
    private @Nullable StateMemory cacheMemory;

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

    /** Frees a region of the {@linkplain #getCacheMemory cache memory}. Its name then gives a new one. */
    public void removeRegion(String name) {
        getRegion(name).clear();
        regionsByName.remove(name);
    }

    /** Returns the names in the order of the region indexes that a {@link PageSink} receives. */
    public List<String> getRegionNames() {
        return List.copyOf(regionsByName.keySet());
    }

    /** Returns the memory for data that its owner recomputes after a restore. No snapshot holds it. */
    public StateMemory getCacheMemory() {
        if (cacheMemory == null) {
            cacheMemory = new StateMemory(allocator);
        }
        return cacheMemory;
    }

    /** Registers a pool's count of allocated bytes that it can reuse. */
    public void addFreeByteSource(LongSupplier source) {
        freeByteSources.add(source);
    }

    /** {@code source} returns by how many bytes a table can grow before it runs out of 31-bit handles. */
    public void addGrowthLimitSource(LongSupplier source) {
        growthLimitSources.add(source);
    }

    /** Returns by how many bytes the state can grow, whichever of its tables takes them. */
    public long getMaxGrowthBytes() {
        return growthLimitSources.stream()
                .mapToLong(LongSupplier::getAsLong)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    public long getAllocatedBytes() {
        return getRegionBytes() + (cacheMemory == null ? 0 : cacheMemory.getAllocatedBytes());
    }

    /** Returns the allocated bytes that no pool can reuse. */
    public long getUsedBytes() {
        return getUsedImageBytes() + (cacheMemory == null ? 0 : cacheMemory.getUsedBytes());
    }

    /** Returns the part of {@link #getUsedBytes} that a snapshot holds. */
    public long getUsedImageBytes() {
        return getRegionBytes()
                - freeByteSources.stream().mapToLong(LongSupplier::getAsLong).sum();
    }

    /** Starts a capture without copying a page. The previous one must be complete or aborted. */
    public MemoryCapture startCapture(PageSink sink) {
        return startCapture(getRegionNames(), sink);
    }

    /** Captures only {@code regionNames}, whose indexes in that list the sink receives. */
    public MemoryCapture startCapture(List<String> regionNames, PageSink sink) {
        return new MemoryCapture(regionNames.stream().map(this::getRegion).toList(), sink);
    }

    /** Frees every region. The regions must not be used afterwards. */
    public void free() {
        regionsByName.values().forEach(PagedRegion::clear);
        if (cacheMemory != null) {
            cacheMemory.free();
        }
    }

    /** Returns the part of the allocated memory that even a nearly empty state has: up to 128 KiB of each region. */
    public long getFixedBytes() {
        return regionsByName.values().stream()
                        .mapToLong(region -> Math.min(region.getAllocatedBytes(), FIXED_REGION_BYTES))
                        .sum()
                + (cacheMemory == null ? 0 : cacheMemory.getFixedBytes());
    }

    /** Returns the part of {@link #getAllocatedBytes} that a snapshot holds. */
    public long getRegionBytes() {
        return regionsByName.values().stream()
                .mapToLong(PagedRegion::getAllocatedBytes)
                .sum();
    }
}
