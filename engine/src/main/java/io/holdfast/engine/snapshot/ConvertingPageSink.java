package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.PageSink;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.snapshot.RegionMigration.PageConverter;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Passes each page through the converters of its region. One thread uses an instance. */
final class ConvertingPageSink implements PageSink {
    private final List<List<PageConverter>> convertersByRegion;
    private final PageSink target;
    private final UnsafeBuffer page = new UnsafeBuffer(new byte[PagedRegion.PAGE_SIZE]);

    ConvertingPageSink(List<List<PageConverter>> convertersByRegion, PageSink target) {
        this.convertersByRegion = convertersByRegion;
        this.target = target;
    }

    @Override
    public void onPage(int regionIndex, long address, DirectBuffer buffer, int offset) {
        List<PageConverter> converters = convertersByRegion.get(regionIndex);
        if (converters.isEmpty()) {
            target.onPage(regionIndex, address, buffer, offset);
            return;
        }
        page.putBytes(0, buffer, offset, PagedRegion.PAGE_SIZE);
        for (int index = 0; index < converters.size(); index++) {
            converters.get(index).convertPage(address, page);
        }
        target.onPage(regionIndex, address, page, 0);
    }
}
