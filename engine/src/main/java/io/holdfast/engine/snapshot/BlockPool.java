package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.Chunk;
import io.holdfast.engine.memory.ChunkAllocator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/**
 * The blocks into which snapshots copy pages. It keeps them between snapshots, and frees only the surplus, chunk by chunk:
 * a virtual machine can stall while its host takes back much memory at once.
 */
public final class BlockPool {
    /** Longer than the time between two snapshots at peak flow, each of which would otherwise fault the surplus in again. */
    private static final long TRIM_DELAY_NS = 120_000_000_000L;

    private static final long TRIM_INTERVAL_NS = 50_000_000;
    private static final int RETAINED_BACKLOG_DIVISOR = 8;

    private final ChunkAllocator allocator;
    private final int blockSize;
    private final long retainedChunkCount;
    private final List<Chunk> chunks = new ArrayList<>();
    private final Deque<SnapshotBlock> freeBlocks = new ArrayDeque<>();
    private int usedChunkCount;
    private long nextTrimNs;
    private boolean wasUsed;

    public BlockPool(ChunkAllocator allocator, SnapshotConfig config) {
        this.allocator = allocator;
        this.blockSize = config.blockSize();
        this.retainedChunkCount = config.maxBacklogSize() / RETAINED_BACKLOG_DIVISOR / allocator.getChunkSize();
    }

    /** Frees at most one surplus chunk. */
    public void trimPool(long nowNs) {
        if (wasUsed) {
            wasUsed = false;
            nextTrimNs = nowNs + TRIM_DELAY_NS;
        } else if (chunks.size() > Math.max(retainedChunkCount, usedChunkCount) && nowNs >= nextTrimNs) {
            nextTrimNs = nowNs + TRIM_INTERVAL_NS;
            allocator.freeChunk(chunks.removeLast());
        }
    }

    /** No block may be in use. */
    public void freeChunks() {
        releaseAllBlocks();
        chunks.forEach(allocator::freeChunk);
        chunks.clear();
    }

    /** Returns an empty block: the last released one, which is most likely in a cache. */
    SnapshotBlock takeBlock() {
        if (freeBlocks.isEmpty()) {
            if (usedChunkCount == chunks.size()) {
                chunks.add(allocator.allocateChunk());
            }
            Chunk chunk = chunks.get(usedChunkCount++);
            for (int offset = 0; offset < allocator.getChunkSize(); offset += blockSize) {
                freeBlocks.add(new SnapshotBlock(chunk.slice(offset, blockSize)));
            }
        }
        SnapshotBlock block = freeBlocks.removeLast();
        block.clear();
        return block;
    }

    void releaseBlocks(List<SnapshotBlock> blocks) {
        freeBlocks.addAll(blocks);
    }

    void releaseAllBlocks() {
        freeBlocks.clear();
        usedChunkCount = 0;
        wasUsed = true;
    }
}
