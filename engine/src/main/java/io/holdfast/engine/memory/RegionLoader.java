package io.holdfast.engine.memory;

import java.util.BitSet;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One thread's access to a region that several threads restore at once. Each writes other pages. */
public final class RegionLoader {
    private final PagedRegion region;
    private final BitSet preparedChunks = new BitSet();
    private final UnsafeBuffer page = new UnsafeBuffer(0, 0);
    private long baseAddress;

    public RegionLoader(PagedRegion region) {
        this.region = region;
    }

    /** {@code address} is a multiple of the page size. */
    public void putPage(long address, DirectBuffer source, int offset) {
        if (address < 0 || address % PagedRegion.PAGE_SIZE != 0) {
            throw new IllegalArgumentException("address is not that of a page: " + address);
        }
        int chunkIndex = region.getChunkIndex(address);
        if (preparedChunks.get(chunkIndex)) {
            page.wrap(baseAddress + address, PagedRegion.PAGE_SIZE);
            page.putBytes(0, source, offset, PagedRegion.PAGE_SIZE);
            return;
        }
        synchronized (region) {
            region.putBytes(address, source, offset, PagedRegion.PAGE_SIZE);
            baseAddress = region.getFixedBaseAddress();
        }
        preparedChunks.set(chunkIndex, baseAddress != 0);
    }
}
