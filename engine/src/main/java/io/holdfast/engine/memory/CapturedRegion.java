package io.holdfast.engine.memory;

import static io.holdfast.engine.memory.PagedRegion.PAGE_SIZE;

import java.util.Arrays;
import java.util.BitSet;
import org.agrona.concurrent.UnsafeBuffer;

/** A region that a running capture has not finished: which of its pages the sink already has. */
final class CapturedRegion implements Comparable<CapturedRegion> {
    private static final byte[] ZERO_PAGE = new byte[PAGE_SIZE];

    /** A prioritized region is scanned like one of at most this size: after the tables of sessions and instruments. */
    private static final long MAX_PRIORITIZED_SORT_SIZE = 8 << 20;

    private final PagedRegion region;
    private final int regionIndex;
    private final PageSink sink;
    private final long endAddress;
    private final BitSet copiedPages;
    private final UnsafeBuffer page;
    private long scanAddress;

    /** {@code page} wraps a scratch array of one page. */
    CapturedRegion(PagedRegion region, int regionIndex, PageSink sink, UnsafeBuffer page) {
        this.region = region;
        this.regionIndex = regionIndex;
        this.sink = sink;
        this.page = page;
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
        for (int pageIndex = (int) (address / PAGE_SIZE); (long) pageIndex * PAGE_SIZE < end; pageIndex++) {
            if (!copiedPages.get(pageIndex)) {
                copiedPages.set(pageIndex);
                copyPage((long) pageIndex * PAGE_SIZE);
            }
        }
    }

    /** Orders by size and priority. */
    @Override
    public int compareTo(CapturedRegion other) {
        return Long.compare(getSortSize(), other.getSortSize());
    }

    private long getSortSize() {
        return region.hasCapturePriority() ? Math.min(endAddress, MAX_PRIORITIZED_SORT_SIZE) : endAddress;
    }

    /** Comparing arrays is vectorized even before this method is compiled. */
    private void copyPage(long address) {
        region.getBytes(address, page, 0, PAGE_SIZE);
        if (!Arrays.equals(page.byteArray(), ZERO_PAGE)) {
            sink.onPage(regionIndex, address, page, 0);
        }
    }
}
