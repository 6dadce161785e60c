package io.holdfast.engine.memory;

import static io.holdfast.engine.memory.PagedRegion.PAGE_SIZE;

import java.util.BitSet;
import org.agrona.DirectBuffer;

/** A region that a running capture has not finished: which of its pages the sink already has. */
final class CapturedRegion implements Comparable<CapturedRegion> {
    private final PagedRegion region;
    private final int regionIndex;
    private final PageSink sink;
    private final long endAddress;
    private final BitSet copiedPages;
    private long scanAddress;

    CapturedRegion(PagedRegion region, int regionIndex, PageSink sink) {
        this.region = region;
        this.regionIndex = regionIndex;
        this.sink = sink;
        this.endAddress = region.getEndAddress();
        this.copiedPages = new BitSet((int) (endAddress / PAGE_SIZE));
    }

    /** Returns the address below which the sink has every page. */
    long getScanAddress() {
        return scanAddress;
    }

    /** Returns false if that was the last page, which ends the region's capture. */
    boolean scanPage() {
        copyPages(scanAddress, PAGE_SIZE);
        scanAddress += PAGE_SIZE;
        region.setCapture(scanAddress < endAddress ? this : null);
        return scanAddress < endAddress;
    }

    void abort() {
        region.setCapture(null);
    }

    /** Passes to the sink each page of the range that it does not have yet. */
    void copyPages(long address, int length) {
        long end = Math.min(address + length, endAddress);
        for (int page = (int) (address / PAGE_SIZE); (long) page * PAGE_SIZE < end; page++) {
            if (!copiedPages.get(page)) {
                copiedPages.set(page);
                copyPage((long) page * PAGE_SIZE);
            }
        }
    }

    /** Orders by size. */
    @Override
    public int compareTo(CapturedRegion other) {
        return Long.compare(endAddress, other.endAddress);
    }

    private void copyPage(long address) {
        DirectBuffer page = region.wrapRange(address, PAGE_SIZE);
        for (int offset = 0; offset < PAGE_SIZE; offset += Long.BYTES) {
            if (page.getLong(offset) != 0) {
                sink.onPage(regionIndex, address, page, 0);
                return;
            }
        }
    }
}
