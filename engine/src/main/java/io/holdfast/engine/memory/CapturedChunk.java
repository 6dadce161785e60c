package io.holdfast.engine.memory;

import static io.holdfast.engine.memory.PagedRegion.PAGE_SIZE;

/** A chunk that a running capture has not finished: which of its pages the sink already has. */
final class CapturedChunk {
    final PagedRegion region;
    final int chunkIndex;
    final Chunk chunk;
    private final PageSink sink;
    private long[] copiedPageBits = {};

    CapturedChunk(PagedRegion region, int chunkIndex, Chunk chunk, PageSink sink) {
        this.region = region;
        this.chunkIndex = chunkIndex;
        this.chunk = chunk;
        this.sink = sink;
    }

    /** Passes to the sink each page of the range that it does not have yet. */
    void copyPages(int offset, int length) {
        if (copiedPageBits.length == 0) {
            copiedPageBits = new long[Math.ceilDiv(chunk.buffer.capacity() / PAGE_SIZE, Long.SIZE)];
        }
        int lastPage = (offset + length - 1) / PAGE_SIZE;
        for (int page = offset / PAGE_SIZE; page <= lastPage; page++) {
            long bit = 1L << (page % Long.SIZE);
            if ((copiedPageBits[page / Long.SIZE] & bit) == 0) {
                copiedPageBits[page / Long.SIZE] |= bit;
                copyPage(page * PAGE_SIZE);
            }
        }
    }

    private void copyPage(int offset) {
        for (int i = 0; i < PAGE_SIZE; i += Long.BYTES) {
            if (chunk.buffer.getLong(offset + i) != 0) {
                long address = (long) chunkIndex * chunk.buffer.capacity() + offset;
                sink.onPage(region.regionIndex, address, chunk.buffer, offset);
                return;
            }
        }
    }
}
