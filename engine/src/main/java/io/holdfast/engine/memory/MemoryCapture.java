package io.holdfast.engine.memory;

import java.util.PriorityQueue;
import java.util.Queue;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The image of a {@link StateMemory} at one instant. A page reaches the sink when the scan passes it or just before
 * its first change, whichever comes first.
 */
public final class MemoryCapture {
    /** A write is slower until the scan has passed it, so the small regions, which take most writes, come first. */
    private final Queue<CapturedRegion> pendingRegions = new PriorityQueue<>();

    MemoryCapture(Iterable<PagedRegion> regions, PageSink sink) {
        UnsafeBuffer page = new UnsafeBuffer(new byte[PagedRegion.PAGE_SIZE]);
        int regionIndex = 0;
        for (PagedRegion region : regions) {
            if (region.getEndAddress() > 0) {
                CapturedRegion captured = new CapturedRegion(region, regionIndex, sink, page);
                region.setCapture(captured);
                pendingRegions.add(captured);
            }
            regionIndex++;
        }
    }

    public boolean isComplete() {
        return pendingRegions.isEmpty();
    }

    /** Advances the scan by one page. The capture must not be complete. */
    public void scanPage() {
        if (!pendingRegions.element().scanPage()) {
            pendingRegions.remove();
        }
    }

    /** Ends the capture without its remaining pages. */
    public void abort() {
        while (!isComplete()) {
            pendingRegions.remove().abort();
        }
    }
}
