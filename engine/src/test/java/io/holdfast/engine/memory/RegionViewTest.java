package io.holdfast.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import java.util.SplittableRandom;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Views over reserved address ranges, where they bypass their region. */
class RegionViewTest {
    private static final int SIZE = 3 * HugePageAllocator.CHUNK_SIZE;

    private final HugePageAllocator allocator = new HugePageAllocator(
            task -> {
                task.run();
                task.onComplete();
            },
            0);
    private final StateMemory memory = new StateMemory(allocator);
    private final RegionView view = new RegionView(memory, "test");
    private final UnsafeBuffer model = new UnsafeBuffer(new byte[SIZE]);
    private final SplittableRandom random = new SplittableRandom(1);

    @Test
    void capturesImageAtStartDespiteChangesAndGrowth() {
        for (int size = SIZE / 8; size < SIZE; size *= 2) {
            writeRandomValues(size, 10_000);
            byte[] expected = model.byteArray().clone();
            UnsafeBuffer image = new UnsafeBuffer(new byte[SIZE]);
            MemoryCapture capture = memory.startCapture((_, address, buffer, offset) ->
                    image.putBytes((int) address, buffer, offset, PagedRegion.PAGE_SIZE));
            while (!capture.isComplete()) {
                writeRandomValues(2 * size, 3);
                capture.scanPage();
                allocator.doWork();
            }

            assertThat(Arrays.mismatch(image.byteArray(), expected)).isEqualTo(-1);
            assertThat(Arrays.mismatch(PagedRegionTest.readBytes(memory.getRegion("test"), SIZE), model.byteArray()))
                    .isEqualTo(-1);
        }
    }

    @Test
    void reusesFreedRangeAsZeros() {
        writeRandomValues(SIZE, 10_000);
        memory.free();
        allocator.doWork();

        PagedRegion reused = new StateMemory(allocator).getRegion("other");

        assertThat(Arrays.mismatch(PagedRegionTest.readBytes(reused, SIZE), new byte[SIZE]))
                .isEqualTo(-1);
    }

    @Test
    void checksAddressesOutsideTheRange() {
        view.putLong(0, 1);

        assertThat(view.getLong(Reservation.CAPACITY)).isZero();
        assertThatThrownBy(() -> view.getLong(-Long.BYTES)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> view.putLong(-Long.BYTES, 1)).isInstanceOf(IndexOutOfBoundsException.class);
        assertThatThrownBy(() -> view.putLong(Reservation.CAPACITY, 1)).isInstanceOf(IndexOutOfBoundsException.class);
    }

    private void writeRandomValues(int size, int count) {
        for (int index = 0; index < count; index++) {
            int address = random.nextInt(size) & -Long.BYTES;
            long value = random.nextLong();
            assertThat(view.getLong(address)).isEqualTo(model.getLong(address));
            view.putLong(address, value);
            model.putLong(address, value);
        }
    }
}
