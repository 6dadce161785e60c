package io.holdfast.engine.memory;

import io.holdfast.platform.Worker;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** Off-heap chunks of one huge page. A worker touches them ahead of need, so the event loop takes no page fault. */
public final class HugePageAllocator implements ChunkAllocator, Worker.Task {
    public static final int CHUNK_SIZE = 2 * 1024 * 1024;
    private static final int CHUNKS_PER_MAPPING = 32;
    private static final int MAX_JOBS_PER_TASK = 32;

    private final Worker worker;
    private final int readyChunkTarget;
    private final Queue<Chunk> readyChunks = new ConcurrentLinkedQueue<>();
    private final Queue<Chunk> untouchedChunks = new ConcurrentLinkedQueue<>();
    private final Queue<MemorySegment> freeRegionSegments = new ConcurrentLinkedQueue<>();
    private final Queue<Runnable> jobs = new ConcurrentLinkedQueue<>();
    private final AtomicInteger readyChunkCount = new AtomicInteger();
    private boolean isTaskRunning;

    public HugePageAllocator(Worker worker, int readyChunkTarget) {
        this.worker = worker;
        this.readyChunkTarget = readyChunkTarget;
    }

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
        Chunk chunk = readyChunks.poll();
        if (chunk == null) {
            return takeUntouchedChunk();
        }
        readyChunkCount.decrementAndGet();
        return chunk;
    }

    @Override
    public void freeChunk(Chunk chunk) {
        jobs.add(() -> {
            VirtualMemory.discardPages(toSegment(chunk));
            untouchedChunks.add(chunk);
        });
    }

    @Override
    public @Nullable Reservation reserveAddressRange() {
        MemorySegment segment = freeRegionSegments.poll();
        if (segment == null) {
            segment = VirtualMemory.reserveSparse(Reservation.getSegmentSize(Reservation.CAPACITY), CHUNK_SIZE);
        }
        return segment == null ? null : new Reservation(segment, jobs::add, freeRegionSegments);
    }

    @Override
    public void doWork() {
        if (!isTaskRunning && (readyChunkCount.get() < readyChunkTarget || !jobs.isEmpty())) {
            isTaskRunning = true;
            worker.submit(this);
        }
    }

    @Override
    public void run() {
        for (int i = 0; i < readyChunkTarget && readyChunkCount.get() < readyChunkTarget; i++) {
            Chunk chunk = takeUntouchedChunk();
            VirtualMemory.touchPages(toSegment(chunk));
            readyChunks.add(chunk);
            readyChunkCount.incrementAndGet();
        }
        for (int i = 0; i < MAX_JOBS_PER_TASK && !jobs.isEmpty(); i++) {
            jobs.remove().run();
        }
    }

    @Override
    public void onComplete() {
        isTaskRunning = false;
    }

    private static MemorySegment toSegment(Chunk chunk) {
        return MemorySegment.ofBuffer(chunk.slice(0, CHUNK_SIZE));
    }

    private Chunk takeUntouchedChunk() {
        Chunk chunk = untouchedChunks.poll();
        if (chunk != null) {
            return chunk;
        }
        MemorySegment mapping = VirtualMemory.reserve((long) CHUNKS_PER_MAPPING * CHUNK_SIZE, CHUNK_SIZE);
        for (long i = 1; i < CHUNKS_PER_MAPPING; i++) {
            untouchedChunks.add(
                    new Chunk(mapping.asSlice(i * CHUNK_SIZE, CHUNK_SIZE).asByteBuffer()));
        }
        return new Chunk(mapping.asSlice(0, CHUNK_SIZE).asByteBuffer());
    }
}
