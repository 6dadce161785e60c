package io.holdfast.engine.memory;

import io.holdfast.platform.Worker;
import java.lang.foreign.MemorySegment;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/** Off-heap chunks of one huge page. A worker touches them ahead of need, so the event loop takes no page fault. */
public final class HugePageAllocator implements ChunkAllocator, Worker.Task {
    public static final int CHUNK_SIZE = 2 * 1024 * 1024;
    private static final int CHUNKS_PER_RESERVATION = 32;
    private static final int SMALL_PAGE_SIZE = 4096;

    private final Worker worker;
    private final int readyChunkTarget;
    private final Queue<Chunk> readyChunks = new ConcurrentLinkedQueue<>();
    private final Queue<Chunk> untouchedChunks = new ConcurrentLinkedQueue<>();
    private final Queue<Chunk> freedChunks = new ConcurrentLinkedQueue<>();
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
        freedChunks.add(chunk);
    }

    @Override
    public void doWork() {
        if (!isTaskRunning && (readyChunkCount.get() < readyChunkTarget || !freedChunks.isEmpty())) {
            isTaskRunning = true;
            worker.submit(this);
        }
    }

    @Override
    public void run() {
        for (int i = 0; i < readyChunkTarget && readyChunkCount.get() < readyChunkTarget; i++) {
            Chunk chunk = takeUntouchedChunk();
            for (int offset = 0; offset < CHUNK_SIZE; offset += SMALL_PAGE_SIZE) {
                chunk.buffer.putByte(offset, (byte) 0);
            }
            readyChunks.add(chunk);
            readyChunkCount.incrementAndGet();
        }
        for (int i = 0; i < CHUNKS_PER_RESERVATION; i++) {
            Chunk chunk = freedChunks.poll();
            if (chunk == null) {
                return;
            }
            VirtualMemory.discard(MemorySegment.ofBuffer(chunk.slice(0, CHUNK_SIZE)));
            untouchedChunks.add(chunk);
        }
    }

    @Override
    public void onComplete() {
        isTaskRunning = false;
    }

    private Chunk takeUntouchedChunk() {
        Chunk chunk = untouchedChunks.poll();
        if (chunk != null) {
            return chunk;
        }
        MemorySegment reservation = VirtualMemory.reserve((long) CHUNKS_PER_RESERVATION * CHUNK_SIZE, CHUNK_SIZE);
        for (long i = 1; i < CHUNKS_PER_RESERVATION; i++) {
            untouchedChunks.add(
                    new Chunk(reservation.asSlice(i * CHUNK_SIZE, CHUNK_SIZE).asByteBuffer()));
        }
        return new Chunk(reservation.asSlice(0, CHUNK_SIZE).asByteBuffer());
    }
}
