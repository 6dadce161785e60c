package io.holdfast.engine.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LongListPoolTest {
    private final StateMemory memory = StateMemory.onHeap(4096);
    private final LongListPool pool = new LongListPool(memory, "test");

    @Test
    void keepsElementsAcrossGrowthAndTrimming() {
        SplittableRandom random = new SplittableRandom(1);
        for (int round = 0; round < 300; round++) {
            int listId = random.nextInt(3);
            appendElements(listId, random.nextInt(round < 20 ? 130 : 3000));
            long endIndex = pool.getEndIndex(listId);
            pool.trimList(listId, random.nextBoolean() ? endIndex : random.nextLong(endIndex + 1));
            for (int id = 0; id < 3; id++) {
                for (long index = pool.getStartIndex(id); index < pool.getEndIndex(id); index++) {
                    assertThat(pool.getElement(id, index)).isEqualTo(index * 3 + id);
                }
            }
        }
    }

    @Test
    void takesAboutEightBytesPerRetainedElement() {
        for (int day = 0; day < 5; day++) {
            pool.trimList(0, pool.getEndIndex(0));
            appendElements(0, 1_000_000);
            assertThat(pool.getElement(0, pool.getEndIndex(0) - 1)).isEqualTo((pool.getEndIndex(0) - 1) * 3);
        }
        assertThat(memory.getAllocatedBytes()).isBetween(8_000_000L, 8_200_000L);
    }

    private void appendElements(int listId, int count) {
        for (int i = 0; i < count; i++) {
            pool.appendElement(listId, pool.getEndIndex(listId) * 3 + listId);
        }
    }
}
