package io.holdfast.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RegionLoaderTest {
    private static final int THREAD_COUNT = 4;
    private static final int PAGE_COUNT = 20_000;

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void restoresOneRegionFromSeveralThreads(boolean isReserved) {
        StateMemory memory = isReserved ? new StateMemory(new HugePageAllocator(_ -> {}, 0)) : StateMemory.onHeap(4096);
        PagedRegion region = memory.getRegion("region");
        try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            IntStream.range(0, THREAD_COUNT).forEach(first -> executor.execute(() -> putPages(region, first)));
        }

        assertThat(LongStream.range(0, PAGE_COUNT))
                .allMatch(index -> region.getLong(index * PagedRegion.PAGE_SIZE) == index + 1);
        memory.free();
    }

    private static void putPages(PagedRegion region, int firstIndex) {
        RegionLoader loader = new RegionLoader(region);
        UnsafeBuffer page = new UnsafeBuffer(new byte[PagedRegion.PAGE_SIZE]);
        for (long index = firstIndex; index < PAGE_COUNT; index += THREAD_COUNT) {
            page.putLong(0, index + 1);
            loader.putPage(index * PagedRegion.PAGE_SIZE, page, 0);
        }
    }
}
