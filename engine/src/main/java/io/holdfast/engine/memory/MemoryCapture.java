package io.holdfast.engine.memory;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The image of a {@link StateMemory} at one instant. A page reaches the sink when the scan passes it or just before
 * its first change, whichever comes first.
 */
public final class MemoryCapture {
    private final Queue<CapturedChunk> pendingChunks = new ArrayDeque<>();
    private int scanOffset;

    MemoryCapture() {}

    void addChunk(CapturedChunk chunk) {
        pendingChunks.add(chunk);
    }

    public boolean isComplete() {
        return pendingChunks.isEmpty();
    }

    /** Advances the scan by one page. The capture must not be complete. */
    public void scanPage() {
        CapturedChunk captured = pendingChunks.element();
        captured.copyPages(scanOffset, PagedRegion.PAGE_SIZE);
        scanOffset += PagedRegion.PAGE_SIZE;
        if (scanOffset == captured.chunk.buffer.capacity()) {
            finishChunk();
        }
    }

    /** Ends the capture without its remaining pages. */
    public void abort() {
        while (!isComplete()) {
            finishChunk();
        }
    }

    private void finishChunk() {
        CapturedChunk captured = pendingChunks.remove();
        captured.region.endCapture(captured);
        scanOffset = 0;
    }
}
