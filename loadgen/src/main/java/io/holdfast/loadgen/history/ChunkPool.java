package io.holdfast.loadgen.history;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;

/** Hands out zeroed chunks of event storage to the histories of one thread, and then to the checker's {@link LongList}s. Chunks are never returned. */
public final class ChunkPool {
    static final int EVENTS_PER_CHUNK = 64;
    static final int CHUNK_LENGTH = EVENTS_PER_CHUNK * Event.LENGTH;

    private static final int CACHE_LINE_LENGTH = 64;

    /** One slab is smaller than a huge page, so only a block of many can get them. */
    private static final int SLABS_PER_RESERVATION = 32;

    /** Leaves room for the audit's events and the checker's lists. */
    private static final double DISK_SPACE_FACTOR = 1.5;

    private final IntFunction<UnsafeBuffer> allocator;
    private final int slabShift;
    private final List<UnsafeBuffer> slabs = new CopyOnWriteArrayList<>();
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

    /**
     * Like {@link #createOffHeap}, in a mapped file without a name, whose pages the kernel may evict. A full disk ends the process.
     */
    private static ChunkPool createInFile(Arena arena, Path directory) {
        return new ChunkPool(
                length -> {
                    try (FileChannel file = FileChannel.open(
                            Files.createTempFile(directory, "holdfast-record-", null), READ, WRITE, DELETE_ON_CLOSE)) {
                        return new UnsafeBuffer(
                                file.map(FileChannel.MapMode.READ_WRITE, 0, length, arena)
                                        .address(),
                                length);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                12);
    }

    /**
     * Returns a source of pools for a record of {@code recordBytes} in all. One above {@code maxMemoryBytes} goes to {@code directory}.
     *
     * @throws IllegalArgumentException if it does not fit there
     */
    public static Function<Arena, ChunkPool> selectStorage(long recordBytes, long maxMemoryBytes, Path directory) {
        if (recordBytes <= maxMemoryBytes) {
            return ChunkPool::createOffHeap;
        }
        long requiredBytes = (long) (recordBytes * DISK_SPACE_FACTOR);
        long usableBytes = directory.toFile().getUsableSpace();
        if (requiredBytes > usableBytes) {
            throw new IllegalArgumentException(
                    "the record needs %d MiB, but %s has %d MiB free; lower the rate or the duration, or set java.io.tmpdir"
                            .formatted(requiredBytes >> 20, directory, usableBytes >> 20));
        }
        return arena -> createInFile(arena, directory);
    }

    /** A record may take as much memory as the heap may. */
    public static Function<Arena, ChunkPool> selectStorage(long recordBytes) {
        return selectStorage(
                recordBytes, Runtime.getRuntime().maxMemory(), Path.of(System.getProperty("java.io.tmpdir")));
    }

    /** Allocates, and in memory prefaults, storage for {@code eventCount} events in {@code sessionCount} histories. */
    public void reserveEvents(long eventCount, int sessionCount) {
        long reservedChunkCount = eventCount / EVENTS_PER_CHUNK + sessionCount;
        while ((long) slabs.size() << slabShift < reservedChunkCount) {
            addSlabs(SLABS_PER_RESERVATION);
        }
    }

    synchronized int allocateChunk() {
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
        slabs.addAll(IntStream.range(0, slabCount)
                .mapToObj(index -> new UnsafeBuffer(block, index * slabLength, slabLength))
                .toList());
    }
}
