package io.holdfast.engine.matching.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import org.junit.jupiter.api.Test;

/** Each test sets a pool's header, instead of filling 16 GiB or more. */
class GrowthLimitTest {
    private final StateMemory memory = StateMemory.onHeap(4096);
    private final TextPool texts = new TextPool(memory, "texts");
    private final RecordPool records = new RecordPool(memory, "records", 64);

    @Test
    void reachesZeroBeforeTheTextPoolIsFull() {
        long wordCount = memory.getMaxGrowthBytes() / Long.BYTES;

        texts.putInt(0, 0, Math.toIntExact(wordCount));

        assertThat(memory.getMaxGrowthBytes()).isZero();
        assertThat(texts.isFull()).isFalse();
    }

    @Test
    void countsTheUnusedAndTheFreeHandlesOfARecordPool() {
        records.freeRecord(records.allocateRecord());

        records.putInt(0, Integer.BYTES, Integer.MAX_VALUE - 9);

        assertThat(memory.getMaxGrowthBytes()).isEqualTo(10 * 64);
    }
}
