package io.holdfast.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PagedRegionTest {
    private static final int SIZE = 64 * 1024;

    private final StateMemory memory = StateMemory.onHeap(4096);
    private final PagedRegion region = memory.getRegion("test");
    private final UnsafeBuffer model = new UnsafeBuffer(new byte[SIZE]);

    @Test
    void allocatesOnlyWrittenChunks() {
        assertThat(region.getLong(1L << 40)).isZero();
        region.putInt(1 << 20, 7);
        assertThat(memory.getAllocatedBytes()).isEqualTo(4096);
        region.clear();
        assertThat(memory.getAllocatedBytes()).isZero();
        assertThat(region.getInt(1 << 20)).isZero();
    }

    @Test
    void scansAPrioritizedRegionAfterTheSmallOnesAndBeforeTheLargeOnes() {
        PagedRegion index = memory.getRegion("index");
        region.putLong(9 << 20, 1);
        index.putLong(10 << 20, 1);
        memory.getRegion("small").putLong(0, 1);
        index.prioritizeCapture();
        List<String> scannedNames = new ArrayList<>();

        MemoryCapture capture = memory.startCapture((regionIndex, _, _, _) ->
                scannedNames.add(memory.getRegionNames().get(regionIndex)));
        while (!capture.isComplete()) {
            capture.scanPage();
        }

        assertThat(scannedNames).containsExactly("small", "index", "test");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void capturesImageAtStartDespiteChanges(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 10; round++) {
            IntStream.range(0, 30).forEach(_ -> changeRegion(random));
            byte[] expected = model.byteArray().clone();
            UnsafeBuffer image = new UnsafeBuffer(new byte[SIZE]);
            Set<Long> addresses = new HashSet<>();
            MemoryCapture capture = memory.startCapture((_, address, buffer, offset) -> {
                assertThat(addresses.add(address)).isTrue();
                image.putBytes((int) address, buffer, offset, PagedRegion.PAGE_SIZE);
            });
            while (!capture.isComplete()) {
                changeRegion(random);
                capture.scanPage();
            }
            assertThat(image.byteArray()).isEqualTo(expected);
            assertThat(readBytes(region, SIZE)).isEqualTo(model.byteArray());
        }
    }

    private void changeRegion(SplittableRandom random) {
        byte[] bytes = new byte[random.nextInt(1, 9000)];
        int address = random.nextInt(SIZE - bytes.length);
        switch (random.nextInt(4)) {
            case 0 -> {
                region.clear(address, bytes.length);
                model.putBytes(address, bytes);
            }
            case 1 -> {
                random.nextBytes(bytes);
                region.putBytes(address, new UnsafeBuffer(bytes), 0, bytes.length);
                model.putBytes(address, bytes);
            }
            default -> {
                region.putLong(address & -Long.BYTES, address);
                model.putLong(address & -Long.BYTES, address);
            }
        }
    }

    static byte[] readBytes(PagedRegion region, int length) {
        UnsafeBuffer copy = new UnsafeBuffer(new byte[length]);
        region.getBytes(0, copy, 0, length);
        return copy.byteArray();
    }
}
